package rowtable

import (
	"slices"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

const (
	// prefetchCount is the number of rows whose cache misses overlap.
	prefetchCount = 64
	// typicalRowSize is the bytes of a row that a Get is expected to read.
	typicalRowSize = 128
)

// ResolveRows is Get for many rows, whose cache misses overlap. It skips unknown rows and long values, and appends the other values to buffer.
func (t *Table) ResolveRows(buffer []byte, rows []*rowkey.Lookup) (extended []byte) {
	var hashes [prefetchCount]keyHash
	for group := range slices.Chunk(rows, prefetchCount) {
		for offset, r := range group {
			hashes[offset] = keyHash(r.Hash)
		}
		t.mutex.Lock()
		t.prefetchRows(hashes[:len(group)], typicalRowSize)
		for _, r := range group {
			if value, exists, isKnown := t.findValueLocked(keyHash(r.Hash), r.Key); isKnown && len(value) <= maxOverwrittenValueSize {
				buffer = append(buffer, value...)
				r.Value, r.Exists, r.IsResolved = slices.Clip(buffer[len(buffer)-len(value):]), exists, true
			}
		}
		t.mutex.Unlock()
	}
	return buffer
}

// SelectEvicted returns those of keys that Get may not know, in place. It reads only fingerprints.
func (t *Table) SelectEvicted(keys [][]byte) [][]byte {
	if !t.hasAllKeys.Load() {
		return keys
	}
	var hashes [prefetchCount]keyHash
	selected := keys[:0]
	for group := range slices.Chunk(keys, prefetchCount) {
		for offset, key := range group {
			hashes[offset] = t.hashKey(key)
		}
		t.mutex.Lock()
		t.evicted.prefetchSlots(hashes[:len(group)])
		for offset, key := range group {
			if t.evicted.containsHash(hashes[offset]) {
				selected = append(selected, key)
			}
		}
		t.mutex.Unlock()
	}
	return selected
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
