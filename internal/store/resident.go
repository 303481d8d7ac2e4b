package store

import (
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/rowtable"
)

// residentRows is the store's row table. Outside Apply, each row in it equals that in the current generation.
type residentRows struct {
	table *rowtable.Table
	// writeMutex is held to change the rows in Pebble or the table. It is locked before stateMutex.
	writeMutex sync.Mutex
	// changeCount rises, under writeMutex, after each change of the rows in Pebble.
	changeCount atomic.Uint64
	// clearCount rises, under writeMutex, when the table is cleared. That ends a warm-up.
	clearCount uint64
}

func (s *pebbleStore) IsResident() bool { return s.table.IsComplete() }

func (s *pebbleStore) GetResident(buffer, key []byte) (extended []byte, exists, isKnown bool) {
	return s.table.Get(buffer, key)
}

func (s *pebbleStore) PrefetchResident(keys [][]byte) { s.table.PrefetchKeys(keys) }

func (s *pebbleStore) updateTableLimit() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.table.SetLimit(s.options.Cache.getTableLimit())
}

// fillTable caches rows that were read from Pebble after changeCount was. It drops them if they may
// be stale, or if it would have to wait.
func (r *residentRows) fillTable(rows []Write, changeCount uint64) {
	if !r.writeMutex.TryLock() {
		return
	}
	defer r.writeMutex.Unlock()
	if r.changeCount.Load() == changeCount {
		r.table.Apply(rows)
	}
}

// clearTableLocked needs writeMutex.
func (r *residentRows) clearTableLocked() {
	r.table.Clear()
	r.clearCount++
	r.changeCount.Add(1)
}
