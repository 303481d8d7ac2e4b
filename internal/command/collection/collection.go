// Package collection implements sorted sets, hashes, sets, lists and streams on the trees of package btree. A small collection
// is only a descriptor, the value of its key's record. A large one also has pages, which are rows of their own.
// journal/design/collections.md has the row format.
//
// A command opens a collection, calls its methods, and saves it if it has modified it. Only Save writes to the store.
// ErrTooLarge, ErrFull, ErrNaN and ErrIndexOutOfRange leave the collection unchanged. Any other error, such as
// btree.ErrNotResident, is sticky: it voids the results since Open, and Save returns it.
//
// Returned and visited bytes are valid until the next modification. They must not be modified, or passed to a method
// that modifies the same collection. A visitor returns false to stop, and must not modify the collection.
package collection

import (
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The errors for invalid arguments.
var (
	ErrTooLarge        = fmt.Errorf("a member or value exceeds the limit of %d bytes", rowformat.MaxValueBytes)
	ErrFull            = fmt.Errorf("the collection has reached the limit of %d members", btree.MaxEntryCount)
	ErrNaN             = errors.New("the score is not a number")
	ErrIndexOutOfRange = errors.New("index out of range")
)

// inlineSweepBudget is the slot budget with which a range removal sweeps, so that a short range leaves no garbage.
const inlineSweepBudget = 64

// Collection has the methods that do not depend on the type.
type Collection interface {
	Open(store btree.Store, descriptor []byte) error
	Save(buffer []byte, unusedGeneration btree.Generation) ([]byte, error)
	GetCount() int
	EstimateBytes(sampleCount int) (byteCount, visitedCount int, err error)
	RemoveAll() error
	SweepGarbage(slotBudget int) error
	VerifyPages() error
	RecordEdits()
	GetEdits() []byte
}

// NewCollection returns a collection of valueType that is ready for Open.
func NewCollection(valueType rowformat.ValueType) Collection {
	switch valueType {
	case rowformat.TypeList:
		return new(List)
	case rowformat.TypeHash:
		return new(Hash)
	case rowformat.TypeSet:
		return new(Set)
	case rowformat.TypeSortedSet:
		return new(SortedSet)
	case rowformat.TypeStream:
		return new(Stream)
	default:
		panic(fmt.Sprintf("valueType %d is not a collection", valueType))
	}
}

// base has the methods that all types share. The zero value of each type is ready for Open, and reuses its buffers
// when it is reopened.
type base struct {
	forest btree.Forest
	// If isRecording, edits has each Edit since Open. recorded is a buffer.
	isRecording bool
	edits       []byte
	recorded    Edit
}

// Open discards unsaved modifications, and loads a descriptor that the same type has saved. An empty descriptor
// gives an empty collection.
func (b *base) Open(store btree.Store, descriptor []byte) error {
	b.isRecording, b.edits = false, b.edits[:0]
	return b.forest.Open(store, descriptor)
}

// Save writes the modified pages and appends the new descriptor to buffer, as btree.Forest.Save does.
func (b *base) Save(buffer []byte, unusedGeneration btree.Generation) ([]byte, error) {
	return b.forest.Save(buffer, unusedGeneration)
}

// GetPageCount returns the number of rows beside the descriptor. The descriptor of a deleted or empty collection must
// be kept until RemoveAll and SweepGarbage have reduced that to 0.
func (b *base) GetPageCount() int { return b.forest.GetPageCount() }

// GetGeneration returns the generation of the stored pages, as btree.Forest.GetGeneration does.
func (b *base) GetGeneration() btree.Generation { return b.forest.GetGeneration() }

// EstimateBytes returns the stored size, as btree.Forest.EstimateBytes does.
func (b *base) EstimateBytes(sampleCount int) (byteCount, visitedCount int, err error) {
	byteCount, visitedCount = b.forest.EstimateBytes(sampleCount)
	return byteCount, visitedCount, b.forest.GetError()
}

// HasGarbage reports whether SweepGarbage has pages to free.
func (b *base) HasGarbage() bool { return b.forest.HasGarbage() }

// RemoveAll empties the collection in constant time, and leaves its pages to SweepGarbage.
func (b *base) RemoveAll() error {
	b.forest.ClearTrees()
	return b.forest.GetError()
}

// SweepGarbage frees the pages of about slotBudget removed members, exceeding it by at most one page.
// It changes no member.
func (b *base) SweepGarbage(slotBudget int) error {
	b.forest.SweepGarbage(slotBudget, nil)
	return b.forest.GetError()
}

// VerifyPages checks the structure of all pages, as btree.Forest.VerifyPages does.
func (b *base) VerifyPages() error { return b.forest.VerifyPages() }

func (b *base) hasFailed() bool { return b.forest.GetError() != nil }

// insertEntry is btree.Tree.Insert with the checks of the limits.
func (b *base) insertEntry(tree *btree.Tree, key btree.Key, value []byte) error {
	return b.insertLimitedEntry(tree, key, value, rowformat.MaxValueBytes)
}

func (b *base) insertLimitedEntry(tree *btree.Tree, key btree.Key, value []byte, maxValueBytes int) error {
	switch {
	case b.hasFailed():
	case len(key.Name) > rowformat.MaxValueBytes || len(value) > maxValueBytes:
		return ErrTooLarge
	case tree.GetCount() == btree.MaxEntryCount:
		return ErrFull
	default:
		tree.Insert(key, value)
	}
	return b.forest.GetError()
}

// replaceValue is btree.Tree.SetValue with the check of the limit.
func (b *base) replaceValue(tree *btree.Tree, value []byte) error {
	if len(value) > rowformat.MaxValueBytes {
		return ErrTooLarge
	}
	tree.SetValue(value)
	return b.forest.GetError()
}

// Range is the ranks or indexes in [Start, End). Methods ignore the part of it that is outside the collection.
type Range struct{ Start, End int }

// GetCount returns the number of ranks in the range.
func (r Range) GetCount() int { return max(r.End, r.Start) - r.Start }

func (r Range) clampTo(count int) Range {
	start := min(max(r.Start, 0), count)
	return Range{start, min(max(r.End, start), count)}
}

// Direction is an order of iteration, and names the end of a collection at which that order starts.
type Direction bool

// The directions.
const (
	FromFirst Direction = false
	FromLast  Direction = true
)

// selectRange returns the first count of totalCount ranks in direction d.
func (d Direction) selectRange(count, totalCount int) Range {
	if count = min(max(count, 0), totalCount); d == FromLast {
		return Range{totalCount - count, totalCount}
	}
	return Range{0, count}
}

// visitRange is btree.Tree.VisitRange, and returns the number of entries for which visit returned true.
func visitRange(tree *btree.Tree, ranks Range, direction Direction, visit func(btree.Entry) bool) (acceptedCount int) {
	tree.VisitRange(ranks.Start, ranks.End, direction == FromLast, func(entry btree.Entry) bool {
		isAccepted := visit(entry)
		if isAccepted {
			acceptedCount++
		}
		return isAccepted
	})
	return acceptedCount
}
