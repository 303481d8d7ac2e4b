package store

import (
	"bytes"
	"slices"
	"sort"

	"github.com/vurelia/onetrip/internal/storage/rowtable"
)

// bucketCursor yields the rows and tombstones of buckets in key order.
type bucketCursor struct {
	// isSkipped, unless it is nil, omits rows by the file of their last change.
	isSkipped    func(fileNumber) bool
	bucket       *hotBucket
	laterBuckets bucketDirectory
	slots        []uint8 // the remaining ones of bucket; aliases buffer
	buffer       [bucketSlotCount]uint8
}

// skipSlots leaves slots empty only after the last row.
func (c *bucketCursor) skipSlots(slotCount int) {
	for c.slots = c.slots[slotCount:]; len(c.slots) == 0 && len(c.laterBuckets) > 0; c.bucket.sortSlots(c.slots) {
		c.bucket, c.laterBuckets = c.laterBuckets[0].bucket, c.laterBuckets[1:]
		if c.slots = c.bucket.appendLiveSlots(c.buffer[:0]); c.isSkipped != nil {
			c.slots = slices.DeleteFunc(c.slots, func(slot uint8) bool { return c.isSkipped(c.bucket.slots[slot].file) })
		}
	}
}

// hotCursor merges the buckets of a view with its dirty rows.
type hotCursor struct {
	buckets     bucketCursor
	dirtyCursor *rowtable.DirtyCursor // nil after its last row
	dirtyRows   []rowtable.DirtyRow
	dirtyKey    []byte // a buffer
	// nextKey is the Pebble key of the current row, or nil after the last. That is in a bucket, dirty, or both.
	nextKey             []byte
	isInBucket, isDirty bool
}

// newHotCursor starts at the storage key from. Its rows from to on, unless that is nil, are incomplete.
func newHotCursor(view hotView, from, to []byte) *hotCursor {
	c := new(hotCursor)
	if view.dirtyRows != nil && includesDirtyKind(from, to) {
		c.dirtyCursor = view.dirtyRows.NewCursor(getDirtyBound(from), getDirtyBound(to))
	}
	c.seekKey(view.bucketDirectory, from)
	return c
}

func getDirtyBound(key []byte) []byte {
	if getKind(key) != dirtyKind {
		return nil
	}
	return key
}

// seekKey must be the first call.
func (c *hotCursor) seekKey(directory bucketDirectory, from []byte) {
	rowKey := appendRowKey(nil, from)
	if b := &c.buckets; len(directory) > 0 {
		b.laterBuckets = directory[directory.findBucket(0, rowKey):]
		b.skipSlots(0)
		b.skipSlots(sort.Search(len(b.slots), func(index int) bool { return bytes.Compare(b.bucket.getKey(int(b.slots[index])), rowKey) >= 0 }))
	}
	for c.skipRow(); c.hasKeyBelow(rowKey); {
		c.skipRow()
	}
}

// hasKeyBelow reports whether nextKey is less than limit.
func (c *hotCursor) hasKeyBelow(limit []byte) bool {
	return c.nextKey != nil && bytes.Compare(c.nextKey, limit) < 0
}

// getRow returns the row of nextKey, which must not be nil. It is valid until skipRow.
func (c *hotCursor) getRow() (key, value []byte, exists bool) {
	if c.isDirty {
		return c.nextKey, c.dirtyRows[0].Value, !c.dirtyRows[0].IsDeleted
	}
	row := c.buckets.bucket.getVersion(int(c.buckets.slots[0]))
	return row.key, row.value, !row.isDeleted
}

func (c *hotCursor) skipRow() {
	if c.isInBucket {
		c.buckets.skipSlots(1)
	}
	if c.isDirty {
		c.dirtyRows = c.dirtyRows[1:]
	}
	if len(c.dirtyRows) == 0 && c.dirtyCursor != nil {
		if c.dirtyRows = c.dirtyCursor.ReadRows(); len(c.dirtyRows) == 0 {
			c.dirtyCursor = nil
		}
	}
	if c.nextKey, c.isInBucket, c.isDirty = nil, len(c.buckets.slots) > 0, false; c.isInBucket {
		c.nextKey = c.buckets.bucket.getKey(int(c.buckets.slots[0]))
	}
	if len(c.dirtyRows) > 0 {
		c.dirtyKey = appendRowKey(c.dirtyKey[:0], c.dirtyRows[0].Key)
		if comparison := bytes.Compare(c.dirtyKey, c.nextKey); !c.isInBucket || comparison <= 0 {
			c.nextKey, c.isInBucket, c.isDirty = c.dirtyKey, comparison == 0, true
		}
	}
}
