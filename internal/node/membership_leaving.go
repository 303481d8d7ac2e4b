package node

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
func (n *node) listSilentNodes(ctx context.Context, _ struct{}) ([]string, error) {
	v := n.views.Load()
	leaving := slices.DeleteFunc(v.Placement.GetNodes(), func(id config.NodeID) bool {
		return !v.Membership.FindNode(v.Cluster.Nodes[id].Name).IsLeaving
	})
	return slices.Collect(maps.Keys(n.exchangeWithNodes(ctx, v, leaving))), nil
}

// removeStoppedNodes removes from the membership the leaving nodes that answer none of the acceptors. Only those do that.
func (n *node) removeStoppedNodes(ctx context.Context) {
	v := n.views.Load()
	if !slices.Contains(v.GetAcceptors(), n.self) {
		return
	}
	stopped, _ := n.listSilentNodes(ctx, struct{}{}) // It returns no error.
	if len(stopped) == 0 {
		return
	}
	for _, outcome := range rpc.CallNodes[[]string](ctx, n.calls, v.GetAcceptors(), methodListSilentNodes, struct{}{}) {
		stopped = slices.DeleteFunc(stopped, func(name string) bool { return outcome.Err == nil && !slices.Contains(outcome.Result, name) })
	}
	if len(stopped) > 0 {
		n.tryMembership(ctx, v, v.Membership.WithoutNodes(stopped))
	}
}

// restoreLeavingEntry returns this node to the membership if it was taken for stopped, as after a cut of all its links.
func (n *node) restoreLeavingEntry(ctx context.Context) {
	v, entry := n.views.Load(), n.lastEntry.Load()
	if entry != nil && entry.IsLeaving && v.Membership.FindNode(entry.Name) == nil && !n.isDraining.Load() {
		n.tryMembership(ctx, v, v.Membership.WithNode(*entry))
	}
}

// tryMembership runs one ballot for next, and passes it on if it is chosen. The caller repeats it periodically.
func (n *node) tryMembership(ctx context.Context, v *view.View, next *membership.Membership) {
	attempt := ballotRun{node: n, view: v, failures: map[string]error{}}
	if attempt.checkQuorum(attempt.readAcceptors(ctx)) == nil && attempt.proposeMembership(ctx, next) == nil {
		n.exchangeWithMembers(ctx, n.views.Load())
	}
}
