package slotmap

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func listPartitions(count int) []PartitionID {
	partitions := make([]PartitionID, count)
	for index := range partitions {
		partitions[index] = PartitionID(index)
	}
	return partitions
}

func requireEqualShares(t *testing.T, table Table, partitions []PartitionID) {
	t.Helper()
	slotCounts, total := map[PartitionID]int{}, 0
	for _, run := range table {
		slotCounts[run.Owner] += run.CountSlots()
	}
	for _, id := range partitions {
		total += slotCounts[id]
		if excess := slotCounts[id] - SlotCount/len(partitions); excess < 0 || excess > 1 {
			t.Fatalf("partition %d of %d has %d slots", id, len(partitions), slotCounts[id])
		}
	}
	if !table.IsValid() || total != SlotCount {
		t.Fatalf("%d partitions have %d slots; the table's validity is %t", len(partitions), total, table.IsValid())
	}
}

func TestEvenDivisionCoversEverySlotOnce(t *testing.T) {
	for _, count := range []int{1, 3, 5, 142, 10000, SlotCount} {
		requireEqualShares(t, DivideEvenly(listPartitions(count)), listPartitions(count))
	}
}

func TestDeparturesAreFewestThatBalance(t *testing.T) {
	table := DivideEvenly(listPartitions(5))
	for _, step := range []struct {
		partitions []PartitionID
		expected   int
	}{
		{listPartitions(5), 0}, {listPartitions(8), 6144}, {listPartitions(8), 0}, {[]PartitionID{7, 2, 9}, 12288},
		{listPartitions(142), SlotCount - 3*116}, {[]PartitionID{200}, SlotCount},
	} {
		movedCount, before := 0, table
		for source, departures := range PlanDepartures(before, step.partitions, nil) {
			for slot := range departures.IterateSlots() {
				if old := before.FindRun(slot.First); old.Owner != source || old.Version+1 != slot.Version || slot.Owner == source {
					t.Fatalf("partition %d hands %+v over as %+v", source, old, slot)
				}
			}
			table, movedCount = table.Merge(departures), movedCount+departures.CountSlots()
		}
		if requireEqualShares(t, table, step.partitions); movedCount != step.expected {
			t.Errorf("%d slots move to %d partitions; expected %d", movedCount, len(step.partitions), step.expected)
		}
	}
}

func TestDeparturesRespectPins(t *testing.T) {
	table := DivideEvenly(listPartitions(3))
	for _, step := range []struct {
		shared   []PartitionID
		pins     map[uint16]PartitionID
		expected int
	}{
		{listPartitions(3), map[uint16]PartitionID{7: 2}, 1},
		{listPartitions(2), map[uint16]PartitionID{7: 2, SlotCount - 1: 2}, 5460},
		{listPartitions(2), map[uint16]PartitionID{7: 2, SlotCount - 1: 2}, 0},
		{listPartitions(3), nil, 5459},
	} {
		movedCount := 0
		for _, departures := range PlanDepartures(table, step.shared, step.pins) {
			table, movedCount = table.Merge(departures), movedCount+departures.CountSlots()
		}
		for slot, expected := range step.pins {
			if owner := table.FindRun(slot).Owner; owner != expected {
				t.Errorf("slot %d is in partition %d, expected %d", slot, owner, expected)
			}
		}
		unpinned := table.SelectSlots(func(slot Run) bool { _, isPinned := step.pins[slot.First]; return !isPinned })
		for _, id := range step.shared {
			if share := unpinned.CountSlots() / len(step.shared); unpinned.SelectOwner(id).CountSlots() < share {
				t.Errorf("partition %d has fewer than %d unpinned slots: %v", id, share, unpinned)
			}
		}
		if movedCount != step.expected {
			t.Errorf("%d slots move for the pins %v, expected %d", movedCount, step.pins, step.expected)
		}
	}
}

func TestTableOperationsMatchSlotBySlotComparison(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawTable := func() (table Table, versions [6]Version) {
		for index := range versions {
			if versions[index] = Version(random.IntN(3)); versions[index] != 0 {
				slot := uint16(SlotCount - len(versions) + index)
				table = table.Append(Run{First: slot, Last: slot, Owner: PartitionID(versions[index]), Version: versions[index]})
			}
		}
		return table, versions
	}
	for range 500 {
		a, aVersions := drawTable()
		b, bVersions := drawTable()
		merged, supersedes, includes := a.Merge(b), false, true
		for index, version := range bVersions {
			supersedes, includes = supersedes || version != 0 && aVersions[index] > version, includes && aVersions[index] >= version
			if run := merged.FindRun(uint16(SlotCount - len(bVersions) + index)); run.Version != max(version, aVersions[index]) || run.Owner != PartitionID(run.Version) {
				t.Fatalf("%v merged with %v is %v", a, b, merged)
			}
		}
		if a.Supersedes(b) != supersedes || a.Includes(b) != includes || !slices.Equal(merged, b.Merge(a)) {
			t.Fatalf("%v and %v are compared wrongly, or merge differently in the other order", a, b)
		}
		if decoded, err := DecodeTable(a.AppendEncoding(nil)); err != nil || !slices.Equal(decoded, a) {
			t.Fatalf("%v decodes as %v, %v", a, decoded, err)
		}
	}
}

func TestInvalidTableIsRefused(t *testing.T) {
	for _, table := range []Table{
		{{Last: 1}}, {{Last: SlotCount, Version: 1}}, {{First: 2, Last: 1, Version: 1}}, {{Last: 5, Version: 1}, {First: 5, Last: 6, Version: 1}},
	} {
		if decoded, err := DecodeTable(table.AppendEncoding(nil)); err == nil {
			t.Errorf("%v decodes as %v", table, decoded)
		}
	}
}
