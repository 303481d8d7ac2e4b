package statemachine

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

const (
	changesPerSlab = 1024
	// The content of a change of maxReusedBytes or more has its own allocation.
	maxReusedBytes = 1 << 10
	// A bucket fills a cache line. There is one for every changesPerBucket changes, or more.
	slotsPerBucket, changesPerBucket = 12, 8
	// maxBucketExcess is the factor of unneeded buckets at which they are rebuilt.
	maxBucketExcess = 16
	// rebuildPeriod ends before the number in an unused slot can wrap around.
	rebuildPeriod = 1 << 30
)

// changeNumber counts the changes of a changeLog, and wraps around.
type changeNumber uint32

type changeSlab struct {
	changes [changesPerSlab]change
	// data holds the content of the short changes, apart from those that preceded its last growth.
	data []byte
}

var changeSlabPool = sync.Pool{New: func() any { return new(changeSlab) }}

// changeBucket has a free slot wherever the number is not retained.
type changeBucket struct {
	tags    [slotsPerBucket]byte
	numbers [slotsPerBucket]changeNumber
	// lastOverflow is the last change that found the bucket full, and went on to the next.
	lastOverflow changeNumber
}

// changeLog retains the changes from first until next, and finds the latest of a key among them. Raising first
// frees their slots without accessing them.
type changeLog struct {
	first, next changeNumber
	slabs       []*changeSlab // the first has the change first
	buckets     []changeBucket
}

func newChangeLog(first changeNumber) changeLog {
	l := changeLog{first: first, next: first}
	l.rebuildBuckets(1)
	return l
}

func getTag(hash uint64) byte { return byte(hash >> 56) }

// matchTag returns a bit for each slot that has the tag of hash.
func (b *changeBucket) matchTag(hash uint64) (matches uint64) {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	findZeroBytes := func(word uint64) uint64 { return ^(word&^highBits + (highBits - lowBits) | word) & highBits }
	pattern := uint64(getTag(hash)) * lowBits
	return findZeroBytes(binary.LittleEndian.Uint64(b.tags[:])^pattern)>>7 | uint64(uint32(findZeroBytes(uint64(binary.LittleEndian.Uint32(b.tags[8:]))^pattern)))>>6
}

// getFirstSlot returns the slot of the lowest bit of matches.
func getFirstSlot(matches uint64) int {
	bit := bits.TrailingZeros64(matches)
	return bit/8 + bit%2*8
}

func (l *changeLog) isRetained(number changeNumber) bool { return number-l.first < l.next-l.first }

func (l *changeLog) getChange(number changeNumber) *change {
	return &l.slabs[(number-l.first&^(changesPerSlab-1))/changesPerSlab].changes[number%changesPerSlab]
}

func (l *changeLog) getBucket(hash uint64, probeCount int) *changeBucket {
	return &l.buckets[(int(hash)+probeCount)&(len(l.buckets)-1)]
}

// allocateChange returns the change that had the number next. The caller must overwrite it.
func (l *changeLog) allocateChange() *change {
	if l.next%changesPerSlab == 0 {
		l.slabs = append(l.slabs, changeSlabPool.Get().(*changeSlab))
		bucketCount := 1 << bits.Len(uint(len(l.slabs)*changesPerSlab/changesPerBucket-1))
		if bucketCount > len(l.buckets) || bucketCount*maxBucketExcess <= len(l.buckets) || l.next%rebuildPeriod == 0 {
			l.rebuildBuckets(bucketCount)
		}
	}
	if l.next%prefetchDistance == 0 {
		last := l.slabs[len(l.slabs)-1]
		cacheline.Prefetch((*[prefetchDistance]change)(last.changes[(l.next+prefetchDistance)%changesPerSlab:]))
	}
	l.next++
	return &l.slabs[len(l.slabs)-1].changes[(l.next-1)%changesPerSlab]
}

// allocateData returns memory for the content of the last change, which is reused after the release of that.
func (l *changeLog) allocateData(size int) []byte {
	if size >= maxReusedBytes {
		return make([]byte, size)
	}
	last := l.slabs[len(l.slabs)-1]
	if len(last.data)+size > cap(last.data) {
		last.data = make([]byte, 0, max(2*cap(last.data), bytesPerSlab))
	}
	end := len(last.data) + size
	last.data = last.data[:end]
	return last.data[end-size : end : end]
}

func (l *changeLog) rebuildBuckets(bucketCount int) {
	empty := changeBucket{lastOverflow: l.first - 1}
	for slot := range empty.numbers {
		empty.numbers[slot] = l.first - 1
	}
	l.buckets = make([]changeBucket, bucketCount)
	for index := range l.buckets {
		l.buckets[index] = empty
	}
	for number := l.first; number != l.next; number++ {
		if c := l.getChange(number); c.isLatest {
			l.insertNumber(c.hash, number)
		}
	}
}

// findLatest returns the latest change of key and its slot, or nil.
func (l *changeLog) findLatest(key []byte, hash uint64) (*change, *changeNumber) {
	for probeCount := range l.buckets {
		b := l.getBucket(hash, probeCount)
		for matches := b.matchTag(hash); matches != 0; matches &= matches - 1 {
			if slot := getFirstSlot(matches); l.isRetained(b.numbers[slot]) {
				if c := l.getChange(b.numbers[slot]); c.isLatest && c.hash == hash && bytes.Equal(c.getKey(), key) {
					return c, &b.numbers[slot]
				}
			}
		}
		if !l.isRetained(b.lastOverflow) {
			break
		}
	}
	return nil, nil
}

// indexLast makes the last change the latest of its key, and returns the one that it replaces, or nil.
func (l *changeLog) indexLast(hash uint64) (previous *change) {
	c := l.getChange(l.next - 1)
	previous, slot := l.findLatest(c.getKey(), hash)
	if previous != nil {
		c.previousDistance = l.next - 1 - *slot
		previous.isLatest, *slot = false, l.first-1
	}
	c.hash, c.isLatest = hash, true
	l.insertNumber(hash, l.next-1)
	return previous
}

func (l *changeLog) insertNumber(hash uint64, number changeNumber) {
	for probeCount := 0; ; probeCount++ {
		b := l.getBucket(hash, probeCount)
		// Most slots are free, so a search that starts at a random one is predictable.
		for offset := range uint64(slotsPerBucket) {
			if slot := (hash>>32 + offset) % slotsPerBucket; !l.isRetained(b.numbers[slot]) {
				b.tags[slot], b.numbers[slot] = getTag(hash), number
				return
			}
		}
		b.lastOverflow = number
	}
}

// guessChange returns a change that probably has hash, or nil. It does not access that change.
func (l *changeLog) guessChange(hash uint64) *change {
	b := l.getBucket(hash, 0)
	for matches := b.matchTag(hash); matches != 0; matches &= matches - 1 {
		if number := b.numbers[getFirstSlot(matches)]; l.isRetained(number) {
			return l.getChange(number)
		}
	}
	return nil
}

// releaseBelow raises first to number. No pointer to an earlier change may be used afterwards.
func (l *changeLog) releaseBelow(number changeNumber) {
	for range (number - l.first&^(changesPerSlab-1)) / changesPerSlab {
		l.slabs[0].data = l.slabs[0].data[:0]
		changeSlabPool.Put(l.slabs[0])
		l.slabs[0], l.slabs = nil, l.slabs[1:]
	}
	l.first = number
}
