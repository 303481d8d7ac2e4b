package slotmap

import (
	"cmp"
	"slices"
)

// PlanDepartures returns, by current owner, the fewest slot migrations after which each slot of pins is in its partition, and
// partitions own equal shares of the other slots in table. partitions must be distinct and not empty.
func PlanDepartures(table Table, partitions []PartitionID, pins map[uint16]PartitionID) map[PartitionID]Table {
	unpinned := table.SelectSlots(func(slot Run) bool { _, isPinned := pins[slot.First]; return !isPinned })
	surpluses := map[PartitionID]int{}
	for _, run := range unpinned {
		surpluses[run.Owner] += run.CountSlots()
	}
	// The remainder of the division stays with the partitions that have the most.
	receivers, total := slices.Clone(partitions), unpinned.CountSlots()
	slices.SortFunc(receivers, func(a, b PartitionID) int { return cmp.Or(cmp.Compare(surpluses[b], surpluses[a]), cmp.Compare(a, b)) })
	for index, partition := range receivers {
		surpluses[partition] -= (total + len(receivers) - 1 - index) / len(receivers)
	}
	departures := map[PartitionID]Table{}
	for slot := range table.IterateSlots() {
		source := slot.Owner
		if owner, isPinned := pins[slot.First]; isPinned {
			slot.Owner = owner
		} else if surpluses[source] > 0 {
			for surpluses[receivers[0]] >= 0 {
				receivers = receivers[1:]
			}
			slot.Owner = receivers[0]
			surpluses[source]--
			surpluses[slot.Owner]++
		}
		if slot.Owner != source {
			slot.Version++
			departures[source] = departures[source].Append(slot)
		}
	}
	return departures
}
