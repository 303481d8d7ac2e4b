package transaction

import (
	"maps"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRuleX23FindsExactlyTheTransactionsThatAPartnerLacks(t *testing.T) {
	const partner = 1
	getPosition := func(timestamp order.Timestamp) order.Position { return order.Position{Epoch: 1, Timestamp: timestamp} }
	rows := map[string][]byte{string(rowBound): codec.AppendEncoded(nil, &bound{partner, getPosition(10)}, serializeBound)}
	for timestamp, input := range map[order.Timestamp]string{20: "first", 30: "second"} {
		row := inputRow{Envelope{Timestamp: timestamp, Participants: []Participant{{0, 1}, {partner, 1}}}, []byte(input)}
		rows[string(buildRowKey(rowInput, getPosition(timestamp)))] = codec.AppendEncoded(nil, &row, serializeInputRow)
	}
	scan := func(from, to []byte, visit func(key, value []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			if key >= string(from) && key < string(to) {
				visit([]byte(key), rows[key])
			}
		}
	}
	buildExtent := func(complete, through order.Timestamp, suspended ...order.Position) map[slotmap.PartitionID]SnapshotExtent {
		return map[slotmap.PartitionID]SnapshotExtent{partner: {Complete: getPosition(complete), ListedThrough: getPosition(through), SuspendedSubtransactions: suspended}}
	}
	for name, test := range map[string]struct {
		extents  map[slotmap.PartitionID]SnapshotExtent
		expected []string
	}{
		"current":                          {buildExtent(30, 30), nil},
		"retired":                          {nil, nil},
		"behind":                           {buildExtent(29, 29), []string{"second"}},
		"below the bound":                  {buildExtent(9, 9), []string{"first", "second", ""}},
		"subtransaction suspended":         {buildExtent(19, 30, getPosition(20)), []string{"first"}},
		"another subtransaction suspended": {buildExtent(14, 30, getPosition(15)), nil},
	} {
		var inputs []string
		testutil.RequireNoError(t, VisitSplitTransactions(scan, test.extents, func(_ slotmap.PartitionID, input []byte) { inputs = append(inputs, string(input)) }))
		if !slices.Equal(inputs, test.expected) {
			t.Errorf("%s: the split transactions have the inputs %q; expected %q", name, inputs, test.expected)
		}
	}
}

func TestRuleX18RequiredPositionsCoverInputsAndBounds(t *testing.T) {
	rows := Rows{bounds: map[slotmap.PartitionID]order.Position{}}
	for _, executed := range []Envelope{
		{Timestamp: 10, Participants: []Participant{{0, 1}, {1, 3}}},
		{Timestamp: 20, Participants: []Participant{{0, 1}, {1, 2}, {2, 1}}},
	} {
		rows.putInput(&Subtransaction{envelope: executed, inputs: [][]byte{{1}}})
	}
	rows.raiseBound(order.Position{Epoch: 1}, bound{2, order.Position{Epoch: 1, Timestamp: 5}})
	rows.raiseBound(order.Position{Epoch: 1}, bound{3, order.Position{Epoch: 7, Timestamp: 6}})
	required, err := FindRequiredPositions(func(from, _ []byte, visit func(key, value []byte) bool) {
		for _, row := range rows.changes {
			if row.key[0] == from[0] {
				visit(row.key, row.value)
			}
		}
	})
	expected := map[slotmap.PartitionID]order.Position{0: {Epoch: 1, Timestamp: 20}, 1: {Epoch: 3, Timestamp: 10}, 2: {Epoch: 1, Timestamp: 20}, 3: {Epoch: 7, Timestamp: 6}}
	if err != nil || !maps.Equal(required, expected) {
		t.Errorf("the required positions are %v with the error %v, expected %v", required, err, expected)
	}
}
