package changelog

import (
	"encoding/hex"
	"reflect"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/changehistory"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// newWrite returns a proposal in slot with one change. Without keys it has no AccessSet.
func newWrite(position, unixTime int, slot uint16, keys ...order.KeyHash) changestream.Proposal {
	p := changestream.Proposal{Position: getPosition(position), Time: getTimestamp(unixTime)}
	p.Changes = []changehistory.RowChange{{Row: rowformat.Row{StorageKey: []byte("k"), Value: []byte("v")}}}
	if len(keys) > 0 {
		p.Accesses = &changehistory.AccessSet{Keys: keys, Slots: []uint16{slot}}
	}
	return p
}

func TestIndependentProposalsFollowNoOmittedConflict(t *testing.T) {
	t.Parallel()
	const until, late = 1500, 1600
	type proposals = []changestream.Proposal
	omitted, slotKey := newWrite(10, late, 0, 1, 2), order.GetSlotKey(0)
	piece, nextEpoch := newWrite(20, 20, 0, 3), newWrite(20, 20, 0, 3)
	piece.Requirements, nextEpoch.Position.Epoch = []changestream.Requirement{{Position: piece.Position}}, 2
	for name, test := range map[string]struct {
		proposals proposals
		// expected has the indexes of the independent ones.
		expected []int
	}{
		"other keys":                 {proposals{newWrite(5, 5, 0, 3), omitted, newWrite(20, 20, 0, 3), newWrite(30, until, 0, 3)}, []int{2, 3}},
		"later time":                 {proposals{omitted, newWrite(20, until+1, 0, 3)}, nil},
		"chain of conflicts":         {proposals{omitted, newWrite(20, 20, 0, 2, 3), newWrite(30, 30, 0, 3), newWrite(40, 40, 0, 4)}, []int{3}},
		"omitted slot-wide":          {proposals{newWrite(10, late, 0, slotKey), newWrite(20, 20, 0, 3), newWrite(30, 30, 1, 4)}, []int{2}},
		"later slot-wide":            {proposals{omitted, newWrite(20, 20, 0, slotKey), newWrite(30, 30, 1, order.GetSlotKey(1))}, []int{2}},
		"piece":                      {proposals{omitted, piece, newWrite(30, 30, 0, 3), newWrite(40, 40, 0, 4)}, []int{3}},
		"global":                     {proposals{omitted, newWrite(20, 20, 0, order.GlobalKey), newWrite(30, 30, 0, 3)}, []int{2}},
		"beyond the global delay":    {proposals{omitted, newWrite(1010, 1010, 0, 3), newWrite(1011, 1011, 0, 4)}, []int{1}},
		"next epoch":                 {proposals{omitted, nextEpoch}, nil},
		"omitted without accesses":   {proposals{newWrite(10, late, 0), newWrite(20, 20, 0, 3)}, nil},
		"later one without accesses": {proposals{omitted, newWrite(20, 20, 0), newWrite(30, 30, 0, 3)}, nil},
	} {
		var expected proposals
		for _, index := range test.expected {
			expected = append(expected, test.proposals[index])
		}
		// The result must not depend on the boundaries of the batches.
		for _, batchLength := range []int{1, len(test.proposals)} {
			var batches []*changestream.Batch
			after := getPosition(0)
			for chunk := range slices.Chunk(test.proposals, batchLength) {
				batch := newBatch(0, 0, 1, chunk...)
				batch.After, batch.Through = after, chunk[len(chunk)-1].Position
				batches, after = append(batches, batch), batch.Through
			}
			last := newBatch(0, 0, 2000)
			last.After, last.Through.Epoch = after, after.Epoch
			path, err := writeLog(t, newBase(1), 0, append(batches, last)...)
			testutil.RequireNoError(t, err)
			log := openLog(t, path, newBase(1))
			positions, err := log.FindPositions(getTime(until))
			testutil.RequireNoError(t, err)
			if found, err := log.FindIndependentProposals(positions, getTime(until)); err != nil || !reflect.DeepEqual(found[0], expected) {
				t.Errorf("%s, in batches of %d: got %v, %v; expected %v", name, batchLength, found[0], err, expected)
			}
		}
	}
}

func TestCoverageExcludesTimesOfUnreceivedIndependentProposals(t *testing.T) {
	t.Parallel()
	for expectedEnd, p := range map[int]changestream.Proposal{19: newWrite(10, 200, 0, 1), 199: newWrite(10, 200, 0)} {
		path, err := writeLog(t, newBase(1), 0, newBatch(0, 0, 20, p))
		testutil.RequireNoError(t, err)
		if end := openLog(t, path, newBase(1)).Coverage.End; !end.Equal(getTime(expectedEnd)) {
			t.Errorf("with the accesses %v the coverage ends at %v, expected %v", p.Accesses, end, getTime(expectedEnd))
		}
	}
}

// Each release must decode these.
func TestBatchEncodingsAreStable(t *testing.T) {
	t.Parallel()
	for fixture, p := range map[string]changestream.Proposal{
		"0100018080a0f6f4acdbe01b0180b4a989f5acdbe01b8080a0f6f4acdbe01b80b4a989f5acdbe01b0000010180dae4fff4acdbe01b80ae99b5010001016b017600":                                         newWrite(10, 200, 0),
		"0300018080a0f6f4acdbe01b0180b4a989f5acdbe01b8080a0f6f4acdbe01b80b4a989f5acdbe01b0000010180dae4fff4acdbe01b80ae99b5010001016b0176000102010000000000000002000000000000000107": newWrite(10, 200, 7, 1, 2),
	} {
		expected := newBatch(0, 0, 20, p)
		if actual := hex.EncodeToString(changestream.EncodeBatch(expected)); actual != fixture {
			t.Errorf("the encoding is %s, expected %s", actual, fixture)
		}
		encoded, err := hex.DecodeString(fixture)
		testutil.RequireNoError(t, err)
		if actual, err := changestream.DecodeBatch(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s decodes to %v, %v; expected %v", fixture, actual, err, expected)
		}
	}
}
