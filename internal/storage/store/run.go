package store

import (
	"bytes"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

// copyLookahead is how many writes ahead newRun prefetches their values.
const copyLookahead = 8

// run has the rows of a batch in key order, and then headerKey. Its keys and values are immutable.
type run struct {
	data []byte // in the encoding of a change file
	rows []runRow
	// obsoleteIndexes are those of the rows that the change file does not need.
	obsoleteIndexes []int

	longestValueBytes int
}

// runRow locates a row's encoding, which ends with its Pebble key and its value. The last one is a sentinel.
type runRow struct {
	offset     int
	keySize    uint32
	headerSize uint8
}

// runPool has the runs of flushed batches.
var runPool = sync.Pool{New: func() any { return new(run) }}

type rowFlags struct {
	isDeleted bool
	// isInsertion may be set before generation.appendRun if the store had no row of the key, and afterwards if Pebble has none.
	isInsertion bool
}

// isNeedlessTombstone reports whether a hot row would hide nothing in Pebble.
func (f rowFlags) isNeedlessTombstone() bool { return f.isDeleted && f.isInsertion }

func compareKeys(a, b Write) int { return strings.Compare(a.Key, b.Key) }

// getSortedWrites returns writes, or a sorted copy if they are not sorted.
func getSortedWrites(writes []Write) []Write {
	if slices.IsSortedFunc(writes, compareKeys) {
		return writes
	}
	return SortWrites(slices.Clone(writes))
}

// newRun copies writes, which are sorted and have distinct keys, and the value of headerKey.
func newRun(writes []Write, headerValue []byte) *run {
	size := maxRowHeaderSize + len(headerKey) + len(headerValue)
	for index := range writes {
		size += maxRowHeaderSize + 1 + len(writes[index].Key) + len(writes[index].Value)
	}
	r := runPool.Get().(*run)
	*r = run{data: reuseBuffer(r.data, size), rows: reuseBuffer(r.rows, len(writes)+2)}
	for index := range writes {
		cacheline.PrefetchSlice(writes[min(index+copyLookahead, len(writes)-1)].Value)
		r.appendRow(rowPrefix, &writes[index])
		r.longestValueBytes = max(r.longestValueBytes, len(writes[index].Value))
	}
	r.appendRow(headerKey[0], &Write{Value: headerValue})
	r.rows = append(r.rows, runRow{offset: len(r.data)})
	return r
}

// reuseBuffer returns an empty slice with a capacity from size to twice that.
func reuseBuffer[Element any](buffer []Element, size int) []Element {
	if cap(buffer) < size || cap(buffer) > 2*size {
		return make([]Element, 0, size+size/4)
	}
	return buffer[:0]
}

func (r *run) appendRow(keyPrefix byte, write *Write) {
	offset := len(r.data)
	data := appendRowHeader(r.data, rowFlags{isDeleted: write.IsDeleted}, 1+len(write.Key), len(write.Value))
	r.rows = append(r.rows, runRow{offset, uint32(1 + len(write.Key)), uint8(len(data) - offset)})
	r.data = append(append(append(data, keyPrefix), write.Key...), write.Value...)
}

func (r *run) getVersion(index int) rowVersion {
	value, _ := r.getValue(index)
	return rowVersion{r.getKey(index), value, decodeRowFlags(r.data[r.rows[index].offset])}
}

func (r *run) setFlags(index int, flags rowFlags) { r.data[r.rows[index].offset] = flags.encodeFlags() }

func (r *run) getHeaderValue() []byte { return r.getVersion(r.getRowCount() - 1).value }

func (r *run) getRowCount() int { return len(r.rows) - 1 }

func (r *run) getKey(index int) []byte {
	row := r.rows[index]
	return r.data[row.offset+int(row.headerSize):][:row.keySize]
}

func (r *run) getValue(index int) (value []byte, exists bool) {
	row := r.rows[index]
	return r.data[row.offset+int(row.headerSize)+int(row.keySize) : r.rows[index+1].offset], !decodeRowFlags(r.data[row.offset]).isDeleted
}

// seekKey returns the index of the first key that is at least key, which is at most headerKey.
func (r *run) seekKey(key []byte) int {
	return sort.Search(r.getRowCount(), func(index int) bool { return bytes.Compare(r.getKey(index), key) >= 0 })
}

func (r *run) containsKey(rowKey []byte) bool {
	return bytes.Equal(r.getKey(r.seekKey(rowKey)), rowKey)
}
