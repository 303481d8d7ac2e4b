package pubsub

import (
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// slotOwners decides from which partition's feed the events of each slot are delivered. A slot passes to the next
// partition only once its owner's feed has released it, so the events of a key stay in order during a slot migration.
type slotOwners struct {
	// tables has the latest feed.FrameSlots of each partition whose feed is complete.
	tables map[slotmap.PartitionID]slotmap.Table
	// slots is nil until tables has the owner of every slot, and then has one run for each.
	slots []slotmap.Run
}

func (o *slotOwners) isComplete() bool { return o.slots != nil }

func (o *slotOwners) ownsSlots(id slotmap.PartitionID) bool {
	return slices.ContainsFunc(o.slots, func(slot slotmap.Run) bool { return slot.Owner == id })
}

// applyTable returns an error if a slot passes to a partition whose feed is not followed.
func (o *slotOwners) applyTable(id slotmap.PartitionID, table slotmap.Table) error {
	if o.tables[id] = table; !o.isComplete() {
		o.initializeSlots()
		return nil
	}
	for index := range o.slots {
		slot := &o.slots[index]
		for next := o.tables[slot.Owner].FindRun(slot.First); next.Version > slot.Version; next = o.tables[slot.Owner].FindRun(slot.First) {
			if _, isFollowed := o.tables[next.Owner]; !isFollowed || next.Version != slot.Version+1 {
				return fmt.Errorf("slot %d has moved from partition %d to a partition whose feed is not followed", slot.First, slot.Owner)
			}
			slot.Owner, slot.Version = next.Owner, next.Version
		}
	}
	return nil
}

func (o *slotOwners) initializeSlots() {
	var merged slotmap.Table
	for _, table := range o.tables {
		merged = merged.Merge(table)
	}
	isUnfollowed := func(run slotmap.Run) bool {
		_, isFollowed := o.tables[run.Owner]
		return !isFollowed
	}
	if merged.CountSlots() == slotmap.SlotCount && !slices.ContainsFunc(merged, isUnfollowed) {
		o.slots = slices.Collect(merged.IterateSlots())
	}
}
