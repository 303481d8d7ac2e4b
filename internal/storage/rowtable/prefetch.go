package rowtable

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/storage/fingerprint"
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
		t.Readers.Lock()
		slotIndexes := t.prefetchRows(hashes[:len(group)], func(index int) []byte { return group[index].Key })
		for offset, r := range group {
			if value, exists, isKnown := t.findValueLocked(keyHash(r.Hash), r.Key, int(slotIndexes[offset])); isKnown && len(value) <= maxOverwrittenValueSize {
				buffer = append(buffer, value...)
				r.Value, r.Exists, r.IsResolved = slices.Clip(buffer[len(buffer)-len(value):]), exists, true
			}
		}
		t.Readers.Unlock()
	}
	return buffer
}

// MayHaveEvicted reports false only if Get knows every record that keys declare. It reads only fingerprints.
func (t *Table) MayHaveEvicted(keys []order.KeyHash) bool {
	isFound := !t.hasAllKeys.Load()
	for ; len(keys) > 0 && !isFound; keys = keys[min(len(keys), prefetchCount):] {
		t.Readers.Lock()
		isFound = t.evicted.ContainsAnyRecord(keys[:min(len(keys), prefetchCount)])
		t.Readers.Unlock()
	}
	return isFound
}

// prefetchRows loads the slots of up to prefetchCount hashes, and then each row that they name, or else the fingerprint of its key.
// It returns for each the first slot that is empty or has its tag.
func (t *Table) prefetchRows(hashes []keyHash, getKey func(index int) []byte) (slotIndexes [prefetchCount]uint16) {
	t.index.prefetchSlots(hashes)
	for index, hash := range hashes {
		tag := hash.getTag()
		p, slotIndex := t.index.getPage(tag), tag.getHomeIndex()
		s := p.getSlot(slotIndex)
		for ; s != emptySlot && s.getTag() != tag; s = p.getSlot(slotIndex) {
			slotIndex = getNextIndex(slotIndex)
		}
		if slotIndexes[index] = uint16(slotIndex); s != emptySlot {
			r := t.getRow(s.getAddress())
			cacheline.PrefetchSlice(r[:min(typicalRowSize, len(r))])
		} else if t.evicted.GetCount() > 0 {
			t.evicted.PrefetchSlot(fingerprint.HashOwner(getKey(index)))
		}
	}
	return slotIndexes
}
