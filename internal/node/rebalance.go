package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/slotmap"
)

// This file decides which slots move. It records that in each source partition, which then moves them by itself.

const (
	methodReadOwnership  method = "read-ownership"
	methodPlanDepartures method = "plan-departures"
	methodClose          method = "close"

	// maxFencedSlots is divided among the sources. It bounds the slots that are paused at one time.
	maxFencedSlots = 256
)

// slotOwners holds a recent Ownership of each partition. They are not of one instant.
type slotOwners map[placement.PartitionID]*slotmap.Ownership

// mergeTables returns the owner of each slot. A fenced slot counts as its destination's.
func (o slotOwners) mergeTables() (table slotmap.Table) {
	for _, ownership := range o {
		table = table.Merge(ownership.Table)
	}
	return table
}

func (o slotOwners) countDepartingSlots() (count int) {
	for _, ownership := range o {
		count += ownership.Departing.CountSlots()
	}
	return count
}

// getSlotOwners reads the Ownership of every partition.
func (n *node) getSlotOwners(ctx context.Context) (slotOwners, error) {
	owners := slotOwners{}
	var mutex sync.Mutex
	err := n.forEachPartition(func(id placement.PartitionID) error {
		ownership, err := n.readOwnership(ctx, id)
		mutex.Lock()
		defer mutex.Unlock()
		owners[id] = ownership
		return err
	})
	if err != nil {
		return nil, err
	}
	return owners, nil
}

func (n *node) readOwnership(ctx context.Context, id placement.PartitionID) (*slotmap.Ownership, error) {
	return callSlotMethod[*slotmap.Ownership](ctx, n, methodReadOwnership, slotArguments{Partition: id})
}

func serveReadOwnership(ctx context.Context, local *partition.Partition, _ slotArguments) (*slotmap.Ownership, error) {
	if _, err := local.GetOwnership(ctx); err != nil { // A barrier would wait for its timeout.
		return nil, err
	}
	if err := local.PassBarrier(ctx); err != nil {
		return nil, err
	}
	return local.GetOwnership(ctx)
}

// advanceRebalancing plans the handovers after which partitions own equal shares of the slots and all others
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
		mapConcurrently(n.getPlacement().GetNodes(), maxConcurrentNodes, func(member config.NodeID) error { return n.exchangeHintsWith(ctx, member) })
	}
	return remaining, runForPartitions(slices.Sorted(maps.Keys(departures)), func(source placement.PartitionID) error {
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

// closePartition returns nil once the partition owns no slot and never will, so that it can be deleted.
// It is idempotent. A failure can leave the partition closed, if a handover to it was planned meanwhile.
func (n *node) closePartition(ctx context.Context, id placement.PartitionID) error {
	err := n.checkUnused(ctx, id)
	if err == nil {
		_, err = callSlotMethod[struct{}](ctx, n, methodClose, slotArguments{Partition: id})
	}
	if err != nil {
		return err
	}
	return n.checkUnused(ctx, id)
}

// checkUnused reads the sources of handovers before the partition itself, since a handover ends in that order.
func (n *node) checkUnused(ctx context.Context, id placement.PartitionID) error {
	owners, err := n.getSlotOwners(ctx)
	if err != nil {
		return err
	}
	for source, ownership := range owners {
		if len(ownership.Departing.SelectOwner(id)) > 0 {
			return fmt.Errorf("%w: partition %d is handing slots over to partition %d", admin.ErrUnavailable, source, id)
		}
	}
	own, err := n.readOwnership(ctx, id)
	if err == nil && (len(own.Departing) > 0 || len(own.GetOwnedSlots()) > 0 || len(owners.mergeTables().Merge(own.Table).SelectOwner(id)) > 0) {
		err = fmt.Errorf("%w: partition %d still has slots", admin.ErrUnavailable, id)
	}
	return err
}

func serveClose(ctx context.Context, local *partition.Partition, _ slotArguments) (struct{}, error) {
	return struct{}{}, settleOwnership(ctx, local, func(o *slotmap.Ownership) (isChanged bool, _ error) {
		isChanged, o.IsClosed = !o.IsClosed, true
		return isChanged, nil
	})
}

// settleOwnership is UpdateOwnership followed by WaitUntilSettled.
func settleOwnership(ctx context.Context, local *partition.Partition, change func(*slotmap.Ownership) (bool, error)) error {
	changed, err := local.UpdateOwnership(ctx, change)
	if err != nil {
		return err
	}
	return local.WaitUntilSettled(ctx, func(settled *slotmap.Ownership) bool { return settled.Revision >= changed.Revision })
}

func (n *node) describeSlots(ctx context.Context, _ struct{}) (slots admin.Slots, _ error) {
	owners, err := n.getSlotOwners(ctx)
	table := owners.mergeTables()
	for _, id := range slices.Sorted(maps.Keys(owners)) {
		slots.Partitions = append(slots.Partitions, admin.PartitionSlots{ID: id, Owned: table.SelectOwner(id), Departing: owners[id].Departing})
	}
	return slots, err
}

func (n *node) startRebalancing(ctx context.Context, request admin.RebalanceRequest) (admin.RebalanceProgress, error) {
	if request.Partitions == nil {
		request.Partitions = n.getPlacement().GetPartitionIDs()
	}
	remaining, err := n.advanceRebalancing(ctx, request.Partitions)
	return admin.RebalanceProgress{RemainingSlots: remaining}, err
}
