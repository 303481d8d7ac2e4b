package collection

import (
	"bytes"
	"cmp"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
)

// List is a sequence of elements.
type List struct{ base }

func (l *List) getTree() *btree.Tree { return l.forest.GetTree(btree.KindSequence) }

// GetCount returns the number of elements.
func (l *List) GetCount() int { return l.getTree().GetCount() }

func (l *List) seekElement(index int) error {
	if index >= 0 && index < l.GetCount() && l.getTree().SeekRank(index) {
		return nil
	}
	return cmp.Or(l.forest.GetError(), ErrIndexOutOfRange)
}

// GetElement returns the element at index.
func (l *List) GetElement(index int) ([]byte, error) {
	if err := l.seekElement(index); err != nil {
		return nil, err
	}
	element := l.getTree().GetEntry().LoadValue()
	return element, l.forest.GetError()
}

// SetElement replaces the element at index.
func (l *List) SetElement(index int, element []byte) error {
	if err := l.seekElement(index); err != nil {
		return err
	}
	return l.recordEditIf(l.replaceValue(l.getTree(), element), EditSetElement, [][]byte{element}, int64(index))
}

// InsertElement inserts element before index, which may be GetCount().
func (l *List) InsertElement(index int, element []byte) error {
	if index < 0 || index > l.GetCount() {
		return cmp.Or(l.forest.GetError(), ErrIndexOutOfRange)
	}
	l.getTree().SeekRank(index)
	return l.recordEditIf(l.insertEntry(l.getTree(), btree.Key{}, element), EditInsertElement, [][]byte{element}, int64(index))
}

// PushElement adds element at the end at which direction starts.
func (l *List) PushElement(direction Direction, element []byte) error {
	return l.InsertElement(direction.selectRange(0, l.GetCount()).Start, element)
}

// PopElements visits and removes up to count elements. It keeps the element for which visit returns false.
func (l *List) PopElements(direction Direction, count int, visit func(element []byte) bool) error {
	poppedCount := l.visitElements(direction.selectRange(count, l.GetCount()), direction, visit)
	return l.RemoveRange(direction.selectRange(poppedCount, l.GetCount()))
}

// VisitRange visits the elements at indexes.
func (l *List) VisitRange(indexes Range, direction Direction, visit func(element []byte) bool) error {
	l.visitElements(indexes, direction, visit)
	return l.forest.GetError()
}

func (l *List) visitElements(indexes Range, direction Direction, visit func(element []byte) bool) (acceptedCount int) {
	return visitRange(l.getTree(), indexes, direction, func(entry btree.Entry) bool {
		element := entry.LoadValue()
		return !l.hasFailed() && visit(element)
	})
}

// VisitMatches visits those of indexes whose elements equal element. Its cost is proportional to the indexes that
// it examines, and it loads no long element of another length.
func (l *List) VisitMatches(indexes Range, direction Direction, element []byte, visit func(index int) bool) error {
	indexes = indexes.clampTo(l.GetCount())
	index, step := indexes.Start-1, 1
	if direction == FromLast {
		index, step = indexes.End, -1
	}
	visitRange(l.getTree(), indexes, direction, func(entry btree.Entry) bool {
		index += step
		isMatch := entry.GetValueLength() == len(element) && bytes.Equal(entry.LoadValue(), element)
		return !isMatch || !l.hasFailed() && visit(index)
	})
	return l.forest.GetError()
}

// RemoveRange removes the elements at indexes, in logarithmic time. A long range leaves garbage.
func (l *List) RemoveRange(indexes Range) error {
	if indexes = indexes.clampTo(l.GetCount()); indexes.GetCount() == 0 {
		return l.forest.GetError()
	}
	l.recordRemoval(indexes)
	l.getTree().RemoveRange(indexes.Start, indexes.End, nil)
	return l.SweepGarbage(min(indexes.GetCount(), inlineSweepBudget))
}

// TrimToRange removes the elements outside indexes, as RemoveRange does.
func (l *List) TrimToRange(indexes Range) error {
	indexes = indexes.clampTo(l.GetCount())
	return cmp.Or(l.RemoveRange(Range{indexes.End, l.GetCount()}), l.RemoveRange(Range{0, indexes.Start}))
}
