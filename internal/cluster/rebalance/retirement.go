package rebalance

import (
	"context"
	"fmt"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
)

// This file closes a partition whose slots have all moved.

const methodClose, methodCheckIndependence rpc.Method = "close", "check-independence"

// ClosePartition returns nil once the partition owns no slot and never will, and no other needs its inputs, so that it can be deleted.
// It is idempotent. A failure can leave the partition closed, if a slot migration to it was planned meanwhile.
func (p *Planner) ClosePartition(ctx context.Context, id placement.PartitionID) error {
	err := p.checkUnused(ctx, id)
	if err == nil {
		_, err = slotowner.CallMethod[struct{}](ctx, p.Calls, methodClose, slotowner.Arguments{Partition: id})
	}
	if err == nil {
		err = p.checkUnused(ctx, id)
	}
	if err != nil {
		return err
	}
	return p.Calls.ForEachPartition(func(other placement.PartitionID) (err error) {
		if other != id {
			_, err = slotowner.CallMethod[struct{}](ctx, p.Calls, methodCheckIndependence, slotowner.Arguments{Partition: other, Partner: id})
		}
		return err
	})
}

func serveCheckIndependence(ctx context.Context, local *partition.Partition, arguments slotowner.Arguments) (struct{}, error) {
	return struct{}{}, local.CheckIndependence(ctx, arguments.Partner)
}

// checkUnused reads the sources of slot migrations before the partition itself, since a slot migration ends in that order.
func (p *Planner) checkUnused(ctx context.Context, id placement.PartitionID) error {
	owners, err := p.SlotOwners.GetSlotOwners(ctx)
	if err != nil {
		return err
	}
	for source, ownership := range owners {
		if len(ownership.Departing.SelectOwner(id)) > 0 {
			return fmt.Errorf("%w: partition %d is handing slots over to partition %d", admin.ErrUnavailable, source, id)
		}
	}
	own, err := p.SlotOwners.ReadOwnership(ctx, id)
	if err == nil && (len(own.Departing) > 0 || len(own.GetOwnedSlots()) > 0 || len(owners.MergeTables().Merge(own.Table).SelectOwner(id)) > 0) {
		err = fmt.Errorf("%w: partition %d still has slots", admin.ErrUnavailable, id)
	}
	return err
}

func serveClose(ctx context.Context, local *partition.Partition, _ slotowner.Arguments) (struct{}, error) {
	return struct{}{}, slotowner.SettleOwnership(ctx, local, func(o *slotmap.Ownership) (isChanged bool, _ error) {
		isChanged, o.IsClosed = !o.IsClosed, true
		return isChanged, nil
	})
}
