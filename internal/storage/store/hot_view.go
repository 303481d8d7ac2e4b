package store

import (
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/storage/rowtable"
)

// bucketDirectory lists buckets in key order. The first has an empty firstKey.
type bucketDirectory []bucketEntry

type bucketEntry struct {
	prefix keyPrefix // of firstKey
	bucket *hotBucket
}

// startsAbove reports whether the bucket's firstKey is above key, which has prefix.
func (e *bucketEntry) startsAbove(key []byte, prefix keyPrefix) bool {
	if e.prefix.high != prefix.high {
		return e.prefix.high > prefix.high
	}
	return e.prefix.low > prefix.low || e.prefix.low == prefix.low && string(e.bucket.firstKey) > string(key)
}

// findBucket returns the index of the bucket for key. It is fastest if that is startIndex or slightly more.
func (d bucketDirectory) findBucket(startIndex int, key []byte) int {
	prefix, step := loadPrefix(key), 1
	if d[startIndex].startsAbove(key, prefix) {
		startIndex = 0
	}
	for ; startIndex+step < len(d) && !d[startIndex+step].startsAbove(key, prefix); step *= 2 {
		startIndex += step
	}
	for step /= 2; step > 0; step /= 2 {
		if startIndex+step < len(d) && !d[startIndex+step].startsAbove(key, prefix) {
			startIndex += step
		}
	}
	return startIndex
}

func (d bucketDirectory) locateKey(rowKey []byte) hotLocation {
	index, tag := d.findBucket(0, rowKey), computeKeyTag(rowKey)
	return hotLocation{index, d[index].bucket.findSlot(rowKey, tag), tag}
}

// findRow returns the hot version of rowKey, which aliases its bucket.
func (d bucketDirectory) findRow(rowKey []byte) (value []byte, exists, isHot bool) {
	location := d.locateKey(rowKey)
	b, slot := d[location.bucketIndex].bucket, location.slot
	if slot < 0 {
		return nil, false, false
	}
	return b.getVersion(slot).value, !b.slots[slot].isDeleted, true
}

// viewEpoch counts the views of a hotRows. A view may read the memory that was allocated in lower epochs.
type viewEpoch uint64

// viewPin keeps the writer from changing that memory.
type viewPin struct {
	epoch      viewEpoch
	isReleased atomic.Bool
}

// hotView has the hot rows at one time, until closeView. The zero value supports only a scan, which is empty.
type hotView struct {
	bucketDirectory
	dirtyRows *rowtable.DirtyView // overrides the buckets; may be nil
	pin       *viewPin            // nil in a copy of another view, which outlives it
}

func (v hotView) closeView() {
	if v.pin != nil {
		if v.pin.isReleased.Store(true); v.dirtyRows != nil {
			v.dirtyRows.Close()
		}
	}
}
