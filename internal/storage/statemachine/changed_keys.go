package statemachine

import (
	"maps"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// tokenEntryBytes is about the memory of an entry of changedTokens, without its key and value.
const tokenEntryBytes = 64

// startTracking returns the queue of a snapshot with ViewOptions.TrackedSlots.
func (m *Machine) startTracking(slots slotmap.Table) *changeQueue {
	changes := &changeQueue{trackedSlots: slots, changedKeys: map[string]bool{}, changedTokens: map[string][]byte{}}
	m.trackedChanges.Store(changes)
	return changes
}

// endTracking makes previous note no change above the last checkpoint.
func (m *Machine) endTracking(previous *Snapshot) {
	m.SubmitRows()
	m.jobs <- func() {
		m.changeQueues = slices.DeleteFunc(m.changeQueues, func(q *changeQueue) bool { return q == previous.changes })
	}
}

// omitTrackedSlots returns slots without those that the latest tracked snapshot still tracks. Any goroutine may call it.
func (m *Machine) omitTrackedSlots(slots slotmap.Table) slotmap.Table {
	q := m.trackedChanges.Load()
	if q == nil {
		return slots
	}
	q.mutex.Lock()
	isTracking := q.err == nil
	q.mutex.Unlock()
	if !isTracking {
		m.trackedChanges.CompareAndSwap(q, nil)
		return slots
	}
	return slots.SelectSlots(func(slot slotmap.Run) bool { return q.trackedSlots.FindRun(slot.First).Version == 0 })
}

// ListChangedKeys returns, sorted, at least the storage keys of the tracked records that differ in the snapshot's
// successor. isComplete is false if the tracking has ended before that, as it does after 64 MiB of keys and tokens.
func (s *Snapshot) ListChangedKeys() (storageKeys []string, isComplete bool) {
	q := s.changes
	q.mutex.Lock()
	storageKeys, isComplete = slices.Collect(maps.Keys(q.changedKeys)), q.err == nil
	q.mutex.Unlock() // The writer must not wait for the sort.
	slices.Sort(storageKeys)
	return storageKeys, isComplete
}

// ListChangedTokens returns, sorted, the tracked tokens that were written or deleted, as they are in the snapshot's successor.
// It is complete if ListChangedKeys is. It has their values because a point scan of the token table reads every run.
// No token has two records.
func (s *Snapshot) ListChangedTokens() (rows []rowformat.Row) {
	q := s.changes
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, storageKey := range slices.Sorted(maps.Keys(q.changedTokens)) {
		rows = append(rows, rowformat.Row{StorageKey: []byte(storageKey), Value: q.changedTokens[storageKey]})
	}
	return rowformat.OmitSupersededTokens(rows)
}

// addKeysLocked returns the bytes of the keys and tokens of b that it has added.
func (q *changeQueue) addKeysLocked(b changeBatch) (byteCount int) {
	for _, write := range b.writes {
		if rowformat.IsRecordOfSlots(write.Key, q.trackedSlots) && !q.changedKeys[write.Key] {
			q.changedKeys[strings.Clone(write.Key)], byteCount = true, byteCount+len(write.Key)
		} else if rowformat.IsTokenOfSlots(write.Key, q.trackedSlots) {
			var value []byte
			if !write.IsDeleted {
				value = slices.Clone(write.Value)
			}
			q.changedTokens[strings.Clone(write.Key)], byteCount = value, byteCount+len(write.Key)+len(value)+tokenEntryBytes
		}
	}
	return byteCount
}
