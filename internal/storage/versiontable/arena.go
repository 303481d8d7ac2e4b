package versiontable

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/platform/offheap"
)

const (
	// A segment takes 1/segmentsPerLimit of the table's limit, within these bounds. A larger version has a segment of its own.
	segmentsPerLimit               = 32
	minSegmentSize, maxSegmentSize = 4 << 10, offheap.HugePageSize
	// Segments from the number maxSmallSegmentCount on have maxSegmentSize, so that a small limit does not exhaust the numbers.
	maxSmallSegmentCount = 1024

	addressesPerSegment = maxSegmentSize / versionAlignment
	maxSegmentCount     = 1 << 32 / addressesPerSegment
	// maxLimitBytes leaves a quarter of the addresses to unflushed segments and those that views pin.
	maxLimitBytes = maxSegmentCount / 4 * 3 * maxSegmentSize

	// reservedSegmentCount spare segments of maxSegmentSize are populated ahead of their use.
	reservedSegmentCount = 4
	// appendPrefetchDistance is how many bytes ahead a tail prefetches.
	appendPrefetchDistance = 512
	// typicalVersionSize bytes of a version are prefetched before its size is known.
	typicalVersionSize = 96
)

// address locates a version: a segment number, from 1, and an offset in units of versionAlignment.
type address uint32

// These are the previous addresses of a version that replaced none in the table.
const (
	absentAddress address = 0
	storedAddress address = 1
)

type segmentState uint8

const (
	segmentOpen segmentState = iota
	segmentSealed
	// segmentDrained means that no slot names a version in the segment.
	segmentDrained
)

// segment needs the table's mutex, except that the writer owns usedBytes, sharedVersions and the positions of its open ones.
type segment struct {
	offheap.Mapping
	number   int
	sequence uint64 // rises in the order of opening
	state    segmentState
	hasSlots bool
	// liveBytes is the sum of countLiveBytes over the versions that slots name.
	usedBytes, liveBytes int
	// Set has appended versions at positions in [minPosition, maxPosition], if hasChanges.
	hasChanges               bool
	minPosition, maxPosition order.Position
	// maxSuccessor is the highest position of a version whose previous one is in the segment.
	maxSuccessor order.Position
	// sharedVersions are its keys in arena.sharedValues.
	sharedVersions []unsafe.Pointer
}

func (s *segment) getAddress(offset int) address {
	return address(s.number*addressesPerSegment + offset/versionAlignment)
}

func (s *segment) includePosition(position order.Position) {
	switch {
	case !s.hasChanges:
		s.hasChanges, s.minPosition, s.maxPosition = true, position, position
	case s.maxPosition.IsBefore(position):
		s.maxPosition = position
	case position.IsBefore(s.minPosition):
		s.minPosition = position
	}
}

func (s *segment) includeSuccessor(position order.Position) {
	if s.maxSuccessor.IsBefore(position) {
		s.maxSuccessor = position
	}
}

// hasChangeAbove needs a segment that is not open.
func (s *segment) hasChangeAbove(position order.Position) bool {
	return s.hasChanges && position.IsBefore(s.maxPosition)
}

// tail is the end of an open segment. The zero value has no room.
type tail struct {
	segment *segment
	rest    []byte
}

func (t *tail) hasRoom(size int) bool { return size <= len(t.rest) }

// allocateVersion needs hasRoom.
func (t *tail) allocateVersion(size int) (address, *version) {
	s, memory := t.segment, t.rest
	if len(memory) > appendPrefetchDistance+size {
		cacheline.PrefetchSlice(memory[appendPrefetchDistance:][:size])
	}
	target := s.getAddress(s.usedBytes)
	t.rest, s.usedBytes = memory[size:], s.usedBytes+size
	return target, (*version)(unsafe.Pointer(&memory[0]))
}

// arena has the segments. Its methods need the table's mutex, except for those that read versions and the writer's use of tails.
type arena struct {
	// bases has the memory of each segment. An element changes only while no address of its segment is in use.
	bases    *[maxSegmentCount]unsafe.Pointer
	segments []*segment // by number; nil for a free number
	// tails receive the versions of Set, by class. copyTail receives copies of stored rows.
	tails    [classCount]tail
	copyTail tail
	// sharedTail receives the versions of SetShared, and sharedValues maps each to its Value.Shared.
	sharedTail   tail
	sharedValues sync.Map
	join         func(Value) []byte

	freeNumbers []int
	// spare is unused memory, oldest first. Its first idleSpareCount elements have been unused since the last takeIdleSpares.
	spare          []offheap.Mapping
	idleSpareCount int
	segmentSize    int
	openedCount    uint64
	// mappedBytes includes spare and the index.
	mappedBytes, liveBytes int64

	// A test replaces these, since the race detector observes only the Go heap.
	mapMemory   func(size int, useHugePages bool) offheap.Mapping
	unmapMemory func(offheap.Mapping)
}

func (a *arena) initialize(join func(Value) []byte) {
	a.join = join
	a.bases, a.segments, a.segmentSize = new([maxSegmentCount]unsafe.Pointer), []*segment{nil}, minSegmentSize
	a.mapMemory, a.unmapMemory = offheap.Map, offheap.Mapping.Unmap
}

