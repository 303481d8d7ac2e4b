package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/network/transport"
)

// A node without a membership knows only the nodes of the file with which it started. This file lets 'onetrip reconfigure'
// give it those of a later file. No peer can do that, since a lost cluster's node would list those that share its bootstrap.

// receiveMemberList has no effect on a node with a membership.
func (n *node) receiveMemberList(_ context.Context, target membership.Target) (none struct{}, _ error) {
	if n.views.GetMembership().Version > 0 {
		return none, nil
	}
	n.replicas.LockView()
	defer n.replicas.UnlockView()
	v := *n.views.Load()
	if v.Membership.Version > 0 || n.replicas.HasStopped() {
		return none, nil
	}
	if err := v.Membership.CheckMemberList(&target); err != nil {
		return none, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	// The added nodes have no replica and no link. They can only call this one, and be called.
	v.Cluster = membership.UpdateNodes(v.Cluster, slices.DeleteFunc(slices.Clone(target.Nodes), func(listed membership.Node) bool {
		return v.Membership.FindNode(listed.Name) != nil
	}))
	v.Cluster, v.Placement = v.Membership.Resolve(v.Cluster, v.Membership)
	v.MemberList = &target.MemberList
	n.injector.Reconfigure(v.Cluster)
	n.transport.Reconfigure(v.Cluster, v.Placement.GetPeers(n.self))
	n.views.Store(&v)
	return none, nil
}

// pollMemberList is pollBootstrap for the nodes and addresses of v.member list.
func (n *node) pollMemberList(ctx context.Context, v *view.View, offered membership.BootstrapID) error {
	var ids []config.NodeID
	for id := range config.NodeID(len(v.Cluster.Nodes)) {
		if listed := v.MemberList.FindNode(v.Cluster.Nodes[id].Name); listed != nil {
			ctx, ids = transport.WithPeerAddress(ctx, id, listed.Addresses.Peer), append(ids, id)
		}
	}
	return n.pollBootstrap(ctx, v.Cluster, ids, offered)
}
