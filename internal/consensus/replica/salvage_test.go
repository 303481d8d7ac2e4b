package replica

import (
	"maps"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRuleX23FindsExactlyTheTransactionsThatAPartnerLacks(t *testing.T) {
	const partner = 1
	getPosition := func(timestamp order.Timestamp) order.Position { return order.Position{Epoch: 1, Timestamp: timestamp} }
	rows := map[string][]byte{string(rowBound): appendEncoded(nil, &bound{partner, getPosition(10)}, serializeBound)}
	for timestamp, input := range map[order.Timestamp]string{20: "first", 30: "second"} {
		row := inputRow{envelope{timestamp: timestamp, participants: []participant{{0, 1}, {partner, 1}}}, []byte(input)}
		rows[string(buildRowKey(rowInput, getPosition(timestamp)))] = appendEncoded(nil, &row, serializeInputRow)
	}
	scan := func(from, to []byte, visit func(key, value []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			if key >= string(from) && key < string(to) {
				visit([]byte(key), rows[key])
			}
		}
	}
	buildExtent := func(complete, through order.Timestamp, suspended ...order.Position) map[slotmap.PartitionID]SnapshotExtent {
		return map[slotmap.PartitionID]SnapshotExtent{partner: {Complete: getPosition(complete), ListedThrough: getPosition(through), SuspendedPieces: suspended}}
	}
	for name, test := range map[string]struct {
		extents  map[slotmap.PartitionID]SnapshotExtent
		expected []string
	}{
		"current":                 {buildExtent(30, 30), nil},
		"retired":                 {nil, nil},
		"behind":                  {buildExtent(29, 29), []string{"second"}},
		"below the bound":         {buildExtent(9, 9), []string{"first", "second", ""}},
		"piece suspended":         {buildExtent(19, 30, getPosition(20)), []string{"first"}},
		"another piece suspended": {buildExtent(14, 30, getPosition(15)), nil},
	} {
		var inputs []string
		testutil.RequireNoError(t, VisitSplitTransactions(scan, test.extents, func(_ slotmap.PartitionID, input []byte) { inputs = append(inputs, string(input)) }))
		if !slices.Equal(inputs, test.expected) {
			t.Errorf("%s: the split transactions have the inputs %q; expected %q", name, inputs, test.expected)
		}
	}
}
