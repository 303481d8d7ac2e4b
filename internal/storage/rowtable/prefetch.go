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
	prefetchCount = 128
	// typicalRowSize is the bytes of a row that a Get is expected to read.
	typicalRowSize = 129
)

// search has what the steps of one lookup share.
type search struct {
	key []byte
	// owner is zero until getOwner has run.
	owner fingerprint.Hash
	tag   tag
	// slotIndex is at or before the first slot that is empty or has tag, as long as the index does not change.
	slotIndex int16
	// isInsertion is that of a Write.
	isInsertion bool
}

func newSearch(key []byte) search {
	var s search
	s.startSearch(key, rowkey.HashKey(key))
	return s
}

// startSearch takes the rowkey.HashKey of key.
func (s *search) startSearch(key []byte, hash uint64) {
	s.key, s.owner, s.tag = key, 0, getTag(hash)
	s.restartProbe()
}

func (s *search) restartProbe() { s.slotIndex = int16(s.tag.getHomeIndex()) }

func (s *search) getOwner() fingerprint.Hash {
	if s.owner == 0 {
		s.owner = fingerprint.HashOwner(s.key)
	}
	return s.owner
}

// ResolveRows is Get for many rows, whose cache misses overlap. It skips unknown rows and long values, and appends the other values to buffer.
func (t *Table) ResolveRows(buffer []byte, rows []*rowkey.Lookup) (extended []byte) {
	var searches [prefetchCount]search
	for group := range slices.Chunk(rows, prefetchCount) {
		for offset, r := range group {
			searches[offset].startSearch(r.Key, r.Hash)
		}
		t.Readers.Lock()
		t.prefetchRows(searches[:len(group)], false)
		for offset, r := range group {
			if value, exists, isKnown := t.findValueLocked(&searches[offset]); isKnown && len(value) <= maxOverwrittenValueSize {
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

// PrefetchFingerprints prepares for calls of MayHaveEvicted with keys.
func (t *Table) PrefetchFingerprints(keys []order.KeyHash) {
	for group := range slices.Chunk(keys, prefetchCount) {
		t.Readers.Lock()
		t.evicted.PrefetchRecords(group)
		t.Readers.Unlock()
	}
}

// prefetchRows loads the slots of searches, and then each row that they name, or else the fingerprint of its key.
// It advances each search to the first slot that is empty or has its tag.
func (t *Table) prefetchRows(searches []search, isWriter bool) {
	var burst cacheline.Burst
	t.index.prefetchSlots(&burst, searches, isWriter)
	for index := range searches {
		s := &searches[index]
		if found := t.index.probeTag(s); found != emptySlot {
			burst.AddRange(cacheline.GetSliceAddress(t.getRow(found.getAddress())), typicalRowSize)
		} else if !s.isInsertion && t.evicted.GetCount() > 0 {
			t.evicted.AddToBurst(&burst, s.getOwner())
		}
	}
	burst.PrefetchLines()
}
