package statemachine

import (
	"maps"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// rowEntryBytes is about the memory of an entry of changedRows, without its key and value.
	rowEntryBytes = 64
	// maxTrackedValueBytes bounds the records whose new value is kept. Reading a longer one from both snapshots
	// costs a seek in each layer, and allows a delta.
	maxTrackedValueBytes = 320
)

// startTracking returns the queue of a snapshot with ViewOptions.TrackedSlots.
func (m *Machine) startTracking(slots slotmap.Table) *changeQueue {
	changes := &changeQueue{trackedSlots: slots, changedKeys: map[string]bool{}, changedRows: map[string][]byte{}}
	m.omitTrackedSlots(nil) // It forgets the queues that have ended.
	m.trackedChanges.Store(changes, nil)
	return changes
}

// endTracking makes previous note no change above the last checkpoint.
func (m *Machine) endTracking(previous *Snapshot) {
	m.SubmitRows()
	m.jobs <- func() {
		m.changeQueues = slices.DeleteFunc(m.changeQueues, func(q *changeQueue) bool { return q == previous.changes })
	}
}

// omitTrackedSlots returns slots without those that a snapshot still tracks. Any goroutine may call it.
func (m *Machine) omitTrackedSlots(slots slotmap.Table) slotmap.Table {
	for key := range m.trackedChanges.Range {
		q := key.(*changeQueue)
		q.mutex.Lock()
		isTracking := q.err == nil
		q.mutex.Unlock()
		if isTracking {
			slots = slots.SelectSlots(func(slot slotmap.Run) bool { return q.trackedSlots.FindRun(slot.First).Version == 0 })
		} else {
			m.trackedChanges.Delete(q)
		}
	}
	return slots
}

// ListChangedKeys returns, sorted, at least the storage keys of the tracked records that differ in the snapshot's successor, other than
// those of ListChangedRows. isComplete is false if the tracking has ended before that, as it does after 64 MiB of keys and rows.
func (s *Snapshot) ListChangedKeys() (storageKeys []string, isComplete bool) {
	q := s.changes
	q.mutex.Lock()
	storageKeys, isComplete = slices.Collect(maps.Keys(q.changedKeys)), q.err == nil
	q.mutex.Unlock() // The writer must not wait for the sort.
	slices.Sort(storageKeys)
	return storageKeys, isComplete
}

// ListChangedRows returns, sorted, the tracked tokens and short records that were written or deleted, as they are in the snapshot's
// successor. It is complete if ListChangedKeys is. It has the values of all tokens because a point scan of the token table reads every run.
// No token has two records.
func (s *Snapshot) ListChangedRows() (rows []rowformat.Row) {
	q := s.changes
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, storageKey := range slices.Sorted(maps.Keys(q.changedRows)) {
		rows = append(rows, rowformat.Row{StorageKey: []byte(storageKey), Value: q.changedRows[storageKey]})
	}
	return rowformat.OmitSupersededTokens(rows)
}

// addKeysLocked returns the bytes by which the keys and rows of b have grown the queue.
func (q *changeQueue) addKeysLocked(b changeBatch) (byteCount int) {
	for _, write := range b.writes {
		isRecord := rowformat.IsRecordOfSlots(write.Key, q.trackedSlots)
		switch {
		case !isRecord && !rowformat.IsTokenOfSlots(write.Key, q.trackedSlots), q.changedKeys[write.Key]:
		case isRecord && len(write.Value) > maxTrackedValueBytes:
			delete(q.changedRows, write.Key)
			q.changedKeys[strings.Clone(write.Key)], byteCount = true, byteCount+len(write.Key)
		default:
			var value []byte
			if !write.IsDeleted {
				value = slices.Clone(write.Value)
			}
			previous, isListed := q.changedRows[write.Key]
			if !isListed {
				byteCount += len(write.Key) + rowEntryBytes
			}
			q.changedRows[strings.Clone(write.Key)], byteCount = value, byteCount+len(value)-len(previous)
		}
	}
	return byteCount
}
