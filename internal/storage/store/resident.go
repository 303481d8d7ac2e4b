package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/rowtable"
)

// maxQueuedFills bounds the fills that wait for writeMutex. Further ones are dropped.
const maxQueuedFills = 4

// maxFillBytes bounds the values that one GetMany caches.
const maxFillBytes = 8 << 20

// tableFill holds rows that were read from disk after the store had these counts.
type tableFill struct {
	clearCount uint64
	batchCount uint64
	rows       []Write
}

// residentRows is the store's row table. Outside Apply, each row in it equals that in the current generation.
type residentRows struct {
	table *rowtable.Table
	// writeMutex is held to change the rows in Pebble or the table. It is locked before stateMutex.
	writeMutex sync.Mutex
	// fills waits for the next holder of writeMutex.
	fills chan tableFill
	// diskReadCount counts the point reads that the table could not answer.
	diskReadCount atomic.Uint64
	// tokenIndexBytes takes up to three quarters of the table's share of the cache.
	tokenIndexBytes atomic.Int64
	// clearCount rises, under writeMutex, when the table is cleared. That ends a warm-up.
	clearCount atomic.Uint64
}

func (s *pebbleStore) IsResident() bool { return s.table.IsComplete() }

func (s *pebbleStore) GetResident(buffer, key []byte) (extended []byte, exists, isKnown bool) {
	if isIndexKey(s, key) {
		return buffer, false, false
	}
	return s.table.Get(buffer, key)
}

func isIndexKey[Key string | []byte](s *pebbleStore, key Key) bool {
	return len(key) > 0 && key[0] != 0 && (key[0] == s.options.IndexPrefix || key[0] == s.options.manifestPrefix)
}

func (s *pebbleStore) ResolveResident(buffer []byte, rows []*rowkey.Lookup) []byte {
	return s.table.ResolveRows(buffer, rows)
}

func (s *pebbleStore) SelectEvicted(keys [][]byte) [][]byte { return s.table.SelectEvicted(keys) }

func (s *pebbleStore) updateTableLimit() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	limit := s.options.Cache.getTableLimit()
	s.table.SetLimit(max(limit-s.tokenIndexBytes.Load(), limit/4), limit/2)
}

// updateTableLocked applies the writes outside the index to the table. It needs writeMutex.
func (s *pebbleStore) updateTableLocked(g *generation, writes []Write) {
	reader := rowReader{generation: g}
	defer reader.closeIterator()
	for start, end := 0, 0; start < len(writes); start = end + 1 {
		for end = start; end < len(writes) && !isIndexKey(s, writes[end].Key); {
			end++
		}
		if end > start {
			s.table.Apply(writes[start:end], reader.hasRow)
		}
	}
	s.options.Cache.recordLengths(writes) // after the reader, which needs the previous lengths
	if s.table.HasEvicted() {
		s.options.Cache.growBlockCache()
	}
}

// submitFill caches rows in the table now or before the next batch. It does not wait for writeMutex.
func (s *pebbleStore) submitFill(fill tableFill) {
	select {
	case s.fills <- fill:
	default:
	}
	if s.writeMutex.TryLock() {
		defer s.writeMutex.Unlock()
		s.applyFillsLocked()
	}
}

// applyFillsLocked caches the queued rows that no later batch wrote. It drops a fill if one of those batches
// is no longer a run. It needs writeMutex.
func (s *pebbleStore) applyFillsLocked() {
	var rowKey []byte
	for range len(s.fills) {
		fill := <-s.fills
		if fill.clearCount != s.clearCount.Load() {
			continue
		}
		g := s.acquireCurrent()
		runs, laterCount := g.getRuns(nil), int(g.batchCount.Load()-fill.batchCount)
		if g.releaseReference(); laterCount > len(runs) {
			continue
		}
		s.table.CacheRows(slices.DeleteFunc(fill.rows, func(row Write) bool {
			rowKey = appendRowKey(rowKey[:0], row.Key)
			_, _, isStale := findInRuns(runs[len(runs)-laterCount:], rowKey)
			return isStale
		}))
	}
}

// clearTableLocked needs writeMutex.
func (r *residentRows) clearTableLocked() {
	r.table.Clear()
	r.clearCount.Add(1)
}
