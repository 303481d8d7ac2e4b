package command_test

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

type scanCountingState struct {
	command.State
	rowCount int
}

func (s *scanCountingState) Scan(from, to []byte, visit func(storageKey, value []byte) bool) {
	s.State.Scan(from, to, func(storageKey, value []byte) bool {
		s.rowCount++
		return visit(storageKey, value)
	})
}

// After a slot migration, a router with old hints asks the destination for the moved slots alone.
func TestPartialKeyCountScansOnlyTheSmallerPart(t *testing.T) {
	const keyCount, lastMovedSlot, maxScannedRows = 20000, 255, 4000
	database := newDatabase(t)
	movedCount := 0
	for index := range keyCount {
		key := fmt.Sprint("key", index)
		if database.runLine("SET " + key + " 1"); slotmap.GetSlot([]byte(key)) <= lastMovedSlot {
			movedCount++
		}
	}
	table := slotmap.Table{{Last: lastMovedSlot, Version: 2}, {First: lastMovedSlot + 1, Last: slotmap.SlotCount - 1, Owner: 1, Version: 1}}
	parts, _, err := command.SplitRead(compileLine(t, "DBSIZE"), table)
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []int{movedCount, keyCount - movedCount} {
		state := &scanCountingState{State: database.state}
		reply, _ := command.Read(state, formats.MaxCluster, order.NewInstant(database.now), parts[index].Payload)
		if string(reply) != fmt.Sprintf(":%d\r\n", expected) || state.rowCount > maxScannedRows {
			t.Errorf("part %d gives %q after %d rows; expected %d after at most %d", index, reply, state.rowCount, expected, maxScannedRows)
		}
	}
}
