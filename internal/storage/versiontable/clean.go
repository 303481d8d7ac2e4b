package versiontable

import (
	"slices"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/storage/fingerprint"
)

const (
	// Flushed segments are compacted while their live bytes are less than this many times their dead ones. At the size
	// limit the table copies more to avoid its first eviction.
	liveToDeadRatio, liveToDeadRatioBeforeEviction = 4, 16
	// maxDrainedBytes ends a group of versions that the cleaner handles under the mutex.
	maxDrainedBytes = 16 << 10
	// drainPrefetchDistance is how many bytes ahead the cleaner prefetches its segment.
	drainPrefetchDistance = 2 << 10
)

// retention selects the live rows of a segment that are moved. The others are evicted.
type retention uint8

const (
	retainAll  retention = iota
	retainUsed           // and clear their usedBit: the second-chance algorithm
	retainNone
)

// retiredSegments are drained, but not yet free. The lists need the table's mutex.
type retiredSegments struct {
	// drained may still be pinned, or have the previous version of one above the published position.
	drained []*segment
	// awaiting are in their grace period. Only a reader of the previous phase of the gate can refer to them.
	awaiting []*segment
	// hasSegments is set if reclaimSegments may make progress before the next checkpoint.
	hasSegments atomic.Bool
}

// SetLimit bounds the flushed segments, the index and the fingerprints together, from the next Clean on. Unflushed versions do
// not count. The fingerprints are dropped at fingerprintLimitBytes.
func (t *Table) SetLimit(limitBytes, fingerprintLimitBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.limitBytes, t.keys.limitBytes = min(limitBytes, maxLimitBytes), fingerprintLimitBytes
	segmentSize := min(max(limitBytes/segmentsPerLimit, minSegmentSize), maxSegmentSize)
	if t.arena.segmentSize = int(segmentSize) &^ (minSegmentSize - 1); t.keys.evicted.GetSize() >= fingerprintLimitBytes {
		t.keys.dropKeysLocked()
	}
}

// Clean bounds the dead bytes of the flushed segments by compaction, and the table's size by eviction. It should follow each
// flush and each change of the limit or of the cached rows. The writer continues meanwhile.
func (t *Table) Clean() {
	t.cleanMutex.Lock()
	defer t.cleanMutex.Unlock()
	t.mutex.Lock()
	// Reads may set usedBit again at any time, so the segments opened from here on get no second chance.
	lastSequence := t.arena.openedCount
	t.mutex.Unlock()
	for !t.readers.isClosed.Load() {
		t.reserveSegments()
		victim, policy := t.selectVictim()
		if victim == nil {
			return
		}
		if policy == retainUsed && victim.sequence > lastSequence {
			policy = retainNone
		}
		t.drainSegment(victim, policy)
	}
}

// selectVictim returns the flushed segment to drain next, or nil.
func (t *Table) selectVictim() (*segment, retention) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var oldest, sparsest *segment
	var sizeBytes, liveBytes, deadBytes int64
	flushed := t.published.Load().flushed
	for _, s := range t.arena.segments {
		if s == nil || s.state != segmentSealed || s.hasChangeAbove(flushed) {
			continue
		}
		if s.liveBytes == 0 || len(s.sharedVersions) > 0 {
			return s, retainAll
		}
		sizeBytes, liveBytes, deadBytes = sizeBytes+int64(len(s.Memory)), liveBytes+int64(s.liveBytes), deadBytes+int64(s.usedBytes-s.liveBytes)
		if oldest == nil || s.sequence < oldest.sequence {
			oldest = s
		}
		if sparsest == nil || s.liveBytes*sparsest.usedBytes < sparsest.liveBytes*s.usedBytes {
			sparsest = s
		}
	}
	// The index and the fingerprints never shrink, so the segments keep a quarter of a lowered limit.
	isAtLimit, ratio := sizeBytes+t.countIndexBytesLocked() > t.limitBytes && sizeBytes > t.limitBytes/4, int64(liveToDeadRatio)
	if isAtLimit && t.IsComplete() {
		ratio = liveToDeadRatioBeforeEviction
	}
	switch {
	case deadBytes*ratio > liveBytes:
		return sparsest, retainAll
	case isAtLimit:
		return oldest, retainUsed
	}
	return nil, retainAll
}

