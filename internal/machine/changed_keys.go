package machine

import (
	"maps"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/slotmap"
)

// TakeTrackedSnapshot is like TakeSnapshot, but the snapshot notes which records of slots change after it.
func (m *Machine) TakeTrackedSnapshot(slots slotmap.Table, deliver func(*Snapshot)) {
	m.submitSnapshot(&Snapshot{header: m.checkpoint, changes: &changeQueue{trackedSlots: slots, changedKeys: map[string]bool{}}}, deliver)
}

// ListChangedKeys returns, sorted, at least the storage keys of the tracked records that differ in any later snapshot which
// was delivered before the call. isComplete is false if the tracking has ended, as it does after 64 MiB of keys.
func (s *Snapshot) ListChangedKeys() (storageKeys []string, isComplete bool) {
	q := s.changes
	q.mutex.Lock()
	storageKeys, isComplete = slices.Collect(maps.Keys(q.changedKeys)), q.err == nil
	q.mutex.Unlock() // The writer must not wait for the sort.
	slices.Sort(storageKeys)
	return storageKeys, isComplete
}

// addKeysLocked returns the bytes of the keys of b that it has added.
func (q *changeQueue) addKeysLocked(b changeBatch) (byteCount int) {
	for _, write := range b.writes {
		if command.IsRecordOfSlots(write.Key, q.trackedSlots) && !q.changedKeys[write.Key] {
			q.changedKeys[strings.Clone(write.Key)], byteCount = true, byteCount+len(write.Key)
		}
	}
	return byteCount
}
