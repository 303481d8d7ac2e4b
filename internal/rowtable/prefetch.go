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
	var hashes [prefetchCount]keyHash
	for group := range slices.Chunk(keys, prefetchCount) {
		for offset, key := range group {
			hashes[offset] = t.hashKey(key)
		}
		t.mutex.Lock()
		t.prefetchRows(hashes[:len(group)], typicalRowSize)
		t.mutex.Unlock()
	}
}

// prefetchRows loads the slots of up to prefetchCount hashes, and then the first size bytes of each row that they name.
func (t *Table) prefetchRows(hashes []keyHash, size int) {
	t.index.prefetchSlots(hashes)
	t.evicted.prefetchSlots(hashes)
	var storage [prefetchCount]address
	addresses := storage[:0]
	for _, hash := range hashes {
		tag := hash.getTag()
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
