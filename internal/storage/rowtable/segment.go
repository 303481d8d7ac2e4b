package rowtable

import (
	"encoding/binary"
	"slices"

	"github.com/vurelia/onetrip/internal/platform/offheap"
)

const (
	rowAlignment  = 8
	rowHeaderSize = 8
	// deadBit, in the key size of a row's header, marks a row that was replaced or removed.
	deadBit = 1 << 31

	// A segment takes 1/segmentsPerLimit of the table's limit, within these bounds.
	segmentsPerLimit = 32
	minSegmentSize   = 64
	maxSegmentSize   = offheap.HugePageSize

	addressesPerSegment = maxSegmentSize / rowAlignment
	maxSegmentCount     = 1 << 32 / addressesPerSegment
	// maxLimitBytes leaves addresses for the segments that a compaction opens above the limit.
	maxLimitBytes = (maxSegmentCount - 64) * maxSegmentSize
)

// address locates a row: a segment number, from 1, and an offset in units of rowAlignment.
type address uint32

// row starts with a key size and a value size of 4 bytes each, followed by the key and the value.
type row []byte

func computeRowSize(keySize, valueSize int) int {
	return (rowHeaderSize + keySize + valueSize + rowAlignment - 1) &^ (rowAlignment - 1)
}

func (r row) getKeySize() int   { return int(binary.LittleEndian.Uint32(r) &^ deadBit) }
func (r row) getValueSize() int { return int(binary.LittleEndian.Uint32(r[4:])) }
func (r row) getSize() int      { return computeRowSize(r.getKeySize(), r.getValueSize()) }
func (r row) isDead() bool      { return binary.LittleEndian.Uint32(r)&deadBit != 0 }
func (r row) getKey() []byte    { return r[rowHeaderSize:][:r.getKeySize()] }
func (r row) getValue() []byte  { return r[rowHeaderSize+r.getKeySize():][:r.getValueSize()] }

// segment is a mapping to which rows are appended. Get reads only memory.
type segment struct {
	offheap.Mapping
	number       int
	sequence     uint64 // rises in the order of opening
	writtenBytes int
	deadBytes    int
}

func (s *segment) getAddress(offset int) address {
	return address(s.number*addressesPerSegment + offset/rowAlignment)
}

// arena is the writer's account of the segments.
type arena struct {
	active *segment // receives new rows
	// spare is a released segment, whose reuse avoids page faults.
	spare       *segment
	openedCount uint64
	// hasEvictedSegment is set once the live rows have outgrown the limit.
	hasEvictedSegment bool
	// mappedBytes includes spare.
	mappedBytes, liveBytes, deadBytes int64
}

func (t *Table) getSegmentSize() int {
	return int(min(max(t.limitBytes/segmentsPerLimit, minSegmentSize), maxSegmentSize))
}

func (t *Table) getRow(a address) row {
	return t.memories[a/addressesPerSegment][a%addressesPerSegment*rowAlignment:]
}

// appendRow writes a row that no slot names yet.
func (t *Table) appendRow(key, value []byte) (a address, isStored bool) {
	size, s := computeRowSize(len(key), len(value)), t.arena.active
	if s == nil || s.writtenBytes+size > len(s.Memory) {
		if size > t.getSegmentSize() || !t.openSegment() {
			return 0, false
		}
		s = t.arena.active
	}
	if len(value) > maxOverwrittenValueSize {
		t.AdmitReaders()
	}
	r := s.Memory[s.writtenBytes:]
	binary.LittleEndian.PutUint32(r, uint32(len(key)))
	binary.LittleEndian.PutUint32(r[4:], uint32(len(value)))
	copy(r[rowHeaderSize:], key)
	copy(r[rowHeaderSize+len(key):], value)
	a = s.getAddress(s.writtenBytes)
	s.writtenBytes += size
	t.arena.liveBytes += int64(size)
	return a, true
}

// overwriteRow replaces the value of the row at a by one that fits. The rest of its space becomes a dead row.
func (t *Table) overwriteRow(a address, value []byte) {
	r := t.getRow(a)
	previousSize := r.getSize()
	t.ExcludeReaders()
	binary.LittleEndian.PutUint32(r[4:], uint32(len(value)))
	copy(r.getValue(), value)
	if size := r.getSize(); size < previousSize {
		binary.LittleEndian.PutUint64(r[size:], uint64(previousSize-size-rowHeaderSize))
		t.markDead(a + address(size/rowAlignment))
	}
}

// markDead accounts for a row that no slot names any more.
func (t *Table) markDead(a address) {
	r := t.getRow(a)
	size := r.getSize()
	binary.LittleEndian.PutUint32(r, uint32(r.getKeySize())|deadBit)
	t.segments[a/addressesPerSegment].deadBytes += size
	t.arena.liveBytes -= int64(size)
	t.arena.deadBytes += int64(size)
}

// openSegment replaces the active segment. It reports false if no segment number is free.
func (t *Table) openSegment() bool {
	t.AdmitReaders()
	segments, memories := t.segments, t.memories
	if segments == nil {
		segments, memories = []*segment{nil}, [][]byte{nil}
	}
	number := 1 + slices.Index(segments[1:], nil)
	if number == 0 {
		number, segments, memories = len(segments), append(segments, nil), append(memories, nil)
	}
	if number == maxSegmentCount {
		return false
	}
	t.arena.openedCount++
	t.arena.active = &segment{Mapping: t.acquireMapping(), number: number, sequence: t.arena.openedCount}
	t.ExcludeReaders()
	segments[number], memories[number] = t.arena.active, t.arena.active.Memory
	t.segments, t.memories = segments, memories
	return true
}

func (t *Table) acquireMapping() offheap.Mapping {
	size := t.getSegmentSize()
	if spare := t.arena.spare; spare != nil && len(spare.Memory) == size {
		t.arena.spare = nil
		return spare.Mapping
	}
	t.arena.mappedBytes += int64(size)
	if size == offheap.HugePageSize && !t.preallocated.isEmpty() {
		return t.preallocated.takeMapping()
	}
	return offheap.Map(size, t.arena.mappedBytes > offheap.MinHugeTableSize)
}

// releaseSegment makes s, which has no live row, the spare segment.
func (t *Table) releaseSegment(s *segment) {
	t.ExcludeReaders()
	t.segments[s.number], t.memories[s.number] = nil, nil
	t.AdmitReaders()
	t.arena.deadBytes -= int64(s.deadBytes)
	if previous := t.arena.spare; previous != nil {
		t.arena.mappedBytes -= int64(len(previous.Memory))
		previous.Unmap()
	}
	t.arena.spare = s
}
