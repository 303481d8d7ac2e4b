package transport

import (
	"cmp"
	"context"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

// addressKey is the context key of a node's overriding peer address.
type addressKey config.NodeID

// WithPeerAddress makes OpenStream dial node at address, instead of its configured one.
func WithPeerAddress(ctx context.Context, node config.NodeID, address string) context.Context {
	return context.WithValue(ctx, addressKey(node), address)
}

func (t *Transport) getPeerAddress(ctx context.Context, node config.NodeID) string {
	override, _ := ctx.Value(addressKey(node)).(string)
	return cmp.Or(override, t.getCluster().Nodes[node].PeerAddress)
}
