package agreement

import (
	"context"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/network/rpc"
)

// This file keeps a removed node in the membership, and so its links open, for as long as it runs.

const methodListSilentNodes rpc.Method = "list-silent-nodes"

// listSilentNodes returns the leaving nodes that do not answer this one.
func (s *Service) listSilentNodes(ctx context.Context, _ struct{}) ([]string, error) {
	v := s.Views.Load()
	leaving := slices.DeleteFunc(v.Placement.GetNodes(), func(id config.NodeID) bool {
		return !v.Membership.FindNode(v.Cluster.Nodes[id].Name).IsLeaving
	})
	return slices.Collect(maps.Keys(s.exchangeWithNodes(ctx, v, leaving))), nil
}

// removeStoppedNodes removes from the membership the leaving nodes that answer none of the acceptors. Only those do that.
func (s *Service) removeStoppedNodes(ctx context.Context) {
	v := s.Views.Load()
	if !slices.Contains(v.GetAcceptors(), s.Self) {
		return
	}
	stopped, _ := s.listSilentNodes(ctx, struct{}{}) // It returns no error.
	if len(stopped) == 0 {
		return
	}
	for _, outcome := range rpc.CallNodes[[]string](ctx, s.Calls, v.GetAcceptors(), methodListSilentNodes, struct{}{}) {
		stopped = slices.DeleteFunc(stopped, func(name string) bool { return outcome.Err == nil && !slices.Contains(outcome.Result, name) })
	}
	if len(stopped) > 0 {
		s.tryMembership(ctx, v, v.Membership.WithoutNodes(stopped))
	}
}

// restoreLeavingEntry returns this node to the membership if it was taken for stopped, as after a cut of all its links.
func (s *Service) restoreLeavingEntry(ctx context.Context) {
	v, entry := s.Views.Load(), s.lastEntry.Load()
	if entry != nil && entry.IsLeaving && v.Membership.FindNode(entry.Name) == nil && !s.IsDraining() {
		s.tryMembership(ctx, v, v.Membership.WithNode(*entry))
	}
}

// tryMembership runs one ballot for next, and passes it on if it is chosen. The caller repeats it periodically.
func (s *Service) tryMembership(ctx context.Context, v *view.View, next *membership.Membership) {
	attempt := s.NewBallotRun(v, map[string]error{})
	if attempt.CheckQuorum(attempt.ReadAcceptors(ctx)) == nil && attempt.ProposeMembership(ctx, next) == nil {
		s.ExchangeWithMembers(ctx, s.Views.Load())
	}
}
