package rpc

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
)

// The limits for MapConcurrently, by its input.
const (
	MaxConcurrentPartitions = 256
	MaxConcurrentNodes      = 512
)

// MapConcurrently runs operation on each of inputs, on at most limit at a time, and returns the results in their order.
func MapConcurrently[Input, Result any](inputs []Input, limit int, operation func(Input) Result) []Result {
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

// RunForPartitions runs operation concurrently on each of ids, and returns the first error in their order.
func RunForPartitions(ids []placement.PartitionID, operation func(placement.PartitionID) error) error {
	return cmp.Or(MapConcurrently(ids, MaxConcurrentPartitions, operation)...)
}

// ForEachPartition is RunForPartitions for every partition of the cluster.
func (e *Endpoint) ForEachPartition(operation func(placement.PartitionID) error) error {
	return RunForPartitions(e.Views.GetPlacement().GetPartitionIDs(), operation)
}

// Outcome holds the return values of CallNode.
type Outcome[Result any] struct {
	Result Result
	Err    error
}

// CallNodes runs CallNode concurrently for each of targets, and returns the outcomes in their order.
func CallNodes[Result any](ctx context.Context, e *Endpoint, targets []config.NodeID, name Method, arguments any) []Outcome[Result] {
	return MapConcurrently(targets, MaxConcurrentNodes, func(target config.NodeID) Outcome[Result] {
		result, err := CallNode[Result](ctx, e, target, name, arguments)
		return Outcome[Result]{result, err}
	})
}
