package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
)

// This file directs calls to the replicas of a partition.

// isPartitionDeleted reports whether a reconfiguration has deleted the partition id. Its replicas may know that before this node.
func (n *node) isPartitionDeleted(ctx context.Context, id placement.PartitionID) bool {
	if v := n.views.Load(); slices.Contains(v.Membership.GetPartitionIDs(membership.StateRetiring), id) {
		n.exchangeWithNodes(ctx, v, v.Placement.GetReplicaNodes(id))
	}
	return n.views.GetMembership().FindPartition(id) == nil
}

// tryReplicas calls attempt for each of ListReplicaNodes until it succeeds, or fails with admin.ErrInvalid.
// Any other error wraps admin.ErrUnavailable, and view.ErrNoPartition or the error of every attempt.
func tryReplicas[Result any](n *node, id placement.PartitionID, attempt func(config.NodeID) (Result, error)) (none Result, _ error) {
	targets := n.views.ListReplicaNodes(id)
	if len(targets) == 0 {
		return none, fmt.Errorf("%w: %w %d", admin.ErrUnavailable, view.ErrNoPartition, id)
	}
	failure := fmt.Errorf("%w: the call failed at every replica of partition %d", admin.ErrUnavailable, id)
	for _, target := range targets {
		result, err := attempt(target)
		if err == nil || errors.Is(err, admin.ErrInvalid) {
			return result, err
		}
		failure = fmt.Errorf("%w; %s: %w", failure, n.views.GetCluster().Nodes[target].Name, err)
	}
	return none, failure
}

// callPartition is tryReplicas for an idempotent method of addMethod.
func callPartition[Result any](ctx context.Context, n *node, id placement.PartitionID, name method, arguments any) (Result, error) {
	return tryReplicas(n, id, func(target config.NodeID) (Result, error) {
		defer getProgressCallback(ctx)()
		return callNode[Result](ctx, n, target, name, arguments)
	})
}
