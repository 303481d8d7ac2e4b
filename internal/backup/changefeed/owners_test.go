package changefeed

import (
	"maps"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// Slots 0 to 9 move from partition 0 to 1, and then to 2.
func TestImportWaitsForTheFenceOfThePreviousOwner(t *testing.T) {
	owners := SlotOwners{Current: slotmap.DivideEvenly([]slotmap.PartitionID{0})}
	first, second := slotmap.Table{{Last: 9, Owner: 1, Version: 2}}, slotmap.Table{{Last: 9, Owner: 2, Version: 3}}
	requireState := func(isFirstImported, isSecondImported bool, expectedOwner slotmap.PartitionID, expectedNeeded ...slotmap.PartitionID) {
		t.Helper()
		actual := [...]bool{owners.TryImport(2, second), owners.TryImport(1, first)}
		needed := slices.Sorted(maps.Keys(owners.ListNeededPartitions()))
		if actual != [...]bool{isSecondImported, isFirstImported} || !owners.IsOwner(expectedOwner, 9) || !owners.IsOwner(0, 10) || !slices.Equal(needed, expectedNeeded) {
			t.Errorf("the second and the first import give %v, and leave %+v", actual, owners)
		}
	}
	owners.ApplyTable(0, owners.Current)
	owners.ApplyTable(1, second)
	requireState(false, false, 0, 0)
	owners.ApplyTable(0, owners.Current.Merge(first))
	requireState(true, false, 1, 0, 1)
	owners.ApplyTable(0, owners.Current.Merge(second))
	requireState(true, false, 1, 0, 1)
	owners.ApplyTable(1, second)
	requireState(true, true, 2, 0, 2)
}
