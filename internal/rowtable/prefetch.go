package rowtable

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cacheline"
)

const (
	// prefetchCount is the number of rows whose cache misses overlap.
	prefetchCount = 64
	// typicalRowSize is the bytes of a row that a Get is expected to read.
	typicalRowSize = 192
)

// PrefetchKeys starts to load the rows of keys into the processor's cache.
func (t *Table) PrefetchKeys(keys [][]byte) {
	var tags [prefetchCount]tag
	for group := range slices.Chunk(keys, prefetchCount) {
		for offset, key := range group {
			tags[offset] = t.computeTag(key)
		}
		t.mutex.Lock()
		t.prefetchRows(tags[:len(group)], typicalRowSize)
		t.mutex.Unlock()
	}
}

// prefetchRows loads the slots of up to prefetchCount tags, and then the first size bytes of each row that they name.
func (t *Table) prefetchRows(tags []tag, size int) {
	t.index.prefetchSlots(tags)
	var storage [prefetchCount]address
	addresses := storage[:0]
	for _, tag := range tags {
		p := t.index.getPage(tag)
		for slotIndex := tag.getHomeIndex(); p.getSlot(slotIndex) != emptySlot; slotIndex = getNextIndex(slotIndex) {
			if s := p.getSlot(slotIndex); s.getTag() == tag {
				addresses = append(addresses, s.getAddress())
				cacheline.Prefetch(t.segments[s.getAddress()/addressesPerSegment])
				break
			}
		}
	}
	for _, a := range addresses {
		r := t.getRow(a)
		cacheline.PrefetchSlice(r[:min(size, len(r))])
	}
}
