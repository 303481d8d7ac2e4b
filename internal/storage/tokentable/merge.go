package tokentable

import (
	"bytes"
	"cmp"
	"container/heap"
	"math"
)

// cursor iterates over blocks of a run. It reads a block only once that may hold the next key of the merge.
type cursor struct {
	// If key is nil, the next block is unread and prefix is that of its fence.
	prefix               keyPrefix
	key, value           []byte
	run                  *run
	blockIndex, endIndex int
	rest, buffer         []byte
}

// advanceCursor reports false after the last record.
func (c *cursor) advanceCursor() (isValid bool, err error) {
	if c.key == nil {
		if c.rest, err = c.run.readBlock(c.blockIndex, &c.buffer); err != nil {
			return false, err
		}
		c.blockIndex++
	}
	if len(c.rest) == 0 {
		c.key, c.prefix = nil, c.run.fences[c.blockIndex].prefix
		if cap(c.buffer) > 2*targetBlockSize {
			c.value, c.rest, c.buffer = nil, nil, nil
		}
		return c.blockIndex < c.endIndex, nil
	}
	c.key, c.value, c.rest = splitRecord(c.rest)
	c.prefix = getPrefix(c.key)
	return true, nil
}

// cursorHeap implements heap.Interface. It orders records by key, then by segment, then from the newest run.
type cursorHeap []*cursor

func (h cursorHeap) Len() int               { return len(h) }
func (h cursorHeap) Swap(first, second int) { h[first], h[second] = h[second], h[first] }
func (h *cursorHeap) Push(added any)        { *h = append(*h, added.(*cursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	(*h)[len(*h)-1], *h = nil, (*h)[:len(*h)-1]
	return last
}

func (h cursorHeap) Less(first, second int) bool {
	a, b := h[first], h[second]
	if a.prefix != b.prefix {
		return a.prefix < b.prefix
	}
	return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(a.run.segment.number, b.run.segment.number), cmp.Compare(b.run.sequence, a.run.sequence)) < 0
}

// mergeRuns visits each segment's last record of each key in [from, to), tombstones included, in key order until
// visit returns false. A nil to is unbounded. The arguments of visit are valid only during that call.
func mergeRuns(runs []*run, from, to []byte, visit func(key, value []byte) bool) error {
	lastPrefix := keyPrefix(math.MaxUint64)
	if to != nil {
		lastPrefix = getPrefix(to)
	}
	var cursors cursorHeap
	for _, r := range runs {
		if startIndex, endIndex := r.findBlocks(getPrefix(from), lastPrefix); startIndex < endIndex {
			cursors = append(cursors, &cursor{prefix: r.fences[startIndex].prefix, run: r, blockIndex: startIndex, endIndex: endIndex})
		}
	}
	heap.Init(&cursors)
	var previousKey []byte
	var previousSegment *segment
	for len(cursors) > 0 {
		c := cursors[0]
		if c.key != nil && bytes.Compare(c.key, from) >= 0 && (c.run.segment != previousSegment || !bytes.Equal(c.key, previousKey)) {
			if to != nil && bytes.Compare(c.key, to) >= 0 || !visit(c.key, c.value) {
				return nil
			}
			previousKey, previousSegment = append(previousKey[:0], c.key...), c.run.segment
		}
		switch isValid, err := c.advanceCursor(); {
		case err != nil:
			return err
		case isValid:
			heap.Fix(&cursors, 0)
		default:
			heap.Pop(&cursors)
		}
	}
	return nil
}

// View is an immutable view of a Table. It retains the files that it reads until it is closed.
type View struct {
	segments []*segment
	runs     []*run
}

// NewView returns the current rows.
func (t *Table) NewView() *View {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	view := &View{}
	for _, s := range t.segments {
		s.readerCount.Add(1)
		view.segments = append(view.segments, s)
		for _, g := range s.groups {
			view.runs = append(view.runs, g.runs...)
		}
	}
	return view
}

// Scan visits the rows in [from, to) in key order until visit returns false. A nil to is unbounded.
// The arguments of visit are valid only during that call.
func (v *View) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return mergeRuns(v.runs, from, to, func(key, value []byte) bool { return len(value) == 0 || visit(key, value) })
}

// Close must be called once.
func (v *View) Close() {
	for _, s := range v.segments {
		s.readerCount.Add(-1)
	}
}
