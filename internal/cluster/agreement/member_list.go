package agreement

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

// ReceiveMemberList has no effect on a node with a membership.
func (s *Service) ReceiveMemberList(_ context.Context, target membership.Target) (none struct{}, _ error) {
	if s.Views.GetMembership().Version > 0 {
		return none, nil
	}
	s.Replicas.LockView()
	defer s.Replicas.UnlockView()
	v := *s.Views.Load()
	if v.Membership.Version > 0 || s.Replicas.HasStopped() {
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
	s.Injector.Reconfigure(v.Cluster)
	s.Transport.Reconfigure(v.Cluster, v.Placement.GetPeers(s.Self))
	s.Views.Store(&v)
	return none, nil
}

// pollMemberList is pollBootstrap for the nodes and addresses of v.MemberList.
func (s *Service) pollMemberList(ctx context.Context, v *view.View, offered membership.BootstrapID) error {
	var ids []config.NodeID
	for id := range config.NodeID(len(v.Cluster.Nodes)) {
		if listed := v.MemberList.FindNode(v.Cluster.Nodes[id].Name); listed != nil {
			ctx, ids = transport.WithPeerAddress(ctx, id, listed.Addresses.Peer), append(ids, id)
		}
	}
	return s.pollBootstrap(ctx, v.Cluster, ids, offered)
}
