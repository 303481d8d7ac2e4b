package store

import (
	"bytes"
	"math"
	"slices"
	"unsafe"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

const (
	// hotRowOverhead approximates a row's part of the slots of its bucket.
	hotRowOverhead = 16
	// hotGroupSize is the number of rows whose cache misses overlap.
	hotGroupSize = 32
)

// fileNumber counts the change files of a generation, and wraps around.
type fileNumber uint8

func (n fileNumber) isBefore(other fileNumber) bool { return int8(n-other) < 0 }

// hotRows has the last version of each row that differs from Pebble's, unless the row table has it as a dirty row. It is divided into buckets by key range, so the buckets
// of the expiry index are intervals of time. A write changes its bucket in place, unless an open view needs the before-image.
type hotRows struct {
	directory bucketDirectory
	pins      []*viewPin // by ascending epoch
	// Memory of an epoch below sharedEpoch may be in an open view.
	epoch, sharedEpoch, directoryEpoch viewEpoch

	// New versions go to openFile. Pebble has, or is about to get, those of the files before firstFile.
	firstFile, openFile fileNumber
	bytesByFile         [math.MaxUint8 + 1]int
}

func newHotRows() *hotRows { return &hotRows{directory: bucketDirectory{{bucket: new(hotBucket)}}} }

func (h *hotRows) openView() hotView {
	h.collectPins()
	h.epoch++
	pin := &viewPin{epoch: h.epoch}
	h.pins, h.sharedEpoch = append(h.pins, pin), h.epoch
	return hotView{bucketDirectory: h.directory, pin: pin}
}

// collectPins lowers sharedEpoch to that of the last open view.
func (h *hotRows) collectPins() {
	h.pins, h.sharedEpoch = slices.DeleteFunc(h.pins, func(pin *viewPin) bool { return pin.isReleased.Load() }), 0
	if len(h.pins) > 0 {
		h.sharedEpoch = h.pins[len(h.pins)-1].epoch
	}
}

// countBytesFrom measures the rows whose last change is in firstFile or a later one.
func (h *hotRows) countBytesFrom(firstFile fileNumber) (byteCount int) {
	for file := firstFile; !h.openFile.isBefore(file); file++ {
		byteCount += h.bytesByFile[file]
	}
	return byteCount
}

func (h *hotRows) unshareDirectory() {
	if h.directoryEpoch < h.sharedEpoch {
		h.directory, h.directoryEpoch = slices.Clone(h.directory), h.epoch
	}
}

// unshareBucket returns the bucket at index, after copying it if a view may read it.
func (h *hotRows) unshareBucket(index int) *hotBucket {
	b := h.directory[index].bucket
	if b.epoch < h.sharedEpoch {
		h.unshareDirectory()
		b = new(*b)
		b.epoch, h.directory[index].bucket = h.epoch, b
	}
	return b
}

// compactBucket drops the free slots of an unshared bucket, and leaves capacity for addedBytes.
func (h *hotRows) compactBucket(b *hotBucket, addedBytes int) {
	source, neededBytes := *b, b.liveBytes+addedBytes
	b.data, b.slotCount, b.rowCount, b.liveBytes = b.data[:0], 0, 0, 0
	if capacity := computeBucketCapacity(neededBytes); b.dataEpoch < h.sharedEpoch || cap(b.data) < (neededBytes+capacity)/2 || cap(b.data) > 2*capacity {
		b.data, b.dataEpoch = slices.Grow([]byte(nil), capacity), h.epoch
	}
	b.copyRows(&source)
}

// splitBucket moves the upper half of the unshared bucket at index to a new one. If addedKey is above all its rows, as a new
// deadline usually is, it moves only the last.
func (h *hotRows) splitBucket(index int, addedKey []byte) {
	b := h.directory[index].bucket
	slots := b.sortSlots(b.appendLiveSlots(make([]uint8, 0, bucketSlotCount)))
	if slots = slots[len(slots)/2:]; bytes.Compare(addedKey, b.getKey(int(slots[len(slots)-1]))) > 0 {
		slots = slots[len(slots)-1:]
	}
	upper := &hotBucket{firstKey: bytes.Clone(b.getKey(int(slots[0]))), data: slices.Grow([]byte(nil), min(b.liveBytes, maxBucketBytes)), epoch: h.epoch, dataEpoch: h.epoch}
	for _, slot := range slots {
		upper.copyRow(b, int(slot))
		b.freeSlot(int(slot))
	}
	h.unshareDirectory()
	h.directory = slices.Insert(h.directory, index+1, bucketEntry{loadPrefix(upper.firstKey), upper})
	h.shrinkBucket(index)
}

// shrinkBucket frees the memory of the bucket at index if that is mostly unused.
func (h *hotRows) shrinkBucket(index int) {
	if b := h.directory[index].bucket; cap(b.data) > maxBucketBytes/8+4*b.liveBytes {
		h.compactBucket(h.unshareBucket(index), 0)
	}
}

// hotLocation is the result of a search for a key. Any change of the rows invalidates it.
type hotLocation struct {
	bucketIndex int
	slot        int // -1 if the key has no hot version
	tag         keyTag
}

// locateRows passes the rows of r at rowIndexes to visit, which may call putRow. Sorted rows are faster.
func (h *hotRows) locateRows(r *run, rowIndexes []int, visit func(rowIndex int, location hotLocation)) {
	h.collectPins()
	var storage [hotGroupSize]hotLocation
	for start, bucketIndex := 0, 0; start < len(rowIndexes); start += hotGroupSize {
		locations, bucketCount := storage[:min(hotGroupSize, len(rowIndexes)-start)], len(h.directory)
		for offset := range locations {
			key := r.getKey(rowIndexes[start+offset])
			bucketIndex = h.directory.findBucket(bucketIndex, key)
			locations[offset] = hotLocation{bucketIndex: bucketIndex, tag: computeKeyTag(key)}
			if offset == 0 || bucketIndex != locations[offset-1].bucketIndex {
				b := h.directory[bucketIndex].bucket
				cacheline.PrefetchSlice(unsafe.Slice((*byte)(unsafe.Pointer(b)), unsafe.Offsetof(b.slots)))
			}
		}
		if locations[0].bucketIndex != bucketIndex {
			h.prefetchRows(locations)
		}
		for offset, location := range locations {
			key := r.getKey(rowIndexes[start+offset])
			if len(h.directory) != bucketCount {
				location.bucketIndex = h.directory.findBucket(location.bucketIndex, key)
			}
			location.slot = h.directory[location.bucketIndex].bucket.findSlot(key, location.tag)
			visit(rowIndexes[start+offset], location)
		}
	}
}

// prefetchRows loads the probable slots of locations and the ends of their buckets, and then the rows in those slots.
func (h *hotRows) prefetchRows(locations []hotLocation) {
	const typicalRowBytes = 128
	for index := range locations {
		location := &locations[index]
		b := h.directory[location.bucketIndex].bucket
		if location.slot = b.findTag(0, location.tag); location.slot >= 0 {
			cacheline.Prefetch(&b.slots[location.slot])
		}
		cacheline.Prefetch(&b.slots[b.slotCount])
		cacheline.PrefetchSlice(b.data[len(b.data):min(len(b.data)+typicalRowBytes, cap(b.data))])
	}
	for _, location := range locations {
		if b := h.directory[location.bucketIndex].bucket; location.slot >= 0 && b.slots[location.slot].secondTag == location.tag[1] {
			cacheline.PrefetchSlice(b.getKey(location.slot))
		}
	}
}

// inheritInsertion returns the isInsertion of a version that replaces the one at location.
func (h *hotRows) inheritInsertion(location hotLocation) bool {
	replaced := &h.directory[location.bucketIndex].bucket.slots[location.slot]
	return replaced.isInsertion && !replaced.file.isBefore(h.firstFile)
}

// putRow copies row to location, and returns the size of the version that it replaces, or 0.
func (h *hotRows) putRow(location hotLocation, row *rowVersion) (replacedBytes int) {
	b, size := h.unshareBucket(location.bucketIndex), len(row.key)+len(row.value)
	if location.slot >= 0 {
		slot := &b.slots[location.slot]
		replacedBytes = len(b.getContent(location.slot))
		h.bytesByFile[slot.file] -= replacedBytes + hotRowOverhead
		if replacedBytes == size && b.dataEpoch >= h.sharedEpoch && !row.isNeedlessTombstone() {
			copy(b.data[slot.offset+slot.keySize:], row.value)
			slot.rowFlags, slot.file = row.rowFlags, h.openFile
			h.bytesByFile[h.openFile] += size + hotRowOverhead
			return replacedBytes
		}
		b.freeSlot(location.slot)
	}
	if !row.isNeedlessTombstone() {
		if !b.hasCapacity(size) {
			b = h.reserveCapacity(location.bucketIndex, row.key, size)
		}
		b.data = append(append(b.data, row.key...), row.value...)
		b.appendSlot(location.tag[0], bucketSlot{keySize: uint32(len(row.key)), rowFlags: row.rowFlags, file: h.openFile, secondTag: location.tag[1]})
		h.bytesByFile[h.openFile] += size + hotRowOverhead
	}
	return replacedBytes
}

// reserveCapacity splits or compacts the unshared bucket at index. It returns the bucket for key, with capacity for byteCount.
func (h *hotRows) reserveCapacity(index int, key []byte, byteCount int) *hotBucket {
	b := h.directory[index].bucket
	if b.rowCount > maxBucketRows || b.rowCount > 1 && b.liveBytes > maxBucketBytes {
		h.splitBucket(index, key)
		b = h.directory[h.directory.findBucket(index, key)].bucket
	}
	if !b.hasCapacity(byteCount) {
		h.compactBucket(b, byteCount)
	}
	return b
}

// pruneBuckets removes the cold rows, if hasColdRows, from up to bucketCount buckets from startIndex on, and merges sparse ones.
// It returns the index at which to continue, or 0 after the last bucket. A split between two calls only repeats a bucket.
func (h *hotRows) pruneBuckets(startIndex, bucketCount int, hasColdRows bool) (nextIndex int) {
	h.collectPins()
	h.unshareDirectory()
	nextIndex, endIndex := startIndex, min(startIndex+bucketCount, len(h.directory))
	for index := startIndex; index < endIndex; index++ {
		if hasColdRows {
			h.removeColdRows(index)
		}
		if nextIndex == 0 || !h.mergeBucket(nextIndex-1, h.directory[index].bucket) {
			h.shrinkBucket(index)
			h.directory[nextIndex] = h.directory[index]
			nextIndex++
		}
	}
	h.directory = slices.Delete(h.directory, nextIndex, endIndex)
	return nextIndex % len(h.directory)
}

func (h *hotRows) removeColdRows(index int) {
	b := h.directory[index].bucket
	for slot := range b.slotCount {
		if file := b.slots[slot].file; b.tags[slot] != freeTag && file.isBefore(h.firstFile) {
			b = h.unshareBucket(index)
			h.bytesByFile[file] -= len(b.getContent(slot)) + hotRowOverhead
			b.freeSlot(slot)
		}
	}
}

// mergeBucket adds the rows of next to the bucket at index, unless that would be over half full.
func (h *hotRows) mergeBucket(index int, next *hotBucket) (isMerged bool) {
	if next.rowCount == 0 {
		return true
	}
	if b := h.directory[index].bucket; b.rowCount+next.rowCount > maxBucketRows/2 || b.liveBytes+next.liveBytes > maxBucketBytes/2 {
		return false
	}
	b := h.unshareBucket(index)
	h.compactBucket(b, next.liveBytes)
	b.copyRows(next)
	return true
}
