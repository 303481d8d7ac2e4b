// Package cut chooses one position in each partition, and checks that the snapshots at those positions are one
// consistent state of the cluster. See rules X18 and X19 in docs/transaction-safety.md.
package cut

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// maxClockGap exceeds the difference between the protocol clocks of partitions that share transactions. It affects no safety rule.
const maxClockGap = 2 * time.Second

// maxNearGap exceeds the difference from which a transaction steps a partition's clock.
const maxNearGap = 400 * time.Millisecond

// maxPartnerGap is the time for which a replica withholds its replies (rule X24). A piece that waits longer is suspended anyway.
const maxPartnerGap = time.Second

// ErrInconsistent is wrapped by each error of CheckSnapshots. Snapshots at later positions may be consistent.
var ErrInconsistent = errors.New("the snapshots are not a consistent cut")

// Positions has one position for each of some partitions.
type Positions = map[slotmap.PartitionID]order.Position

// Cut identifies one consistent state of a cluster.
type Cut struct {
	// Time estimates when the partitions' clocks reached Positions. It is zero if the node that chose them had no clock.
	Time time.Time `json:"time,omitzero"`
	// Positions has every partition. The state has the results of exactly the proposals at or below them.
	Positions Positions `json:"positions"`
	// Slots names, for every slot, the partition whose snapshot has its rows.
	Slots slotmap.Table `json:"slots"`
	// Required bounds the positions of the pieces of the state's transactions. A node of release 05be01f4 omits it.
	Required Positions `json:"required,omitempty"`
}

// RaisePosition raises the element id of positions to at least position.
func RaisePosition(positions Positions, id slotmap.PartitionID, position order.Position) {
	if positions[id].IsBefore(position) {
		positions[id] = position
	}
}

// Snapshot describes the rows of one partition at Position.
type Snapshot struct {
	Position order.Position `json:"position"`
	KeyCount int64          `json:"key_count"`
	// RequiredPositions is the result of transaction.FindRequiredPositions.
	RequiredPositions Positions `json:"required_positions,omitempty"`
	// SlotTable is that of the epoch of Position.
	SlotTable slotmap.Table `json:"slot_table"`
	// CompleteSlots is the result of command.SelectCompleteSlots.
	CompleteSlots slotmap.Table `json:"complete_slots"`
}

// AlignTimestamps raises positions to a common timestamp, since the pieces of a transaction have one too.
// Partitions whose clocks are over maxClockGap behind the others get their own, which they reach without that delay.
func AlignTimestamps(positions Positions) Positions {
	return alignGroups(positions, func(_, previous, own order.Timestamp) bool { return previous.Sub(own) > maxClockGap })
}

// AlignNearTimestamps is AlignTimestamps that raises no position by over maxNearGap. The other partitions withhold their
// replies until it is reached (rule X24).
func AlignNearTimestamps(positions Positions) Positions {
	return alignGroups(positions, func(common, _, own order.Timestamp) bool { return common.Sub(own) > maxNearGap })
}

// Partners are two partitions that share a transaction.
type Partners [2]slotmap.PartitionID

// ListSplitPartners returns the partitions between which snapshots split a transaction.
func ListSplitPartners(snapshots map[slotmap.PartitionID]Snapshot) (split []Partners) {
	for id, snapshot := range snapshots {
		for partner, required := range snapshot.RequiredPositions {
			if other, hasSnapshot := snapshots[partner]; hasSnapshot && other.Position.IsBefore(required) {
				split = append(split, Partners{id, partner})
			}
		}
	}
	return split
}

// AlignPartners is AlignNearTimestamps that also gives the groups of each element of partners a common timestamp, unless that
// raises a position by over maxPartnerGap.
func AlignPartners(positions Positions, partners []Partners) Positions {
	aligned := AlignNearTimestamps(positions)
	for _, pair := range partners {
		first, second := aligned[pair[0]].Timestamp, aligned[pair[1]].Timestamp
		common, merged, isNear := max(first, second), maps.Clone(aligned), true
		for id, position := range aligned {
			if position.Timestamp == min(first, second) {
				merged[id], isNear = order.Position{Epoch: position.Epoch, Timestamp: common}, isNear && common.Sub(positions[id].Timestamp) <= maxPartnerGap
			}
		}
		if isNear {
			aligned = merged
		}
	}
	return aligned
}

func alignGroups(positions Positions, startsGroup func(common, previous, own order.Timestamp) bool) Positions {
	descending := slices.SortedFunc(maps.Keys(positions), func(a, b slotmap.PartitionID) int {
		return cmp.Compare(positions[b].Timestamp, positions[a].Timestamp)
	})
	aligned := Positions{}
	var common order.Timestamp
	for index, id := range descending {
		if own := positions[id].Timestamp; index == 0 || startsGroup(common, positions[descending[index-1]].Timestamp, own) {
			common = own
		}
		aligned[id] = order.Position{Epoch: positions[id].Epoch, Timestamp: common}
	}
	return aligned
}

// CheckSnapshots returns the Cut that snapshots form, without its Time. isRetired reports whether a partition had
// left the cluster before their positions were chosen.
func CheckSnapshots(snapshots map[slotmap.PartitionID]Snapshot, isRetired func(slotmap.PartitionID) bool) (Cut, error) {
	checked := Cut{Positions: Positions{}, Required: Positions{}}
	for id, snapshot := range snapshots {
		for partner, required := range snapshot.RequiredPositions {
			if actual := snapshots[partner].Position; actual.IsBefore(required) && !isRetired(partner) {
				return Cut{}, fmt.Errorf("%w: partition %d is at %v, but the transactions of partition %d require %v", ErrInconsistent, partner, actual, id, required)
			}
			RaisePosition(checked.Required, partner, required)
		}
		checked.Positions[id], checked.Slots = snapshot.Position, checked.Slots.Merge(snapshot.CompleteSlots)
	}
	if missingCount := slotmap.SlotCount - checked.Slots.CountSlots(); missingCount > 0 {
		return Cut{}, fmt.Errorf("%w: %d slots have no complete copy", ErrInconsistent, missingCount)
	}
	for _, snapshot := range snapshots {
		for slot := range slices.Concat(snapshot.SlotTable, snapshot.CompleteSlots).IterateSlots() {
			if selected := checked.Slots.FindRun(slot.First); !isRetired(slot.Owner) && !isCompatible(slot, selected, snapshots) {
				return Cut{}, fmt.Errorf("%w: slot %d has version %d in partition %d, and version %d in partition %d",
					ErrInconsistent, slot.First, selected.Version, selected.Owner, slot.Version, slot.Owner)
			}
		}
	}
	return checked, nil
}

// isCompatible reports whether the snapshot of the owner of one version of a slot agrees with the selected copy. An earlier
// owner must have fenced the slot. Only the next owner may be known, and it must not have received the slot.
func isCompatible(slot, selected slotmap.Run, snapshots map[slotmap.PartitionID]Snapshot) bool {
	owner, hasSnapshot := snapshots[slot.Owner]
	ownerVersion := owner.SlotTable.FindRun(slot.First).Version
	if slot.Version < selected.Version {
		return ownerVersion > slot.Version
	}
	return slot.Version == selected.Version || slot.Version == selected.Version+1 && hasSnapshot && ownerVersion < slot.Version
}
