package node

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
)

// This file reads and settles the Ownership of partitions.

const methodReadOwnership rpc.Method = "read-ownership"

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
	err := n.calls.ForEachPartition(func(id placement.PartitionID) error {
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
