package changefeed

import (
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// SlotOwners orders the changes of each slot across its migrations (rule F3). The changes of a destination that follow its
// import of a slot must wait until those of the source have reached its fence. A fence precedes its import, so no two partitions
// wait for each other.
type SlotOwners struct {
	// Current names the partition whose changes of each slot are due.
	Current slotmap.Table `json:"current"`
	// Fenced has the slots of Current whose owner has no further change, as that partition's table had them.
	Fenced slotmap.Table `json:"fenced,omitempty"`
}

// IsOwner reports whether a change of slot in partition id belongs to the slot's history. Any other one is part of a copy.
func (o *SlotOwners) IsOwner(id slotmap.PartitionID, slot uint16) bool {
	return o.Current.FindRun(slot).Owner == id
}

// ApplyTable states that all changes of partition id before an epoch with table have been consumed.
func (o *SlotOwners) ApplyTable(id slotmap.PartitionID, table slotmap.Table) {
	if owned := o.Current.SelectOwner(id); table.Supersedes(owned) {
		o.Fenced = o.Fenced.Merge(table.SelectSlots(func(slot slotmap.Run) bool {
			current := owned.FindRun(slot.First)
			return current.Version != 0 && current.Version < slot.Version
		}))
	}
}

// TryImport makes partition id the owner of slots, unless the previous owner of one may have further changes.
func (o *SlotOwners) TryImport(id slotmap.PartitionID, slots slotmap.Table) (isImported bool) {
	var imported slotmap.Table
	for slot := range slots.IterateSlots() {
		current := o.Current.FindRun(slot.First)
		if current.Version >= slot.Version {
			continue
		}
		if current.Version+1 < slot.Version || o.Fenced.FindRun(slot.First).Version == 0 {
			return false
		}
		slot.Owner = id
		imported = imported.Append(slot)
	}
	o.Current = o.Current.Merge(imported)
	o.Fenced = o.Fenced.SelectSlots(func(slot slotmap.Run) bool { return imported.FindRun(slot.First).Version == 0 })
	return true
}

// ListNeededPartitions returns the set of the partitions that are known to have the next changes of a slot.
func (o *SlotOwners) ListNeededPartitions() map[slotmap.PartitionID]bool {
	needed := map[slotmap.PartitionID]bool{}
	for _, run := range o.Current.Merge(o.Fenced) {
		needed[run.Owner] = true
	}
	return needed
}
