package cut

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

const retiredPartition, unlistedPartition = 8, 9

func isRetired(id slotmap.PartitionID) bool { return id == retiredPartition }

func buildTable(owner slotmap.PartitionID, version slotmap.Version) slotmap.Table {
	return slotmap.Table{{Last: slotmap.SlotCount - 1, Owner: owner, Version: version}}
}

func TestCutNeedsEveryPieceOfItsTransactions(t *testing.T) {
	position := order.Position{Epoch: 4, Timestamp: 100}
	for name, test := range map[string]struct {
		required Positions
		expected error
	}{
		"at the position":       {Positions{1: position}, nil},
		"in an earlier epoch":   {Positions{1: {Epoch: 3, Timestamp: 200}}, nil},
		"in a retired partner":  {Positions{retiredPartition: position}, nil},
		"above the position":    {Positions{1: position.GetNext()}, ErrInconsistent},
		"in a later epoch":      {Positions{1: {Epoch: 5, Timestamp: 50}}, ErrInconsistent},
		"in an unknown partner": {Positions{unlistedPartition: position}, ErrInconsistent},
	} {
		checked, err := CheckSnapshots(map[slotmap.PartitionID]Snapshot{
			0: {Position: position, RequiredPositions: test.required, CompleteSlots: buildTable(0, 1)}, 1: {Position: position},
		}, isRetired)
		if !errors.Is(err, test.expected) || err == nil && !maps.Equal(checked.Positions, Positions{0: position, 1: position}) {
			t.Errorf("a piece %s gives %+v and the error %v, expected %v", name, checked, err, test.expected)
		}
	}
}

func TestCutSelectsTheCurrentCopyOfAMovingSlot(t *testing.T) {
	const noOwner = -1
	serving, fenced := Snapshot{SlotTable: buildTable(0, 1), CompleteSlots: buildTable(0, 1)}, Snapshot{SlotTable: buildTable(1, 2), CompleteSlots: buildTable(0, 1)}
	purged, imported := Snapshot{SlotTable: buildTable(1, 2)}, Snapshot{CompleteSlots: buildTable(1, 2)}
	for name, test := range map[string]struct {
		snapshots     []Snapshot
		expectedOwner int
	}{
		"before the fence":                {[]Snapshot{serving, {}}, 0},
		"between fence and import":        {[]Snapshot{fenced, {}}, 0},
		"between import and purge":        {[]Snapshot{fenced, imported}, 1},
		"after the purge":                 {[]Snapshot{purged, imported}, 1},
		"back from a retired partition":   {[]Snapshot{{SlotTable: buildTable(retiredPartition, 2), CompleteSlots: buildTable(0, 3)}}, 0},
		"imported but not fenced":         {[]Snapshot{serving, imported}, noOwner},
		"purged but not imported":         {[]Snapshot{purged, {}}, noOwner},
		"in no table":                     {[]Snapshot{{}}, noOwner},
		"fenced for an unknown partition": {[]Snapshot{fenced}, noOwner},
		"purged by the next owner":        {[]Snapshot{fenced, {SlotTable: buildTable(2, 3)}, {}}, noOwner},
		"skips the intermediate owner":    {[]Snapshot{purged, {}, {CompleteSlots: buildTable(2, 3)}}, noOwner},
	} {
		snapshots := map[slotmap.PartitionID]Snapshot{}
		for id, snapshot := range test.snapshots {
			snapshots[slotmap.PartitionID(id)] = snapshot
		}
		checked, err := CheckSnapshots(snapshots, isRetired)
		owner := int(checked.Slots.FindRun(0).Owner)
		if errors.Is(err, ErrInconsistent) {
			owner = noOwner
		}
		if owner != test.expectedOwner {
			t.Errorf("%s: the owner is %d with the error %v, expected %d", name, owner, err, test.expectedOwner)
		}
	}
}

func TestPartitionsWithNearClocksShareATimestamp(t *testing.T) {
	buildPositions := func(seconds ...time.Duration) Positions {
		positions := Positions{}
		for id, count := range seconds {
			positions[slotmap.PartitionID(id)] = order.Position{Epoch: order.Epoch(1 + id), Timestamp: order.Timestamp(count * time.Second)}
		}
		return positions
	}
	if actual, expected := AlignTimestamps(buildPositions(11, 3600, 10, 13, 3599)), buildPositions(13, 3600, 13, 13, 3600); !maps.Equal(actual, expected) {
		t.Errorf("the positions are %v, expected %v", actual, expected)
	}
}

func TestOnlySplitPartnersShareATimestampBeyondTheNearGap(t *testing.T) {
	buildPositions := func(milliseconds ...time.Duration) Positions {
		positions := Positions{}
		for id, count := range milliseconds {
			positions[slotmap.PartitionID(id)] = order.Position{Epoch: 1, Timestamp: order.Timestamp(count * time.Millisecond)}
		}
		return positions
	}
	positions, snapshots := buildPositions(9000, 8500, 8400, 8050, 7500), map[slotmap.PartitionID]Snapshot{}
	for id, position := range positions {
		snapshots[id] = Snapshot{Position: position}
	}
	snapshots[0] = Snapshot{Position: positions[0], RequiredPositions: Positions{1: positions[0], 3: positions[3], 4: positions[0]}}
	if actual, expected := AlignPartners(positions, ListSplitPartners(snapshots)), buildPositions(9000, 9000, 9000, 8050, 7500); !maps.Equal(actual, expected) {
		t.Errorf("the positions are %v, expected %v", actual, expected)
	}
}
