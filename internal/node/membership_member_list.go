package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/network/transport"
)

// A node without a membership knows only the nodes of the file with which it started. This file lets 'onetrip reconfigure'
// give it those of a later file. No peer can do that, since a lost cluster's node would list those that share its bootstrap.

// receiveMemberList has no effect on a node with a membership.
func (n *node) receiveMemberList(_ context.Context, target membership.Target) (none struct{}, _ error) {
	if n.getMembership().Version > 0 {
		return none, nil
	}
	n.viewMutex.Lock()
	defer n.viewMutex.Unlock()
	v := *n.view.Load()
	if v.membership.Version > 0 || n.isStopped {
		return none, nil
	}
	if err := v.membership.CheckMemberList(&target); err != nil {
		return none, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	// The added nodes have no replica and no link. They can only call this one, and be called.
	v.cluster = membership.UpdateNodes(v.cluster, slices.DeleteFunc(slices.Clone(target.Nodes), func(listed membership.Node) bool {
		return v.membership.FindNode(listed.Name) != nil
	}))
	v.cluster, v.placement = v.membership.Resolve(v.cluster, v.membership)
	v.memberList = &target.MemberList
	n.injector.Reconfigure(v.cluster)
	n.transport.Reconfigure(v.cluster, v.placement.GetPeers(n.self))
	n.view.Store(&v)
	return none, nil
}

// pollMemberList is pollBootstrap for the nodes and addresses of v.member list.
func (n *node) pollMemberList(ctx context.Context, v *view, offered membership.BootstrapID) error {
	var ids []config.NodeID
	for id := range config.NodeID(len(v.cluster.Nodes)) {
		if listed := v.memberList.FindNode(v.cluster.Nodes[id].Name); listed != nil {
			ctx, ids = transport.WithPeerAddress(ctx, id, listed.Addresses.Peer), append(ids, id)
		}
	}
	return n.pollBootstrap(ctx, v.cluster, ids, offered)
}

// updateStaleAddresses returns a copy of v, which has a member list, for the adoption of first. A node keeps its
// addresses of the starting file, which may be newer than first, unless the member list confirms those in first.
func (v *view) updateStaleAddresses(first *membership.Membership) *view {
	updated := *v
	updated.cluster = membership.UpdateNodes(v.cluster, slices.DeleteFunc(slices.Clone(first.Nodes), func(member membership.Node) bool {
		listed := v.memberList.FindNode(member.Name)
		return v.membership.FindNode(member.Name) != nil && (listed == nil || listed.Addresses != member.Addresses)
	}))
	return &updated
}
