package statemachine

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/changehistory"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

type historyRecorder struct {
	changehistory.History
	// lateExecutions start with the first suspended proposal that was executed since the last checkpoint.
	lateExecutions []lateExecution
}

// lateExecution is the position of a proposal whose journal entries, from firstEntry on, are just above the last checkpoint.
type lateExecution struct {
	firstEntry int
	position   order.Position
}

// GetChangeHistory returns the history of the machine's checkpoints. Any goroutine may call it.
func (m *Machine) GetChangeHistory() *changehistory.History { return &m.history.History }

func (m *Machine) addLateExecution(position order.Position) {
	m.history.lateExecutions = append(m.history.lateExecutions, lateExecution{len(m.overlay.journal.entries), position})
}

// recordHistory precedes the move of the journal's changes to a checkpoint at position.
func (m *Machine) recordHistory(position order.Position) {
	lateExecutions := m.history.lateExecutions
	if m.history.lateExecutions = nil; !m.history.IsLeased() {
		return
	}
	m.history.AddCheckpoint(m.checkpoint.Position, position, m.feed.CompletePosition, func(visit func(*changehistory.Change)) {
		j, firstPosition := &m.overlay.journal, m.checkpoint.Position.GetNext()
		latePosition := firstPosition
		var recorded changehistory.Change
		for index, entry := range j.entries {
			for ; len(lateExecutions) > 0 && lateExecutions[0].firstEntry <= index; lateExecutions = lateExecutions[1:] {
				latePosition = lateExecutions[0].position
			}
			if position.IsBefore(entry.position) {
				continue
			}
			c := j.log.getChange(entry.number)
			if c.data[0] == rowformat.IndexPrefix || c.data[0] == rowformat.RowExchange && !c.exists {
				continue
			}
			if recorded.Position = entry.position; entry.position == firstPosition {
				recorded.Position = latePosition
			}
			recorded.StorageKey, recorded.Value, recorded.LargeValue = c.getKey(), c.getVersion().value, j.log.trimLargeValue(entry.number)
			recorded.KeptTailLength = 0
			m.reduceToPatch(&recorded.RowChange, entry.number)
			visit(&recorded)
		}
	})
}

// trimLargeValue returns the large value of a change without the bytes that the previous version of its row has,
// so that repeated appends are recorded in linear space.
func (l *changeLog) trimLargeValue(number changeNumber) *rowformat.LargeValue {
	c := l.getChange(number)
	if c.largeValue == nil || c.previousDistance == 0 || !l.isRetained(number-c.previousDistance) {
		return c.largeValue
	}
	previous := l.getChange(number - c.previousDistance).largeValue
	if previous == nil || previous.StoredLength != c.largeValue.StoredLength || !bytes.HasPrefix(c.largeValue.Suffix, previous.Suffix) {
		return c.largeValue
	}
	return &rowformat.LargeValue{StoredLength: previous.GetLength(), Suffix: c.largeValue.Suffix[len(previous.Suffix):]}
}
