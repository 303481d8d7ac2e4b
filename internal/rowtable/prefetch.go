package rowtable

import (
	"slices"
	"sync/atomic"
	"unsafe"
)

const (
	// prefetchCount is the number of rows whose cache misses overlap.
	prefetchCount = 32
	cacheLineSize = 64
	// readLineCount is the number of cache lines that PrefetchKeys loads of each row.
	readLineCount = 3
)

// PrefetchKeys loads the rows of keys into the processor's cache. A Get is a chain of cache and TLB
// misses, and those of different keys overlap here.
func (t *Table) PrefetchKeys(keys [][]byte) {
	var tags [prefetchCount]tag
	for group := range slices.Chunk(keys, prefetchCount) {
		for offset, key := range group {
			tags[offset] = t.computeTag(key)
		}
		t.mutex.Lock()
		t.prefetchRows(tags[:len(group)], readLineCount)
		t.mutex.Unlock()
	}
}

// prefetchRows loads the slots of up to prefetchCount tags, and then lineCount cache lines of each row
// that they name.
func (t *Table) prefetchRows(tags []tag, lineCount int) {
	t.index.prefetchSlots(tags)
	var rows [prefetchCount]row
	rowCount := 0
	for _, tag := range tags {
		p := t.index.getPage(tag)
		for slotIndex := tag.getHomeIndex(); p.getSlot(slotIndex) != emptySlot; slotIndex = getNextIndex(slotIndex) {
			if s := p.getSlot(slotIndex); s.getTag() == tag {
				rows[rowCount] = t.getRow(s.getAddress())
				rowCount++
				break
			}
		}
	}
	for offset := 0; offset < lineCount*cacheLineSize; offset += cacheLineSize {
		for _, r := range rows[:rowCount] {
			if offset+rowAlignment <= len(r) {
				atomic.LoadUint32((*uint32)(unsafe.Pointer(&r[offset]))) // the compiler would drop a plain load
			}
		}
	}
}
