package node

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
)

// This file decides which slots move. It records that in each source partition, which then moves them by itself.

const (
	methodPlanDepartures rpc.Method = "plan-departures"

	// maxFencedSlots is divided among the sources. It bounds the slots that are paused at one time.
	maxFencedSlots = 256
)

// advanceRebalancing plans the slot migrations after which partitions own equal shares of the slots and all others
// none, unless some are unfinished. It returns the number of slots that have yet to move, and is repeated, at
// any node, until that is zero. Then it sends the result to all members.
func (n *node) advanceRebalancing(ctx context.Context, partitions []placement.PartitionID) (remaining int, err error) {
	owners, err := n.getSlotOwners(ctx)
	if err != nil {
		return 0, err
	}
	if len(partitions) == 0 || len(slices.Compact(slices.Sorted(slices.Values(partitions)))) != len(partitions) {
		return 0, fmt.Errorf("%w: the partitions %v are none, or not distinct", admin.ErrInvalid, partitions)
	}
	for _, id := range partitions {
		if owners[id] == nil || owners[id].IsClosed {
			return 0, fmt.Errorf("%w: partition %d does not exist, or is being retired", admin.ErrInvalid, id)
		}
	}
	if remaining = owners.countDepartingSlots(); remaining > 0 {
		return remaining, nil
	}
	table := owners.mergeTables()
	departures := slotmap.PlanDepartures(table, partitions)
	for source, slots := range departures {
		if owners[source] == nil {
			return 0, fmt.Errorf("%w: slots are in partition %d, which this node does not know yet", admin.ErrUnavailable, source)
		}
		remaining += slots.CountSlots()
	}
	n.router.LearnSlots(table)
	if remaining == 0 {
		rpc.MapConcurrently(n.views.GetPlacement().GetNodes(), rpc.MaxConcurrentNodes, func(member config.NodeID) error { return n.exchangeHintsWith(ctx, member) })
	}
	return remaining, rpc.RunForPartitions(slices.Sorted(maps.Keys(departures)), func(source placement.PartitionID) error {
		_, err := callSlotMethod[struct{}](ctx, n, methodPlanDepartures, slotArguments{
			Partition: source, Slots: departures[source], Revision: owners[source].Revision, BatchSize: uint16(max(1, maxFencedSlots/len(departures))),
		})
		return err
	})
}

// servePlanDepartures does nothing if the Ownership has changed since the plan was made.
func servePlanDepartures(ctx context.Context, local *partition.Partition, arguments slotArguments) (struct{}, error) {
	_, err := local.UpdateOwnership(ctx, func(o *slotmap.Ownership) (bool, error) {
		isOwned := func(slot slotmap.Run) bool {
			current := o.Table.FindRun(slot.First)
			return current.Owner == o.Self && current.Version+1 == slot.Version && slot.Owner != o.Self
		}
		if o.Revision != arguments.Revision || len(o.Departing) > 0 {
			return false, nil
		}
		// The plan may include slots that the partition has imported, but not adopted yet.
		o.Departing, o.BatchSize = arguments.Slots.SelectSlots(isOwned), max(1, arguments.BatchSize)
		return len(o.Departing) > 0, nil
	})
	return struct{}{}, err
}

func (n *node) startRebalancing(ctx context.Context, request admin.RebalanceRequest) (admin.RebalanceProgress, error) {
	if request.Partitions == nil {
		request.Partitions = n.views.GetPlacement().GetPartitionIDs()
	}
	remaining, err := n.advanceRebalancing(ctx, request.Partitions)
	return admin.RebalanceProgress{RemainingSlots: remaining}, err
}
