package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/partition"
)

// This file directs calls to the replicas of a partition.

// TryReplicas calls attempt for each of ListReplicaNodes until it succeeds, or fails with admin.ErrInvalid.
// Any other error wraps admin.ErrUnavailable, and view.ErrNoPartition or the error of every attempt.
func TryReplicas[Result any](e *Endpoint, id placement.PartitionID, attempt func(config.NodeID) (Result, error)) (Result, error) {
	return tryNodes(e, id, e.Views.ListReplicaNodes(id), attempt)
}

// TryNearestReplicas is TryReplicas in ascending order of the sites' round trips. An unknown one sorts last. It needs e.Monitor.
func TryNearestReplicas[Result any](e *Endpoint, id placement.PartitionID, attempt func(config.NodeID) (Result, error)) (Result, error) {
	targets, cluster := e.Views.ListReplicaNodes(id), e.Views.GetCluster()
	roundTrips, _, _ := e.Monitor.GetRoundTrips()
	getRoundTrip := func(target config.NodeID) time.Duration {
		return cmp.Or(roundTrips[cluster.GetSite(e.Self)][cluster.GetSite(target)], math.MaxInt64)
	}
	if len(targets) > 0 { // The first is at this site.
		slices.SortStableFunc(targets[1:], func(a, b config.NodeID) int { return cmp.Compare(getRoundTrip(a), getRoundTrip(b)) })
	}
	return tryNodes(e, id, targets, attempt)
}

func tryNodes[Result any](e *Endpoint, id placement.PartitionID, targets []config.NodeID, attempt func(config.NodeID) (Result, error)) (none Result, _ error) {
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
