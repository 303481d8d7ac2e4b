package rpc

import (
	"context"
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/partition"
)

// This file directs calls to the replicas of a partition.

// TryReplicas calls attempt for each of ListReplicaNodes until it succeeds, or fails with admin.ErrInvalid.
// Any other error wraps admin.ErrUnavailable, and view.ErrNoPartition or the error of every attempt.
func TryReplicas[Result any](e *Endpoint, id placement.PartitionID, attempt func(config.NodeID) (Result, error)) (none Result, _ error) {
	targets := e.Views.ListReplicaNodes(id)
	if len(targets) == 0 {
		return none, fmt.Errorf("%w: %w %d", admin.ErrUnavailable, view.ErrNoPartition, id)
	}
	failure := fmt.Errorf("%w: the call failed at every replica of partition %d", admin.ErrUnavailable, id)
	for _, target := range targets {
		result, err := attempt(target)
		if err == nil || errors.Is(err, admin.ErrInvalid) {
			return result, err
		}
		failure = fmt.Errorf("%w; %s: %w", failure, e.Views.GetCluster().Nodes[target].Name, err)
	}
	return none, failure
}

// CallPartition is TryReplicas for an idempotent method of AddMethod.
func CallPartition[Result any](ctx context.Context, e *Endpoint, id placement.PartitionID, name Method, arguments any) (Result, error) {
	return TryReplicas(e, id, func(target config.NodeID) (Result, error) {
		defer partition.GetProgressCallback(ctx)()
		return CallNode[Result](ctx, e, target, name, arguments)
	})
}
