package slotmap

import (
	"cmp"
	"slices"
)

// PlanDepartures returns, by current owner, the fewest slot migrations after which partitions own equal shares
// of the slots in table, and all others none. partitions must be distinct and not empty.
func PlanDepartures(table Table, partitions []PartitionID) map[PartitionID]Table {
	surpluses := map[PartitionID]int{}
	for _, run := range table {
		surpluses[run.Owner] += run.CountSlots()
	}
	// The remainder of the division stays with the partitions that have the most.
	receivers, total := slices.Clone(partitions), table.CountSlots()
	slices.SortFunc(receivers, func(a, b PartitionID) int { return cmp.Or(cmp.Compare(surpluses[b], surpluses[a]), cmp.Compare(a, b)) })
	for index, partition := range receivers {
		surpluses[partition] -= (total + len(receivers) - 1 - index) / len(receivers)
	}
	departures := map[PartitionID]Table{}
	for slot := range table.IterateSlots() {
		source := slot.Owner
		if surpluses[source] <= 0 {
			continue
		}
		for surpluses[receivers[0]] >= 0 {
			receivers = receivers[1:]
		}
		slot.Owner, slot.Version = receivers[0], slot.Version+1
		surpluses[source]--
		surpluses[slot.Owner]++
		departures[source] = departures[source].Append(slot)
	}
	return departures
}
