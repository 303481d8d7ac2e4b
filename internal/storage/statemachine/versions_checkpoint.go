package statemachine

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/changehistory"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/storage/versiontable"
)

// moveChanges is that of journal.
func (s *versionState) moveChanges(through order.Position, b *batch) (keyCountDelta int64) {
	if b.versions == nil {
		b.versions = versiontable.NewBatch(s.lastChangeCount + s.lastChangeCount/8)
	}
	keyCountDelta = s.table.Checkpoint(through, b.versions)
	b.byteCount, b.largeValueBytes = b.versions.GetSize()
	s.lastChangeCount = b.versions.GetChangeCount()
	return keyCountDelta
}

// publishVersions is applyBatch for a version table. It sorts the batch only for a transfer or the sweep, and returns their spent writes.
func (m *Machine) publishVersions(b *batch, header []byte) []store.Write {
	m.waitForReaders()
	view := m.versions.store.Publish(b.versions, header)
	defer view.Close()
	if b.largeValueBytes > maxQueuedChangeBytes {
		m.failChangeQueues(errBatchTooLarge)
	}
	if len(m.changeQueues) == 0 && !m.sweep.needsWrites() {
		return b.spareWrites
	}
	writes := store.AppendWrites(b.spareWrites, view.NewCursor(versiontable.KeyRange{}))
	if len(m.changeQueues) > 0 {
		for index := range writes {
			if write := &writes[index]; len(write.Value) >= maxReusedBytes { // copyWrites takes those to be immutable.
				write.Value = bytes.Clone(write.Value)
			}
		}
		m.versions.store.MeasureReplacedRows(writes)
		m.publishBatch(changeBatch{header, writes})
	}
	m.sweep.observeWrites(writes)
	return writes
}

// needsWrites reports whether observeWrites could have an effect. A scan that starts later sees the published batch.
func (s *sweepState) needsWrites() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.emptyRanges) > 0 || len(s.passCursors) > 0
}

func copyChange(c *versiontable.Change) change {
	return change{data: slices.Concat(c.Key, c.Value.Head), largeValue: getLargeValue(c.Value.Shared), keyLength: int32(len(c.Key)), exists: c.Exists}
}

// copyChanges is that of journal.
func (s *versionState) copyChanges(through order.Position, b *batch) (keyCountDelta int64) {
	return s.table.VisitPending(through, versiontable.KeyRange{}, func(c *versiontable.Change) bool {
		b.addChange(new(copyChange(c)), 0)
		return true
	})
}

// copySlotChanges is that of journal.
func (s *versionState) copySlotChanges(through order.Position, slots slotmap.Table, maxCount int) (changes []change, isComplete bool) {
	if len(slots) == 0 {
		return nil, false
	}
	records := versiontable.KeyRange{
		From: rowformat.AppendSlotPrefix(nil, rowformat.RowRecord, slots[0].First),
		To:   rowformat.AppendSlotPrefix(nil, rowformat.RowRecord, slots[len(slots)-1].Last+1),
	}
	s.table.VisitPending(through, records, func(c *versiontable.Change) bool {
		changes = append(changes, copyChange(c))
		return len(changes) <= maxCount
	})
	return changes, len(changes) <= maxCount
}

// visitHistory visits the changes that a checkpoint at through will move, as recordHistory does.
func (s *versionState) visitHistory(through order.Position, visit func(*changehistory.Change)) {
	var recorded changehistory.Change
	s.table.VisitPending(through, versiontable.KeyRange{}, func(c *versiontable.Change) bool {
		if isInHistory(c.Key, c.Exists) {
			recorded.Position, recorded.StorageKey, recorded.Value, recorded.LargeValue, recorded.KeptTailLength = c.Position, c.Key, c.Value.Head, trimSharedValue(c), 0
			reduceToPatch(&recorded.RowChange, func() []byte {
				previous, _ := c.GetPrevious()
				return store.JoinValue(previous)
			})
			visit(&recorded)
		}
		return true
	})
}

// trimSharedValue is changeLog.trimLargeValue for a version table.
func trimSharedValue(c *versiontable.Change) *rowformat.LargeValue {
	if c.Value.Shared == nil {
		return nil
	}
	previous, _ := c.GetPrevious()
	if previous.Shared == nil {
		record, _ := decodeLongString(rowformat.Row{StorageKey: c.Key, Value: previous.Head})
		previous.Shared = record.Value
	}
	suffix, _ := bytes.CutPrefix(c.Value.Shared, previous.Shared)
	return &rowformat.LargeValue{StoredLength: len(c.Value.Shared) - len(suffix), Suffix: suffix}
}
