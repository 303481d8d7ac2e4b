package versiontable

import (
	"bytes"
	"iter"
	"math/rand/v2"

	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// This file compares the table with the stored rows. A scan of those passes each row to MatchesStoredRow, so only the rows that
// remain unmatched need a point read. A match that is lost, as in a split of a page, costs such a read and hides nothing.

const tagCount = 1 << tagBits

// isFlushedLocked reports whether the stored rows should equal v, which is the latest version of its key.
func (t *Table) isFlushedLocked(v *version) bool {
	if !v.hasOrigin() {
		return true
	}
	writtenAt, _ := v.getOrigin()
	return !t.published.Load().flushed.IsBefore(writtenAt)
}

// MatchesStoredRow reports false if Get would contradict row, which has the stored state of a key of class Cached, although
// the key has no unflushed version. It does not delay the row's eviction.
func (t *Table) MatchesStoredRow(row *rowkey.Lookup) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.readers.isClosed.Load() {
		return true
	}
	tag := getTag(row.Hash)
	_, found, v, mayBeEvicted := t.indexes[Cached].findKey(tag, row.Key)
	if v == nil {
		return !row.Exists || !t.isAbsentLocked(row.Key, mayBeEvicted)
	}
	if t.isFlushedLocked(v) && (v.exists() != row.Exists || !bytes.Equal(t.arena.joinValue(v, v.getStatus()), row.Value)) {
		return false
	}
	location, _ := t.indexes[Cached].findAddress(tag, found.getAddress())
	location.bucket.summary.Or(location.getMatchedBit())
	return true
}

// ResetMatches makes every row unmatched.
func (t *Table) ResetMatches() {
	for cursor := uint64(0); cursor < tagCount; {
		cursor = t.visitBuckets(cursor, func(b *bucket) {
			if b.summary.Load()&matchedMask != 0 {
				b.summary.And(^uint64(matchedMask))
			}
		})
	}
}

// ListUnmatchedKeys yields the keys of the flushed rows of class Cached that have not passed MatchesStoredRow since ResetMatches.
// It starts at a random page, so that repeated calls that end early cover all of them.
func (t *Table) ListUnmatchedKeys() iter.Seq[[]byte] {
	return func(yield func(key []byte) bool) {
		start := t.visitBuckets(rand.Uint64N(tagCount), func(*bucket) {})
		for cursor := start; cursor < start+tagCount; {
			var keys [][]byte
			cursor = t.visitBuckets(cursor, func(b *bucket) {
				for index := range b.slots {
					s := slot(b.slots[index].Load())
					if s == emptySlot || b.summary.Load()&(slotLocation{b, index}).getMatchedBit() != 0 {
						continue
					}
					if v := t.arena.getVersion(s.getAddress()); t.countLiveBytes(v) > 0 && t.isFlushedLocked(v) {
						keys = append(keys, bytes.Clone(v.getKey()))
					}
				}
			})
			for _, key := range keys {
				if !yield(key) {
					return
				}
			}
		}
	}
}

// visitBuckets calls visit, under the mutex, for each bucket of the page of the tag cursor modulo tagCount. It returns the first cursor of the next page.
func (t *Table) visitBuckets(cursor uint64, visit func(*bucket)) (nextCursor uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.indexes[Cached].directory.Load().getEntry(tag(cursor % tagCount))
	for bucketIndex := 0; bucketIndex < bucketsPerPage && !t.readers.isClosed.Load(); bucketIndex++ {
		visit(getBucket(entry.getPage(), 0, bucketIndex))
	}
	return (cursor | (tagCount>>entry.depth - 1)) + 1
}
