package store

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sort"
	"strings"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

// copyLookahead is how many writes ahead newRun prefetches their values.
const copyLookahead = 8

// run is an applied batch that Pebble does not have yet. It is sorted, immutable and pointer-free.
type run struct {
	data   []byte // Pebble keys and values
	rows   []runRow
	filter keyFilter

	longestValueBytes int
}

// runRow locates a key and its value, which ends where the next key starts. The last one is a sentinel.
type runRow struct {
	keyOffset int
	keySize   uint32
	isDeleted bool
}

func compareKeys(a, b Write) int { return strings.Compare(a.Key, b.Key) }

// newRun copies writes, which have distinct keys, and the value of headerKey.
func newRun(writes []Write, headerValue []byte) *run {
	if !slices.IsSortedFunc(writes, compareKeys) {
		writes = SortWrites(slices.Clone(writes))
	}
	size := len(headerKey) + len(headerValue)
	for index := range writes {
		size += 1 + len(writes[index].Key) + len(writes[index].Value)
	}
	r := &run{filter: newKeyFilter(len(writes))}
	data, rows := make([]byte, 0, size), make([]runRow, 0, len(writes)+2)
	for index := range writes {
		cacheline.PrefetchSlice(writes[min(index+copyLookahead, len(writes)-1)].Value)
		write := &writes[index]
		rows = append(rows, runRow{len(data), uint32(1 + len(write.Key)), write.IsDeleted})
		data = append(appendRowKey(data, write.Key), write.Value...)
		r.longestValueBytes = max(r.longestValueBytes, len(write.Value))
		r.filter.addHash(maphash.String(filterSeed, write.Key))
	}
	rows = append(rows, runRow{keyOffset: len(data), keySize: uint32(len(headerKey))}, runRow{keyOffset: size})
	data = append(append(data, headerKey...), headerValue...)
	r.data, r.rows = data, rows
	return r
}

func (r *run) getRowCount() int { return len(r.rows) - 1 }

func (r *run) getKey(index int) []byte {
	return r.data[r.rows[index].keyOffset:][:r.rows[index].keySize]
}

func (r *run) getValue(index int) (value []byte, exists bool) {
	row := r.rows[index]
	return r.data[row.keyOffset+int(row.keySize) : r.rows[index+1].keyOffset], !row.isDeleted
}

// seekKey returns the index of the first key that is at least key, which is at most headerKey.
func (r *run) seekKey(key []byte) int {
	return sort.Search(r.getRowCount(), func(index int) bool { return bytes.Compare(r.getKey(index), key) >= 0 })
}

// findInRuns returns the newest value of rowKey, which aliases its run. runs is ordered from the oldest.
func findInRuns(runs []*run, rowKey []byte) (value []byte, exists, isFound bool) {
	probe := newFilterProbe(maphash.Bytes(filterSeed, rowKey[1:]))
	for _, r := range slices.Backward(runs) {
		if r.filter.excludesAll(probe) {
			continue
		}
		if index := r.seekKey(rowKey); bytes.Equal(r.getKey(index), rowKey) {
			if value, exists = r.getValue(index); !exists {
				return nil, false, true
			}
			return value, true, true
		}
	}
	return nil, false, false
}
