package reconfiguration

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport"
)

// A new peer address closes every link to its node, also those that an undo would need. So it applies only
// once the node answers there.

// addressChange is a member and its entry in a target.
type addressChange struct {
	id     config.NodeID
	listed *membership.Node
}

// verifyAddresses returns a context in which calls reach the members that answer at their new peer addresses, a copy of
// target in which the others keep their addresses, and the error of the first of those.
func (r *stepRun) verifyAddresses(ctx context.Context, target *membership.Target) (_ context.Context, _ *membership.Target, firstError error) {
	verified, current := *target, r.View.Membership
	verified.Nodes = slices.Clone(target.Nodes)
	var changes []addressChange
	for _, id := range r.View.Placement.GetNodes() {
		member := current.FindNode(r.View.Cluster.Nodes[id].Name)
		if listed := verified.FindNode(member.Name); listed != nil && !member.IsLeaving && listed.Addresses.Peer != member.Addresses.Peer {
			changes = append(changes, addressChange{id, listed})
		}
	}
	for index, err := range rpc.MapConcurrently(changes, rpc.MaxConcurrentNodes, func(change addressChange) error { return r.probeAddress(ctx, change) }) {
		if listed := changes[index].listed; err != nil {
			firstError = cmp.Or(firstError, fmt.Errorf("waiting for node %s to restart with the peer address %s: %w", listed.Name, listed.Addresses.Peer, err))
			listed.Addresses = current.FindNode(listed.Name).Addresses
		} else {
			ctx = transport.WithPeerAddress(ctx, changes[index].id, listed.Addresses.Peer)
			delete(r.Failures, listed.Name)
		}
	}
	return ctx, &verified, firstError
}

// probeAddress returns nil if the member answers at its new peer address, and has this node's membership.
func (c *Coordinator) probeAddress(ctx context.Context, change addressChange) error {
	ctx = transport.WithPeerAddress(ctx, change.id, change.listed.Addresses.Peer)
	if change.id != c.Self {
		return c.Agreement.ExchangeMembership(ctx, change.id)
	}
	stream, err := c.Transport.OpenStream(ctx, c.Self) // A call would not use the network.
	if err == nil {
		_ = stream.Close() // The handshake is the result.
	}
	return err
}
