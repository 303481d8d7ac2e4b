// Package rowtable is a memory-resident hash table of rows with a size limit.
//
// Rows are appended to segments outside the Go heap, and the index holds no pointer to them, so the
// garbage collector neither scans them nor reserves headroom for them. A table that holds every row
// of its store is complete, and then answers for absent keys as well.
package rowtable

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Write sets or deletes one row.
type Write struct {
	Key       string
	Value     []byte
	IsDeleted bool
}

// Table has one writer at a time. Get, PrefetchKeys, IsComplete, HasEvicted and GetLiveSize may run
// concurrently with it; every other method is the writer's.
//
// The writer copies rows, splits index pages and maps memory without the mutex, and locks it only to
// publish the result. Get therefore never waits for growth, compaction or eviction.
type Table struct {
	seed maphash.Seed
	// mutex is held to change index, segments or isComplete, and by Get and PrefetchKeys.
	mutex      sync.Mutex
	index      index
	segments   []*segment // by segment number; nil if unused
	isComplete atomic.Bool

	limitBytes int64
	hasEvicted atomic.Bool
	liveSize   atomic.Int64
	arena      arena
}

// New returns an empty, incomplete Table. Its memory grows with its rows, to about limitBytes.
func New(limitBytes int64) *Table {
	return &Table{seed: maphash.MakeSeed(), index: newIndex(), limitBytes: min(limitBytes, maxLimitBytes)}
}

// Get appends the value of key to buffer. If isKnown is false, the table lacks the key and is
// incomplete.
func (t *Table) Get(buffer, key []byte) (extended []byte, exists, isKnown bool) {
	tag := t.computeTag(key)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.index.getPage(tag)
	slotIndex, r := t.findRow(p, tag, key)
	if r == nil {
		return buffer, false, t.isComplete.Load()
	}
	if s := p.getSlot(slotIndex); !s.wasUsed() {
		p.setSlot(slotIndex, s|usedBit)
	}
	return append(buffer, r.getValue()...), true, true
}

// IsComplete reports whether the table holds every row.
func (t *Table) IsComplete() bool { return t.isComplete.Load() }

// HasEvicted reports whether a row was evicted since New or Clear.
func (t *Table) HasEvicted() bool { return t.hasEvicted.Load() }

// MarkComplete declares that every row was passed to Apply. It has no effect after an eviction.
func (t *Table) MarkComplete() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isComplete.Store(!t.HasEvicted())
}

func (t *Table) markEvicted() {
	if !t.HasEvicted() {
		t.hasEvicted.Store(true)
		t.MarkComplete()
	}
}

// GetSize returns the bytes of the segments and the index.
func (t *Table) GetSize() int64 { return t.arena.mappedBytes + t.index.getSize() }

// GetLiveSize returns the bytes of the live rows and the index, as of the last change.
func (t *Table) GetLiveSize() int64 { return t.liveSize.Load() }

func (t *Table) publishLiveSize() { t.liveSize.Store(t.arena.liveBytes + t.index.getSize()) }

// SetLimit changes the size limit, and evicts the rows above it. A limit that the table cannot meet
// counts as an eviction.
func (t *Table) SetLimit(limitBytes int64) {
	t.limitBytes = min(limitBytes, maxLimitBytes)
	if t.reclaimSegments(); t.GetSize() > t.limitBytes {
		t.markEvicted()
	}
	t.publishLiveSize()
}

// Apply applies writes in order, and retains none of their memory. A row that is larger than a
// segment is evicted at once.
func (t *Table) Apply(writes []Write) {
	defer t.publishLiveSize()
	var tags [prefetchCount]tag
	for group := range slices.Chunk(writes, prefetchCount) {
		for offset := range group {
			tags[offset] = t.computeTag(group[offset].getKey())
		}
		t.prefetchRows(tags[:len(group)], rowHeaderSize+len(group[0].Key))
		for offset := range group {
			if write := &group[offset]; write.IsDeleted {
				t.deleteRow(tags[offset], write.getKey())
			} else {
				t.setRow(tags[offset], write.getKey(), write.Value)
			}
		}
	}
}

// getKey returns a slice that must not be modified.
func (w *Write) getKey() []byte { return unsafe.Slice(unsafe.StringData(w.Key), len(w.Key)) }

func (t *Table) setRow(tag tag, key, value []byte) {
	segmentCount := t.arena.openedCount
	address, isStored := t.appendRow(key, value)
	if !isStored {
		t.markEvicted()
		t.deleteRow(tag, key)
		return
	}
	p := t.index.getPage(tag)
	slotIndex, previous := t.findRow(p, tag, key)
	t.mutex.Lock()
	replaced := p.getSlot(slotIndex)
	p.setSlot(slotIndex, newSlot(tag, address)|replaced&usedBit)
	t.mutex.Unlock()
	if previous != nil {
		t.markDead(replaced.getAddress())
	} else if p.rowCount++; p.rowCount >= maxPageRows {
		t.index.splitPage(tag, &t.mutex)
	}
	if t.arena.openedCount != segmentCount {
		t.reclaimSegments()
	}
}

func (t *Table) deleteRow(tag tag, key []byte) {
	p := t.index.getPage(tag)
	if slotIndex, r := t.findRow(p, tag, key); r != nil {
		t.removeRow(p, slotIndex)
	}
}

func (t *Table) removeRow(p *page, slotIndex int) {
	address := p.getSlot(slotIndex).getAddress()
	t.mutex.Lock()
	p.removeSlot(slotIndex)
	t.mutex.Unlock()
	t.markDead(address)
}

// Clear makes the table empty and incomplete. It must be the last call, or the memory leaks.
// It is unmapped in the background, which takes time proportional to its size.
func (t *Table) Clear() {
	mappings, empty := t.index.slabs, newIndex()
	for _, s := range append(slices.Clip(t.segments), t.arena.spare) {
		if s != nil {
			mappings = append(mappings, s.mapping)
		}
	}
	t.mutex.Lock()
	t.index, t.segments = empty, nil
	t.isComplete.Store(false)
	t.mutex.Unlock()
	t.arena = arena{}
	t.hasEvicted.Store(false)
	t.publishLiveSize()
	go func() {
		for _, m := range mappings {
			m.unmapMemory()
		}
	}()
}

func (t *Table) computeTag(key []byte) tag { return tag(maphash.Bytes(t.seed, key) >> (64 - tagBits)) }

// findRow returns the slot and the row of key, or the empty slot for it and nil.
func (t *Table) findRow(p *page, tag tag, key []byte) (slotIndex int, found row) {
	for slotIndex = tag.getHomeIndex(); ; slotIndex = getNextIndex(slotIndex) {
		s := p.getSlot(slotIndex)
		if s == emptySlot {
			return slotIndex, nil
		}
		if s.getTag() == tag {
			if r := t.getRow(s.getAddress()); bytes.Equal(r.getKey(), key) {
				return slotIndex, r
			}
		}
	}
}