// drainSegment moves, evicts or drops each version of victim that a slot names.
func (t *Table) drainSegment(victim *segment, policy retention) {
	var tags [prefetchCount]tag
	var addresses [prefetchCount]address
	for offset := 0; offset < victim.usedBytes && victim.hasSlots; {
		count := 0
		for byteCount := 0; offset < victim.usedBytes && count < prefetchCount && byteCount < maxDrainedBytes; {
			addresses[count] = victim.getAddress(offset)
			v := t.arena.getVersion(addresses[count])
			size := v.getSize()
			if ahead := victim.Memory[min(offset+drainPrefetchDistance, victim.usedBytes):victim.usedBytes]; len(ahead) > size {
				cacheline.PrefetchSlice(ahead[:size])
			}
			if offset += size; !v.isReplaced() {
				tags[count] = getTag(t.hashKey(v.getKey()))
				t.getIndex(v.getKey()).prefetchBucket(tags[count])
				count, byteCount = count+1, byteCount+size
			}
		}
		for index := range count {
			t.getIndex(t.arena.getVersion(addresses[index]).getKey()).prefetchOverflow(tags[index])
		}
		t.mutex.Lock()
		for index := 0; index < count && policy != retainAll; index++ {
			t.keys.evicted.PrefetchSlot(fingerprint.HashOwner(t.arena.getVersion(addresses[index]).getKey()))
		}
		for index := range count {
			t.drainVersionLocked(tags[index], addresses[index], policy)
		}
		t.mutex.Unlock()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if victim.liveBytes != 0 {
		failInvariant("segment %d has %d live bytes after it was drained", victim.number, victim.liveBytes)
	}
	victim.state, t.retired.drained = segmentDrained, append(t.retired.drained, victim)
	t.retired.hasSegments.Store(true)
}

// drainVersionLocked releases the mutex to join a shared value.
func (t *Table) drainVersionLocked(tag tag, source address, policy retention) {
	v := t.arena.getVersion(source)
	index := t.getIndex(v.getKey())
	location, probeCount := index.findAddress(tag, source)
	if location.bucket == nil {
		return
	}
	value := v.getValue()
	if v.isShared() {
		t.mutex.Unlock()
		value = t.arena.joinValue(v, Present)
		t.mutex.Lock()
		if location, probeCount = index.findAddress(tag, source); location.bucket == nil {
			return
		}
	}
	s, liveBytes := slot(location.getSlot().Load()), t.countLiveBytes(v)
	t.arena.addLiveBytes(source, -liveBytes)
	switch {
	case liveBytes == 0:
		index.removeSlot(tag, location, probeCount)
	case policy == retainAll:
		location.getSlot().Store(uint64(s.replaceAddress(t.appendCopyLocked(v.getKey(), value, true))))
	case policy == retainUsed && s&usedBit != 0:
		location.getSlot().Store(uint64(newSlot(tag, t.appendCopyLocked(v.getKey(), value, true))))
	default:
		t.addEvictedLocked(tag, v.getKey())
		index.removeSlot(tag, location, probeCount)
	}
}

// ReleaseValues invalidates the results of Get and GetAt. Only the writer may call it.
func (t *Table) ReleaseValues() {
	if t.retired.hasSegments.Load() {
		t.reclaimSegments()
	}
}

// reclaimSegments frees the drained segments whose grace period has ended, and starts one for those that are no longer referenced.
func (t *Table) reclaimSegments() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.arena.sealSharedTailLocked(t.published.Load().flushed)
	r := &t.retired
	if t.freeAwaitingLocked(); len(r.awaiting) == 0 {
		published := t.published.Load().position
		r.drained = slices.DeleteFunc(r.drained, func(s *segment) bool {
			isUnreferenced := !published.IsBefore(s.maxSuccessor) && !t.isPinnedLocked(s)
			if isUnreferenced {
				r.awaiting = append(r.awaiting, s)
			}
			return isUnreferenced
		})
		if len(r.awaiting) > 0 {
			t.readers.phase.Add(1)
			t.freeAwaitingLocked()
		}
	}
	r.hasSegments.Store(len(r.awaiting) > 0)
}

func (t *Table) freeAwaitingLocked() {
	if t.readers.isPreviousPhaseEmpty() {
		for _, s := range t.retired.awaiting {
			t.arena.freeSegment(s)
		}
		t.retired.awaiting = nil
	}
}

// freeUnpinnedLocked frees the memory of a closed table that no view reads.
func (t *Table) freeUnpinnedLocked() {
	for _, s := range t.arena.segments {
		if s != nil && !t.isPinnedLocked(s) {
			t.arena.freeSegment(s)
		}
	}
	t.unmapSparesLocked()
}
