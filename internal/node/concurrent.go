package node

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
)

// The limits for mapConcurrently, by its input.
const (
	maxConcurrentPartitions = 256
	maxConcurrentNodes      = 512
)

// mapConcurrently runs operation on each of inputs, on at most limit at a time, and returns the results in their order.
func mapConcurrently[Input, Result any](inputs []Input, limit int, operation func(Input) Result) []Result {
	results := make([]Result, len(inputs))
	var group errgroup.Group
	group.SetLimit(limit)
	for index, input := range inputs {
		group.Go(func() error {
			results[index] = operation(input)
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	return results
}

// runForPartitions runs operation concurrently on each of ids, and returns the first error in their order.
func runForPartitions(ids []placement.PartitionID, operation func(placement.PartitionID) error) error {
	return cmp.Or(mapConcurrently(ids, maxConcurrentPartitions, operation)...)
}

// forEachPartition is runForPartitions for every partition of the cluster.
func (n *node) forEachPartition(operation func(placement.PartitionID) error) error {
	return runForPartitions(n.views.GetPlacement().GetPartitionIDs(), operation)
}

// callOutcome holds the return values of callNode.
type callOutcome[Result any] struct {
	result Result
	err    error
}

// callNodes runs callNode concurrently for each of targets, and returns the outcomes in their order.
func callNodes[Result any](ctx context.Context, n *node, targets []config.NodeID, name method, arguments any) []callOutcome[Result] {
	return mapConcurrently(targets, maxConcurrentNodes, func(target config.NodeID) callOutcome[Result] {
		result, err := callNode[Result](ctx, n, target, name, arguments)
		return callOutcome[Result]{result, err}
	})
}
