package node

import (
	"context"
	"fmt"
	"net"
)

// serveShardAddress starts to accept cluster clients, if the node has a shard address. Closing n.server ends that.
func (n *node) serveShardAddress(ctx context.Context) {
	address := n.views.GetCluster().Nodes[n.self].GetShardListenAddress()
	if address == "" {
		return
	}
	go func() {
		listener, err := n.host.openListener(ctx, net.ListenConfig{}, address)
		if err == nil {
			err = n.server.ServeShard(listener)
		}
		n.reportFailure(fmt.Errorf("shard listener: %w", err))
	}()
}
