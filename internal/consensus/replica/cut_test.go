package replica

import (
	"maps"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestRuleX18RequiredPositionsCoverInputsAndBounds(t *testing.T) {
	var rows exchangeRows
	for _, executed := range []envelope{
		{timestamp: 10, participants: []participant{{0, 1}, {1, 3}}},
		{timestamp: 20, participants: []participant{{0, 1}, {1, 2}, {2, 1}}},
	} {
		rows.putInput(&piece{envelope: executed, inputs: [][]byte{{1}}})
	}
	rows.raiseBound(genesis, bound{2, order.Position{Epoch: 1, Timestamp: 5}})
	rows.raiseBound(genesis, bound{3, order.Position{Epoch: 7, Timestamp: 6}})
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
