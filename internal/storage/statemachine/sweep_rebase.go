package statemachine

import (
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// After an accepted step ahead, the expiry index lists an absolute deadline too late by the step, until its record is
// loaded (rule S9). So the pass over the records also proposes a rebase of each such record.

// rebaseTarget is the offset to which that pass converts deadlines. The zero value converts none.
type rebaseTarget struct {
	isEnabled  bool
	unixOffset order.Milliseconds
}

func (t rebaseTarget) needsRebase(row rowformat.Row) bool {
	return t.isEnabled && row.HasUnixOffsetBelow(t.unixOffset)
}

// UpdateRebaseTarget makes CollectExpired convert the absolute deadlines of slots by now.UnixOffset, except during a pending
// step. A new offset or slot restarts the pass over the records. The restrictions of CollectExpired apply.
func (m *Machine) UpdateRebaseTarget(now order.Interval, slots slotmap.Table) {
	s, target := &m.sweep, rebaseTarget{!now.HasPendingStep, order.ConvertDuration(now.UnixOffset)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target.isEnabled && (target != s.rebaseTarget || !s.slots.Includes(slots)) {
		delete(s.passCursors, rowformat.RowRecord)
	}
	s.rebaseTarget = target
}
