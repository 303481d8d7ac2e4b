package store

import (
	"bytes"
	"slices"
	"sort"
	"strings"
)

// run is an applied batch that Pebble does not have yet. It is sorted, immutable and pointer-free.
type run struct {
	data []byte // Pebble keys and values
	rows []runRow
}

// runRow locates a key and its value, which ends where the next key starts. The last one is a sentinel.
type runRow struct {
	keyOffset, valueOffset int
	isDeleted              bool
}

func compareKeys(a, b Write) int { return strings.Compare(a.Key, b.Key) }

// newRun copies writes, which have distinct keys, and the value of headerKey.
func newRun(writes []Write, headerValue []byte) *run {
	if !slices.IsSortedFunc(writes, compareKeys) {
		writes = slices.SortedFunc(slices.Values(writes), compareKeys)
	}
	size := len(headerKey) + len(headerValue)
	for index := range writes {
		size += 1 + len(writes[index].Key) + len(writes[index].Value)
	}
	data, rows := make([]byte, 0, size), make([]runRow, 0, len(writes)+2)
	for index := range writes {
		write := &writes[index]
		rows = append(rows, runRow{len(data), len(data) + 1 + len(write.Key), write.IsDeleted})
		data = append(appendRowKey(data, write.Key), write.Value...)
	}
	rows = append(rows, runRow{keyOffset: len(data), valueOffset: len(data) + len(headerKey)}, runRow{keyOffset: size})
	return &run{append(append(data, headerKey...), headerValue...), rows}
}

func (r *run) getRowCount() int { return len(r.rows) - 1 }

func (r *run) getKey(index int) []byte {
	return r.data[r.rows[index].keyOffset:r.rows[index].valueOffset]
}

func (r *run) getValue(index int) (value []byte, exists bool) {
	return r.data[r.rows[index].valueOffset:r.rows[index+1].keyOffset], !r.rows[index].isDeleted
}

// seekKey returns the index of the first key that is at least key, which is at most headerKey.
func (r *run) seekKey(key []byte) int {
	return sort.Search(r.getRowCount(), func(index int) bool { return bytes.Compare(r.getKey(index), key) >= 0 })
}

// findInRuns returns a copy of the newest value of key. runs is ordered from the oldest.
func findInRuns(runs []*run, key []byte) (value []byte, exists, isFound bool) {
	for _, r := range slices.Backward(runs) {
		if index := r.seekKey(key); bytes.Equal(r.getKey(index), key) {
			if value, exists = r.getValue(index); !exists {
				return nil, false, true
			}
			return bytes.Clone(value), true, true
		}
	}
	return nil, false, false
}

type runCursor struct {
	key   []byte
	run   *run
	index int
	age   int // 0 for the newest run
}

func (c *runCursor) isBefore(other *runCursor) bool {
	comparison := bytes.Compare(c.key, other.key)
	return comparison < 0 || comparison == 0 && c.age < other.age
}

// runMerger is a binary heap that yields the newest version of each key of some runs, in order.
type runMerger []*runCursor

func newRunMerger(runs []*run, from []byte) runMerger {
	merger := make(runMerger, len(runs))
	for runIndex, r := range runs {
		index := r.seekKey(from)
		merger[runIndex] = &runCursor{r.getKey(index), r, index, len(runs) - 1 - runIndex}
	}
	for parent := len(merger)/2 - 1; parent >= 0; parent-- {
		merger.siftDown(parent)
	}
	return merger
}

func (m runMerger) siftDown(parent int) {
	for child := 2*parent + 1; child < len(m); parent, child = child, 2*child+1 {
		if child+1 < len(m) && m[child+1].isBefore(m[child]) {
			child++
		}
		if !m[child].isBefore(m[parent]) {
			return
		}
		m[parent], m[child] = m[child], m[parent]
	}
}

// hasKeyBelow reports whether the next key is less than limit.
func (m runMerger) hasKeyBelow(limit []byte) bool {
	return len(m) > 0 && bytes.Compare(m[0].key, limit) < 0
}

// popRow removes the next key. The merger must not be empty.
func (m *runMerger) popRow() (key, value []byte, exists bool) {
	heap := *m
	key = heap[0].key
	value, exists = heap[0].run.getValue(heap[0].index)
	for len(heap) > 0 && bytes.Equal(heap[0].key, key) {
		c := heap[0]
		if c.index++; c.index < c.run.getRowCount() {
			c.key = c.run.getKey(c.index)
		} else {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		}
		heap.siftDown(0)
	}
	*m = heap
	return key, value, exists
}
