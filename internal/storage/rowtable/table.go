// Package rowtable is a memory-resident hash table of rows with a size limit.
//
// Rows are appended to segments outside the Go heap, and the index holds no pointer to them, so the
// garbage collector neither scans them nor reserves headroom for them. An evicted row leaves a
// fingerprint of its key, so a table that has seen every row of its store answers for absent keys as well.
package rowtable

import (
	"bytes"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/vurelia/onetrip/internal/platform/spinlock"
	"github.com/vurelia/onetrip/internal/storage/fingerprint"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// Write sets or deletes one row.
type Write struct {
	Key   string
	Value []byte
	// Hash is 0, or the rowkey.HashKey of Key.
	Hash      uint64
	IsDeleted bool
	// IsOverwrite may be set if the store has a row of Key. It saves reading that row.
	IsOverwrite bool
	// IsInsertion may be set if the store has no row of Key. It saves the search for its fingerprint, or for an earlier token.
	IsInsertion bool
	// ReplacedSize is set by Apply: to 0 if the store had no row of Key, and otherwise to its sortedrun.MeasureRow or to sortedrun.UnknownSize.
	ReplacedSize uint32
}

// Table has one writer at a time. Get, ResolveRows, IsComplete, GetLiveSize and the methods in comparison.go may
// run concurrently with it; every other method is the writer's.
//
// The writer appends rows, splits index pages and maps memory without the mutex, and locks it only to
// publish the result. Get therefore never waits for growth, compaction or eviction.
type Table struct {
	// The mutex is held to change what Get and ResolveRows read, and by them. No exported method returns with it.
	spinlock.WriterLock
	index    index
	segments []*segment // by segment number; nil if unused
	// memories has the Memory of each of segments, which saves a lookup the cache miss of the segment.
	memories [][]byte
	filter   *fingerprint.Filter
	// While hasAllKeys holds, each row of the store is in the table or has its own element of evicted.
	hasAllKeys atomic.Bool
	isComplete atomic.Bool
	evicted    fingerprint.Set

	limitBytes, fingerprintLimitBytes int64
	hasDroppedKeys                    bool
	liveSize                          atomic.Int64
	arena                             arena
	preallocated                      mappingPool
	searches                          [prefetchCount]search // a buffer of visitWrites
}

// maxOverwrittenValueSize bounds a value that is overwritten in place, under the mutex.
const maxOverwrittenValueSize = 512

// New returns an empty, incomplete Table. Its memory grows with its rows, to about limitBytes, of which
// fingerprints may take half.
func New(limitBytes int64) *Table {
	return &Table{index: newIndex(), limitBytes: min(limitBytes, maxLimitBytes), fingerprintLimitBytes: limitBytes / 2}
}

// Get appends the value of key to buffer. If isKnown is false, the table lacks the key and the store
// may have it. After MarkComplete, that holds for an absent key with a probability of 2^-40 for each evicted one.
func (t *Table) Get(buffer, key []byte) (extended []byte, exists, isKnown bool) {
	s := newSearch(key)
	t.Readers.Lock()
	defer t.Readers.Unlock()
	value, exists, isKnown := t.findValueLocked(&s)
	return append(buffer, value...), exists, isKnown
}

// findValueLocked returns a value that is valid while the caller holds the mutex.
func (t *Table) findValueLocked(s *search) (value []byte, exists, isKnown bool) {
	found, r := t.findRow(s)
	if r == nil {
		return nil, false, t.isKnownAbsentLocked(s)
	}
	if !found.wasUsed() {
		atomic.StoreUint64(&t.index.getSlots(s.tag)[s.slotIndex], uint64(found|usedBit))
	}
	return r.getValue(), true, true
}

// isKnownAbsentLocked reports whether the store lacks a key that has no row in the table.
func (t *Table) isKnownAbsentLocked(s *search) bool {
	isCovered := t.hasAllKeys.Load() || t.filter != nil && t.filter.ExcludesHash(s.getOwner())
	return isCovered && !t.hasFingerprint(s)
}

func (t *Table) hasFingerprint(s *search) bool {
	return t.evicted.GetCount() > 0 && t.evicted.ContainsHash(s.getOwner())
}

// IsComplete reports whether the table holds every row, as of the last change.
func (t *Table) IsComplete() bool { return t.isComplete.Load() }

// HasDroppedKeys reports whether the fingerprints outgrew their limit since New or Clear. The table is then only a cache.
func (t *Table) HasDroppedKeys() bool { return t.hasDroppedKeys }

// MarkComplete declares that every row was passed to Apply or LoadRows.
func (t *Table) MarkComplete() {
	t.preallocated.releaseMappings()
	t.hasAllKeys.Store(!t.hasDroppedKeys)
	t.SetFilter(nil)
	t.publishStatistics()
}

// SetFilter takes ownership of filter, which is nil or has every key of the store. MarkComplete frees it.
func (t *Table) SetFilter(filter *fingerprint.Filter) {
	previous := t.filter
	t.ExcludeReaders()
	t.filter = filter
	t.AdmitReaders()
	if previous != nil {
		previous.Clear()
	}
}

// addFingerprint precedes the removal of an evicted row.
func (t *Table) addFingerprint(s *search) {
	if t.evicted.GetSize() > t.fingerprintLimitBytes {
		t.dropKeys()
	}
	if !t.hasDroppedKeys {
		t.evicted.AddHash(s.getOwner(), &t.WriterLock)
	}
}

// removeFingerprint removes a fingerprint that matches key, which had no row in the table. It may be
// another key's, unless the store has this key and the table has seen all of them.
func (t *Table) removeFingerprint(s *search, write *Write, measureStored func(key string) uint32) {
	if !t.hasAllKeys.Load() {
		return
	}
	if !write.IsOverwrite {
		t.AdmitReaders()
		write.ReplacedSize = measureStored(write.Key)
	}
	if write.ReplacedSize > 0 {
		t.evicted.RemoveHash(s.getOwner(), &t.WriterLock)
	}
}

func (t *Table) dropKeys() {
	t.preallocated.releaseMappings() // No LoadRows follows.
	t.hasDroppedKeys = true
	t.hasAllKeys.Store(false)
	t.SetFilter(nil)
	t.evicted.ClearHashes(&t.WriterLock)
}

// GetSize returns the bytes of the segments, the index and the fingerprints.
func (t *Table) GetSize() int64 { return t.arena.mappedBytes + t.index.getSize() + t.evicted.GetSize() }

// GetLiveSize returns the bytes of the live rows, the index and the fingerprints, as of the last change.
func (t *Table) GetLiveSize() int64 { return t.liveSize.Load() }

func (t *Table) publishStatistics() {
	t.AdmitReaders()
	t.liveSize.Store(t.arena.liveBytes + t.index.getSize() + t.evicted.GetSize())
	t.isComplete.Store(t.hasAllKeys.Load() && t.evicted.GetCount() == 0)
}

// SetLimit changes the size limit, and evicts the rows above it. Fingerprints count toward limitBytes, but are
// dropped only above fingerprintLimitBytes.
func (t *Table) SetLimit(limitBytes, fingerprintLimitBytes int64) {
	t.limitBytes, t.fingerprintLimitBytes = min(limitBytes, maxLimitBytes), fingerprintLimitBytes
	if t.reclaimSegments(); t.evicted.GetSize() >= fingerprintLimitBytes {
		t.dropKeys()
	}
	t.publishStatistics()
}

// Apply applies writes, which have distinct keys, and retains none of their memory. A row that is larger than a
// segment is evicted at once. measureStored returns the ReplacedSize of a key. It is
// called only for a key that matches the fingerprint of an evicted one.
func (t *Table) Apply(writes []Write, measureStored func(key string) uint32) {
	t.visitWrites(writes, func(s *search, write *Write) { t.applyWrite(s, write, measureStored) })
}

// CacheRows adds current rows of the store, and may evict others.
func (t *Table) CacheRows(rows []Write) { t.Apply(rows, getUnknownSize) }

func getUnknownSize(string) uint32 { return sortedrun.UnknownSize }

// LoadRows adds current rows of the store before MarkComplete. Once the table is full, it adds only their fingerprints.
func (t *Table) LoadRows(rows []Write) {
	t.preallocateSegments()
	t.visitWrites(rows, func(s *search, write *Write) {
		if !t.arena.hasEvictedSegment {
			t.applyWrite(s, write, getUnknownSize)
		} else if _, r := t.findRow(s); r == nil {
			t.addFingerprint(s)
		}
	})
}

// visitWrites passes each write to visit with a search for it, after a prefetch of its row.
func (t *Table) visitWrites(writes []Write, visit func(s *search, write *Write)) {
	searches := &t.searches
	defer clear(searches[:min(len(writes), prefetchCount)])
	for group := range slices.Chunk(writes, prefetchCount) {
		for offset := range group {
			searches[offset].startSearch(group[offset].GetKey(), group[offset].GetHash())
			searches[offset].isInsertion = group[offset].IsInsertion
		}
		t.prefetchRows(searches[:len(group)], true)
		shiftCount := t.index.shiftCount
		for offset := range group {
			segmentCount, fingerprintBytes := t.arena.openedCount, t.evicted.GetSize()
			if t.index.getPage(searches[offset].tag).lastShift > shiftCount {
				searches[offset].restartProbe()
			}
			visit(&searches[offset], &group[offset])
			if t.arena.openedCount != segmentCount || t.evicted.GetSize() != fingerprintBytes {
				t.reclaimSegments()
			}
		}
		t.AdmitReaders()
	}
	t.publishStatistics()
}

// GetKey returns Key as a slice that must not be modified.
func (w *Write) GetKey() []byte { return unsafe.Slice(unsafe.StringData(w.Key), len(w.Key)) }

// GetHash returns the rowkey.HashKey of Key.
func (w *Write) GetHash() uint64 {
	if w.Hash != 0 {
		return w.Hash
	}
	return rowkey.HashKey(w.GetKey())
}

func (t *Table) applyWrite(s *search, write *Write, measureStored func(key string) uint32) {
	found, previous := t.findRow(s)
	if previous != nil {
		write.ReplacedSize = sortedrun.MeasureRow(len(write.Key), previous.getValueSize())
	} else if write.ReplacedSize = sortedrun.UnknownSize; write.IsInsertion || t.isKnownAbsentLocked(s) { // The writer needs no mutex to read.
		write.ReplacedSize = 0
	}
	isResident := !write.IsDeleted && t.setRow(s, found, previous, write)
	isEvicted := !write.IsDeleted && !isResident
	hadFingerprint := write.ReplacedSize == sortedrun.UnknownSize && t.hasFingerprint(s)
	if isEvicted {
		t.addFingerprint(s)
	}
	if hadFingerprint {
		t.removeFingerprint(s, write, measureStored)
	}
	if previous != nil && !isResident {
		t.removeRow(s.tag, int(s.slotIndex))
	}
}

// setRow stores write in the slot at which findRow has ended, and reports false if no segment can hold it.
func (t *Table) setRow(s *search, found slot, previous row, write *Write) bool {
	if previous != nil && len(write.Value) <= maxOverwrittenValueSize && computeRowSize(len(write.Key), len(write.Value)) <= previous.getSize() {
		t.overwriteRow(found.getAddress(), write.Value)
		return true
	}
	address, isAppended := t.appendRow(write.GetKey(), write.Value)
	if !isAppended {
		return false
	}
	t.ExcludeReaders()
	slots := t.index.getSlots(s.tag)
	replaced := slots.getSlot(int(s.slotIndex))
	slots.setSlot(int(s.slotIndex), newSlot(s.tag, address)|replaced&usedBit)
	if previous != nil {
		t.markDead(replaced.getAddress())
		return true
	}
	p := t.index.getPage(s.tag)
	if p.rowCount++; p.rowCount >= maxPageRows {
		t.index.splitPage(s.tag, &t.WriterLock)
	}
	return true
}

func (t *Table) removeRow(rowTag tag, slotIndex int) {
	p := t.index.getPage(rowTag)
	address := p.getSlot(slotIndex).getAddress()
	t.ExcludeReaders()
	p.removeSlot(slotIndex)
	t.index.recordShift(p)
	t.markDead(address)
}

// Clear makes the table empty and incomplete. It must be the last call, or the memory leaks.
// It is unmapped in the background, which takes time proportional to its size.
func (t *Table) Clear() {
	t.dropKeys()
	mappings, empty := t.index.slabs, newIndex()
	for _, s := range append(slices.Clip(t.segments), t.arena.spare) {
		if s != nil {
			mappings = append(mappings, s.Mapping)
		}
	}
	t.ExcludeReaders()
	t.index, t.segments, t.memories = empty, nil, nil
	t.arena, t.hasDroppedKeys = arena{}, false
	t.publishStatistics()
	go func() {
		for _, m := range mappings {
			m.Unmap()
		}
	}()
}

// findRow advances s to the slot of its key, or to the empty slot for it. It returns that slot, and the row or nil.
func (t *Table) findRow(s *search) (slot, row) {
	for ; ; s.slotIndex = int16(getNextIndex(int(s.slotIndex))) {
		found := t.index.probeTag(s)
		if found == emptySlot {
			return found, nil
		}
		if r := t.getRow(found.getAddress()); bytes.Equal(r.getKey(), s.key) {
			return found, r
		}
	}
}
