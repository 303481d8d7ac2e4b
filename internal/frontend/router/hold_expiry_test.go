package router

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/operation"
)

func TestTickRoutesNoTaskAgainWhileItsOwnerIsUnknown(t *testing.T) {
	const tickCount, tasksPerTick = 100, 10
	s := newSlotScript(t)
	table := s.table
	s.table = nil
	session, routedCount, maxKeyCount := operation.Session{Number: 1}, 0, 0
	for tick := range tickCount {
		for index := range tasksPerTick {
			s.submitLines(fmt.Sprintf("SET key%d.%d 1", tick, index))
		}
		previous := s.holds[session]
		s.now += tickInterval
		if s.expireHolds(); s.holds[session] != previous {
			routedCount += len(s.holds[session].tasks)
		}
		maxKeyCount = max(maxKeyCount, len(s.holds[session].keys))
	}
	heldCount := len(s.holds[session].tasks)
	if routedCount > tickCount*tasksPerTick || maxKeyCount > 5*heldCount {
		t.Errorf("%d tasks were routed again, and %d held ones had up to %d keys; expected at most %d, and 5 keys for each", routedCount, heldCount, maxKeyCount, tickCount*tasksPerTick)
	}
	s.mergeTable(table)
	if s.expireHolds(); len(s.submissions) != heldCount || len(s.completions)+heldCount != tickCount*tasksPerTick {
		t.Errorf("%d of %d held tasks have started, and %d were refused; expected each of %d to have either result", len(s.submissions), heldCount, len(s.completions), tickCount*tasksPerTick)
	}
}
