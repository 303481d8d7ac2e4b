package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/rowtable"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// maxQueuedFills bounds the fills that wait for writeMutex. Further ones are dropped.
const maxQueuedFills = 4

// maxFillBytes bounds the values that one GetMany caches.
const maxFillBytes = 8 << 20

// minFileIndexBytes is the memory of fences and filters below which no filter is freed, however small the cache is.
const minFileIndexBytes = 16 << 10

// tableFill holds rows that were read from disk after the store had these counts.
type tableFill struct {
	clearCount uint64
	batchCount uint64
	rows       []Write
}

// residentRows is the store's row table. Outside Apply, each row in it equals that in the current generation.
type residentRows struct {
	table *rowtable.Table
	// writeMutex is held to change the rows in the layers or the table. It is locked before stateMutex.
	writeMutex sync.Mutex
	// fills waits for the next holder of writeMutex.
	fills chan tableFill
	// diskReadCount counts the point reads that the table could not answer.
	diskReadCount atomic.Uint64
	// The indexes take up to three quarters of the table's share of the cache.
	tokenIndexBytes, fileIndexBytes atomic.Int64
	// batchCount rises, under writeMutex, once the layers have a further batch.
	batchCount atomic.Uint64
	// clearCount rises, under writeMutex, when the table is cleared. That ends a warm-up.
	clearCount atomic.Uint64
}

func (s *fileStore) IsResident() bool { return s.table.IsComplete() }

func (s *fileStore) GetResident(buffer, key []byte) (extended []byte, exists, isKnown bool) {
	if isIndexKey(s, key) {
		return buffer, false, false
	}
	return s.table.Get(buffer, key)
}

func isIndexKey[Key string | []byte](s *fileStore, key Key) bool {
	return len(key) > 0 && key[0] != 0 && (key[0] == s.options.IndexPrefix || key[0] == s.options.manifestPrefix)
}

func (s *fileStore) ResolveResident(buffer []byte, rows []*rowkey.Lookup) []byte {
	return s.table.ResolveRows(buffer, rows)
}

func (s *fileStore) MayHaveEvicted(keys []order.KeyHash) bool { return s.table.MayHaveEvicted(keys) }

func (s *fileStore) PrefetchFingerprints(keys []order.KeyHash) { s.table.PrefetchFingerprints(keys) }

func (s *fileStore) updateTableLimit() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	limit := s.options.Cache.getTableLimit()
	s.table.SetLimit(max(limit-s.countIndexBytes(), limit/4), max(limit-s.fileIndexBytes.Load(), limit/4)/2)
}

// chargeFileIndexes follows a change of the layers in files.
func (s *fileStore) chargeFileIndexes(g *generation) {
	layers := g.getView().getFileLayers()
	sortedrun.LimitFilters(layers, max(s.options.Cache.getTableLimit()/2, minFileIndexBytes))
	if size := sortedrun.MeasureLayers(layers...).IndexBytes; s.fileIndexBytes.Swap(size) != size {
		s.updateTableLimit()
	}
}

func (r *residentRows) countIndexBytes() int64 {
	return r.tokenIndexBytes.Load() + r.fileIndexBytes.Load()
}

// updateTableLocked applies the writes outside the index to the table, and sets the ReplacedSize of all. It needs writeMutex.
func (s *fileStore) updateTableLocked(writes []Write) {
	reader := s.acquireSnapshot().newRowReader()
	defer reader.Close()
	for start, end := 0, 0; start < len(writes); start = end + 1 {
		for end = start; end < len(writes) && !isIndexKey(s, writes[end].Key); {
			end++
		}
		if end > start {
			s.table.Apply(writes[start:end], reader.measureRow)
			s.resolveUnknownSizes(writes[start:end], &reader)
		}
		if end < len(writes) {
			writes[end].ReplacedSize = codec.SelectFlag(!writes[end].IsInsertion, sortedrun.UnknownSize)
		}
	}
	s.options.Cache.recordLengths(writes)
}

// resolveUnknownSizes sets the ReplacedSize of the long rows and the deleted ones that the table has not measured.
// Otherwise no merge would become due for their disk space.
func (s *fileStore) resolveUnknownSizes(writes []Write, reader *rowReader) {
	for index := range writes {
		write := &writes[index]
		if write.ReplacedSize != sortedrun.UnknownSize {
			continue
		}
		if length := s.options.Cache.lengths.GetRowLength(write.GetKey()); length > 0 {
			write.ReplacedSize = uint32(length)
		} else if write.IsDeleted {
			write.ReplacedSize = reader.measureRow(write.Key)
		}
	}
}

// submitFill caches rows in the table now or before the next batch. It does not wait for writeMutex.
func (s *fileStore) submitFill(fill tableFill) {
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
// is no longer in memory. It needs writeMutex.
func (s *fileStore) applyFillsLocked() {
	for range len(s.fills) {
		if fill := <-s.fills; fill.clearCount == s.clearCount.Load() {
			s.applyFillLocked(fill)
		}
	}
}

func (s *fileStore) applyFillLocked(fill tableFill) {
	snapshot := s.acquireSnapshot()
	defer snapshot.Close()
	layers, laterCount := snapshot.getMemoryLayers(), int(s.batchCount.Load()-fill.batchCount)
	if laterCount > len(layers) {
		return
	}
	reader := sortedrun.Reader{Layers: layers[len(layers)-laterCount:]}
	defer reader.Close()
	s.table.CacheRows(slices.DeleteFunc(fill.rows, func(row Write) bool {
		_, isStale, _ := reader.FindRow(row.GetKey()) // reads no file
		return isStale
	}))
}

func (r *residentRows) clearTable() {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.clearTableLocked()
}

// clearTableLocked needs writeMutex.
func (r *residentRows) clearTableLocked() {
	r.table.Clear()
	r.clearCount.Add(1)
}