func (a *arena) getVersion(source address) *version {
	return (*version)(unsafe.Add(a.bases[source/addressesPerSegment], source%addressesPerSegment*versionAlignment))
}

func (a *arena) getSegment(source address) *segment { return a.segments[source/addressesPerSegment] }

func (a *arena) addLiveBytes(source address, byteCount int) {
	a.getSegment(source).liveBytes += byteCount
	a.liveBytes += int64(byteCount)
}

// openSegment seals the segment of t, and gives t one with room for a version of size.
func (a *arena) openSegment(t *tail, size int, hasSlots bool) {
	if t.segment != nil {
		t.segment.state = segmentSealed
	}
	number := len(a.segments)
	if last := len(a.freeNumbers) - 1; last >= 0 {
		number, a.freeNumbers = a.freeNumbers[last], a.freeNumbers[:last]
	} else if a.segments = append(a.segments, nil); number == maxSegmentCount {
		failInvariant("all %d segments are in use, with %d bytes", maxSegmentCount, a.mappedBytes)
	}
	if size = max(size, a.segmentSize); number >= maxSmallSegmentCount {
		size = max(size, maxSegmentSize)
	}
	a.openedCount++
	s := &segment{Mapping: a.acquireMemory(size), number: number, sequence: a.openedCount, hasSlots: hasSlots}
	a.segments[number], a.bases[number] = s, unsafe.Pointer(&s.Memory[0])
	t.segment, t.rest = s, s.Memory
}

// acquireMemory returns memory with any content.
func (a *arena) acquireMemory(size int) offheap.Mapping {
	last := len(a.spare) - 1
	if last < 0 || len(a.spare[last].Memory) != size {
		a.mappedBytes += int64(size)
		return a.mapMemory(size, a.usesHugePages())
	}
	m := a.spare[last]
	a.spare, a.idleSpareCount = a.spare[:last], min(a.idleSpareCount, last)
	return m
}

func (a *arena) usesHugePages() bool {
	return a.segmentSize == maxSegmentSize && a.mappedBytes > offheap.MinHugeTableSize
}

// freeSegment needs a segment that nothing refers to.
func (a *arena) freeSegment(s *segment) {
	for _, v := range s.sharedVersions {
		a.sharedValues.Delete(v)
	}
	a.segments[s.number], a.bases[s.number] = nil, nil
	if a.freeNumbers = append(a.freeNumbers, s.number); len(s.Memory) == a.segmentSize {
		a.spare = append(a.spare, s.Mapping)
	} else {
		a.spare, a.idleSpareCount = slices.Insert(a.spare, 0, s.Mapping), a.idleSpareCount+1
	}
}

// takeIdleSpares removes the spare memory that was unused since its last call, apart from keptCount elements. The caller must unmap it.
func (a *arena) takeIdleSpares(keptCount int) (idle []offheap.Mapping) {
	idle = slices.Clone(a.spare[:min(a.idleSpareCount, max(len(a.spare)-keptCount, 0))])
	a.spare = slices.Delete(a.spare, 0, len(idle))
	a.idleSpareCount = len(a.spare)
	for _, m := range idle {
		a.mappedBytes -= int64(len(m.Memory))
	}
	return idle
}

// unmapInBackground takes time proportional to the size of mappings, on another goroutine.
func (a *arena) unmapInBackground(mappings []offheap.Mapping) {
	if len(mappings) > 0 {
		go func() {
			for _, m := range mappings {
				a.unmapMemory(m)
			}
		}()
	}
}

// reserveSegments populates huge pages without the mutex. In a virtual machine each can take milliseconds, which the writer would wait for.
func (t *Table) reserveSegments() {
	a := &t.arena
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for a.usesHugePages() && len(a.spare) < reservedSegmentCount && !t.readers.isClosed.Load() {
		t.mutex.Unlock()
		m := a.mapMemory(maxSegmentSize, true)
		t.mutex.Lock()
		if a.spare, a.mappedBytes = append(a.spare, m), a.mappedBytes+maxSegmentSize; t.readers.isClosed.Load() {
			t.unmapSparesLocked()
		}
	}
}

func (t *Table) unmapSparesLocked() {
	t.arena.idleSpareCount = len(t.arena.spare)
	t.arena.unmapInBackground(t.arena.takeIdleSpares(0))
}

func (a *arena) prefetchVersion(source address) {
	cacheline.PrefetchBytes(unsafe.Pointer(a.getVersion(source)), typicalVersionSize)
}

// prefetchRest follows prefetchVersion, and loads up to appendPrefetchDistance bytes of the version.
func (a *arena) prefetchRest(source address) {
	v := a.getVersion(source)
	if size := v.getKeyLength() + int(v.valueLength) + headerSize; size > typicalVersionSize {
		cacheline.PrefetchBytes(unsafe.Add(unsafe.Pointer(v), typicalVersionSize), uintptr(min(size, appendPrefetchDistance)-typicalVersionSize))
	}
}
