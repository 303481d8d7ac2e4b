// Package slotowner reads and settles the slotmap.Ownership of partitions, and carries the calls that concern their slots.
package slotowner

import (
	"context"
	"sync"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
)

const methodReadOwnership rpc.Method = "read-ownership"

// Owners holds a recent Ownership of each partition. They are not of one instant.
type Owners map[placement.PartitionID]*slotmap.Ownership

// Dependencies are the parts of a node that the Reader uses.
type Dependencies struct {
	Calls *rpc.Endpoint
}

// Reader reads the Ownership of any partition.
type Reader struct {
	Dependencies
}

// New returns the Reader of a node, and registers its call methods.
func New(dependencies Dependencies) *Reader {
	r := &Reader{Dependencies: dependencies}
	AddMethod(r.Calls, methodReadOwnership, ReadLocalOwnership)
	return r
}

// MergeTables returns the owner of each slot. A fenced slot counts as its destination's.
func (o Owners) MergeTables() (table slotmap.Table) {
	for _, ownership := range o {
		table = table.Merge(ownership.Table)
	}
	return table
}

// CountDepartingSlots returns the number of slots whose migration is planned or running.
func (o Owners) CountDepartingSlots() (count int) {
	for _, ownership := range o {
		count += ownership.Departing.CountSlots()
	}
	return count
}

// GetSlotOwners reads the Ownership of every partition.
func (r *Reader) GetSlotOwners(ctx context.Context) (Owners, error) {
	owners := Owners{}
	var mutex sync.Mutex
	err := r.Calls.ForEachPartition(func(id placement.PartitionID) error {
		ownership, err := r.ReadOwnership(ctx, id)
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

// ReadOwnership is ReadLocalOwnership at any replica of a partition.
func (r *Reader) ReadOwnership(ctx context.Context, id placement.PartitionID) (*slotmap.Ownership, error) {
	return CallMethod[*slotmap.Ownership](ctx, r.Calls, methodReadOwnership, Arguments{Partition: id})
}

// ReadLocalOwnership returns the Ownership of a local replica after a read barrier.
func ReadLocalOwnership(ctx context.Context, local *partition.Partition, _ Arguments) (*slotmap.Ownership, error) {
	if _, err := local.GetOwnership(ctx); err != nil { // A barrier would wait for its timeout.
		return nil, err
	}
	if err := local.PassBarrier(ctx); err != nil {
		return nil, err
	}
	return local.GetOwnership(ctx)
}

// SettleOwnership is UpdateOwnership followed by WaitUntilSettled.
func SettleOwnership(ctx context.Context, local *partition.Partition, change func(*slotmap.Ownership) (bool, error)) error {
	changed, err := local.UpdateOwnership(ctx, change)
	if err != nil {
		return err
	}
	return local.WaitUntilSettled(ctx, func(settled *slotmap.Ownership) bool { return settled.Revision >= changed.Revision })
}
