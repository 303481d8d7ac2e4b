package store

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

const (
	bucketSlotCount = 128
	// A full bucket is split above either bound, and otherwise compacted.
	maxBucketRows, maxBucketBytes = bucketSlotCount * 3 / 4, 32 << 10
	// freeTag marks a slot whose row was replaced or removed.
	freeTag = 0
)

// keyTag is two bytes of the hash of a key. The first is never freeTag.
type keyTag [2]byte

func computeKeyTag(key []byte) keyTag {
	hash := maphash.Bytes(filterSeed, key)
	return keyTag{max(byte(hash), freeTag+1), byte(hash >> 8)}
}

// bucketSlot locates a key and its value, which ends at the offset of the next slot.
type bucketSlot struct {
	offset, keySize uint32
	rowFlags
	file      fileNumber // of the row's last change
	secondTag byte
}

// hotBucket is a small hash table of the hot rows from firstKey until that of the next bucket. Only a scan or a split sorts them.
type hotBucket struct {
	firstKey, data                 []byte
	slotCount, rowCount, liveBytes int
	// A copy of a bucket shares data with the original, and only appends to it while dataEpoch is shared.
	epoch, dataEpoch viewEpoch
	tags             [bucketSlotCount]byte
	slots            [bucketSlotCount + 1]bucketSlot
}

func (b *hotBucket) getKey(slot int) []byte {
	return b.data[b.slots[slot].offset:][:b.slots[slot].keySize]
}

// getContent returns the key and the value of slot.
func (b *hotBucket) getContent(slot int) []byte {
	return b.data[b.slots[slot].offset:b.slots[slot+1].offset]
}

func (b *hotBucket) getVersion(slot int) rowVersion {
	content, keySize := b.getContent(slot), b.slots[slot].keySize
	return rowVersion{content[:keySize], content[keySize:], b.slots[slot].rowFlags}
}

// findTag returns the first slot from start on that has the first byte of tag, or -1.
func (b *hotBucket) findTag(start int, tag keyTag) (slot int) {
	if offset := bytes.IndexByte(b.tags[start:b.slotCount], tag[0]); offset >= 0 {
		return start + offset
	}
	return -1
}

// findSlot returns -1 if the bucket lacks key.
func (b *hotBucket) findSlot(key []byte, tag keyTag) (slot int) {
	for slot = b.findTag(0, tag); slot >= 0 && (b.slots[slot].secondTag != tag[1] || !bytes.Equal(b.getKey(slot), key)); {
		slot = b.findTag(slot+1, tag)
	}
	return slot
}

func (b *hotBucket) hasCapacity(byteCount int) bool {
	return b.slotCount < bucketSlotCount && len(b.data)+byteCount <= cap(b.data)
}

// appendSlot describes the bytes that were appended to data since the last slot. It ignores added.offset.
func (b *hotBucket) appendSlot(firstTag byte, added bucketSlot) {
	added.offset = b.slots[b.slotCount].offset
	b.tags[b.slotCount], b.slots[b.slotCount] = firstTag, added
	b.slotCount, b.rowCount, b.liveBytes = b.slotCount+1, b.rowCount+1, b.liveBytes+len(b.data)-int(added.offset)
	b.slots[b.slotCount].offset = uint32(len(b.data))
}

// copyRow appends a row of source.
func (b *hotBucket) copyRow(source *hotBucket, slot int) {
	b.data = append(b.data, source.getContent(slot)...)
	b.appendSlot(source.tags[slot], source.slots[slot])
}

func (b *hotBucket) copyRows(source *hotBucket) {
	for slot, tag := range source.tags[:source.slotCount] {
		if tag != freeTag {
			b.copyRow(source, slot)
		}
	}
}

func (b *hotBucket) freeSlot(slot int) {
	b.tags[slot], b.rowCount, b.liveBytes = freeTag, b.rowCount-1, b.liveBytes-len(b.getContent(slot))
}

func (b *hotBucket) appendLiveSlots(slots []uint8) []uint8 {
	for slot, tag := range b.tags[:b.slotCount] {
		if tag != freeTag {
			slots = append(slots, uint8(slot))
		}
	}
	return slots
}

// sortSlots sorts slots by key in place, and returns them.
func (b *hotBucket) sortSlots(slots []uint8) []uint8 {
	for _, slot := range slots {
		cacheline.Prefetch(&b.data[b.slots[slot].offset])
	}
	slices.SortFunc(slots, func(first, second uint8) int { return bytes.Compare(b.getKey(int(first)), b.getKey(int(second))) })
	return slots
}

// computeBucketCapacity returns the capacity of a bucket's data for byteCount live bytes.
func computeBucketCapacity(byteCount int) int { return byteCount + min(byteCount, maxBucketBytes)/2 }
