package rowtable

import (
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// Segments are compacted while the live bytes are less than this many times the dead ones. At the
// size limit, the table spends more copying, and the most to avoid its first eviction.
const (
	liveToDeadRatio               = 2
	liveToDeadRatioAtLimit        = 4
	liveToDeadRatioBeforeEviction = 16
)

// retention selects the live rows of a segment that are moved. The others are evicted.
type retention uint8

const (
	retainAll  retention = iota
	retainUsed           // and clear their usedBit: the second-chance algorithm
	retainNone
)

// reclaimSegments bounds the dead bytes by compaction, and the table's size by eviction.
func (t *Table) reclaimSegments() {
	// Get may set usedBit again at any time, so the segments opened from here on get no second chance.
	lastSequence := t.arena.openedCount
	t.AdmitReaders()
	for {
		// The index and the fingerprints never shrink, so the segments keep a quarter of a lowered limit.
		isAtLimit, ratio := t.GetSize() > t.limitBytes && t.arena.mappedBytes > t.limitBytes/4, int64(liveToDeadRatio)
		if isAtLimit && t.arena.hasEvictedSegment {
			ratio = liveToDeadRatioAtLimit
		} else if isAtLimit {
			ratio = liveToDeadRatioBeforeEviction
		}
		hasExcessDeadBytes := t.arena.deadBytes*ratio > t.arena.liveBytes
		if !isAtLimit && !hasExcessDeadBytes {
			return
		}
		switch oldest, sparsest := t.findCandidates(); {
		case hasExcessDeadBytes && sparsest != nil && sparsest.deadBytes > 0:
			t.drainSegment(sparsest, retainAll)
		case isAtLimit && oldest != nil:
			t.arena.hasEvictedSegment = true
			if oldest.sequence <= lastSequence {
				t.drainSegment(oldest, retainUsed)
			} else {
				t.drainSegment(oldest, retainNone)
			}
		default:
			return
		}
	}
}

// findCandidates returns the oldest segment and the one with the most dead bytes, apart from the
// active one. Both are nil if there is no other.
func (t *Table) findCandidates() (oldest, sparsest *segment) {
	for _, s := range t.segments {
		if s == nil || s == t.arena.active {
			continue
		}
		if oldest == nil || s.sequence < oldest.sequence {
			oldest = s
		}
		if sparsest == nil || s.deadBytes > sparsest.deadBytes {
			sparsest = s
		}
	}
	return oldest, sparsest
}

// drainSegment moves or evicts each live row of drained, and releases it.
func (t *Table) drainSegment(drained *segment, policy retention) {
	var burst cacheline.Burst
	var searches [prefetchCount]search
	var addresses [prefetchCount]address
	for offset := 0; offset < drained.writtenBytes; {
		rowCount := 0
		for offset < drained.writtenBytes && rowCount < prefetchCount {
			r := row(drained.Memory[offset:])
			if !r.isDead() {
				s := &searches[rowCount]
				s.startSearch(r.getKey(), rowkey.HashKey(r.getKey()))
				addresses[rowCount] = drained.getAddress(offset)
				if rowCount++; policy != retainAll {
					t.evicted.AddToBurst(&burst, s.getOwner())
				}
			}
			offset += r.getSize()
		}
		t.index.prefetchSlots(&burst, searches[:rowCount], true)
		for index := range rowCount {
			t.drainRow(&searches[index], addresses[index], policy)
		}
		t.AdmitReaders()
	}
	t.releaseSegment(drained)
}

func (t *Table) drainRow(s *search, source address, policy retention) {
	slots := t.index.getSlots(s.tag)
	slotIndex := slots.findAddress(s.tag, source)
	found := slots.getSlot(slotIndex)
	if r := t.getRow(source); policy == retainAll || policy == retainUsed && found.wasUsed() {
		if target, isStored := t.appendRow(r.getKey(), r.getValue()); isStored {
			moved := newSlot(s.tag, target)
			if policy == retainAll {
				moved |= found & usedBit
			}
			t.ExcludeReaders()
			slots.setSlot(slotIndex, moved)
			t.markDead(source)
			return
		}
	}
	t.addFingerprint(s)
	t.removeRow(s.tag, slotIndex)
}
