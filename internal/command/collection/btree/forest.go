// Package btree implements counted B+trees whose pages are rows of a key-value store. The same operations on the
// same bytes give the same bytes on every machine. journal/design/collections.md explains the design.
package btree

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

var errSaved = errors.New("the collection was saved and must be reopened")

// Forest is the trees of one collection, at most one of each Kind. Its descriptor, which the caller stores, contains
// their root pages, so a small forest has no other row.
//
// The first failure is sticky: later results are meaningless, GetError returns it, and Save writes nothing.
// A Forest is reusable through Open, must not be copied, and is not safe for concurrent use.
type Forest struct {
	cache pageCache
	trees [treeKindCount]Tree
}

// Open discards unsaved modifications, and loads descriptor, which it never modifies. An empty descriptor gives empty trees.
func (f *Forest) Open(store Store, descriptor []byte) error {
	f.cache.resetCache(store)
	for kind := range treeKindCount {
		t := &f.trees[kind]
		t.cache, t.garbage, t.kind = &f.cache, &f.trees[kindGarbage], kind
		t.root.data, t.root.slotCount, t.root.isDirty = nil, 0, false
	}
	if len(descriptor) == 0 {
		return nil
	}
	decoder := codec.NewDecoder(descriptor)
	f.serializeDescriptor(decoder)
	if err := decoder.Finish(); err != nil {
		f.cache.recordError(fmt.Errorf("%w: %w", ErrCorrupt, err))
	}
	f.cache.lastStoredNumber = f.cache.lastNumber
	f.checkPageCount()
	return f.cache.err
}

// serializeDescriptor serializes the Summary, and the length and bytes of each root with entries.
func (f *Forest) serializeDescriptor(c *codec.Coder) {
	summary := Summary{Generation: f.cache.generation, PageCount: f.cache.pageCount, LastNumber: f.cache.lastNumber}
	for kind := range treeKindCount {
		summary.kindMask |= codec.SelectFlag(f.trees[kind].root.slotCount > 0, uint8(1)<<kind)
	}
	serializeSummary(c, &summary)
	f.cache.generation, f.cache.pageCount, f.cache.lastNumber = summary.Generation, summary.PageCount, summary.LastNumber
	for kind := range treeKindCount {
		if root := &f.trees[kind].root; summary.kindMask&(1<<kind) != 0 {
			if codec.Bytes(c, &root.data); c.IsDecoding() && !root.parseHeader(kind) {
				root.slotCount = 0
				f.cache.reportCorruption(0, "the header is invalid")
			}
		}
	}
}

func (f *Forest) checkPageCount() {
	if f.cache.pageCount > f.cache.lastNumber || f.cache.lastNumber > maxPageNumber {
		f.cache.reportCorruption(0, "the page count or the last page number is out of range")
	}
}

// Save writes each modified page to the store once, and appends the new descriptor to buffer, which must not alias the
// opened one. No other method writes. A forest that was opened without pages takes unusedGeneration.
// Any other skips a page number if it writes a page, so that equal descriptors imply equal content.
// Open must precede any further use.
func (f *Forest) Save(buffer []byte, unusedGeneration Generation) ([]byte, error) {
	if f.cache.lastStoredNumber > 0 && slices.ContainsFunc(f.cache.pages, func(p *page) bool { return p.isDirty }) {
		f.cache.lastNumber++
	}
	if f.checkPageCount(); f.cache.err != nil {
		return nil, f.cache.err
	}
	if f.cache.lastStoredNumber == 0 {
		f.cache.generation = unusedGeneration
	}
	encoder := codec.NewEncoder(buffer)
	f.serializeDescriptor(encoder)
	f.cache.flushPages()
	f.cache.err = errSaved
	return encoder.GetBytes(), nil
}

// GetTree returns the tree of kind.
func (f *Forest) GetTree(kind Kind) *Tree { return &f.trees[kind] }

// GetPageCount returns the number of rows that the forest has beside its descriptor, garbage included.
func (f *Forest) GetPageCount() int { return int(f.cache.pageCount) }

// EstimateBytes extrapolates the size of each tree but the garbage from its first sampleCount entries, or from all if that is 0.
func (f *Forest) EstimateBytes(sampleCount int) (byteCount, visitedCount int) {
	const entryOverheadBytes = 8
	for kind := range kindGarbage {
		entryCount, sampledBytes := f.trees[kind].GetCount(), 0
		sampledCount := min(cmp.Or(sampleCount, entryCount), entryCount)
		if sampledCount == 0 {
			continue
		}
		f.trees[kind].VisitRange(0, sampledCount, false, func(entry Entry) bool {
			sampledBytes += entryOverheadBytes + entry.GetTotalLength()
			return true
		})
		byteCount += sampledBytes + sampledBytes/sampledCount*(entryCount-sampledCount)
		visitedCount += sampledCount
	}
	return byteCount, visitedCount
}

// GetGeneration returns the generation of the stored pages. It is meaningful after Open or Save, if GetPageCount is not 0.
func (f *Forest) GetGeneration() Generation { return f.cache.generation }

// GetError returns the first failure since Open.
func (f *Forest) GetError() error { return f.cache.err }

// RecordError makes err the sticky failure, unless another precedes it.
func (f *Forest) RecordError(err error) { f.cache.recordError(err) }

// ReportCorruption records an ErrCorrupt for entries that violate an invariant of the caller, unless a failure precedes it.
func (f *Forest) ReportCorruption(reason string) {
	f.cache.recordError(fmt.Errorf("%w: generation %x: %s", ErrCorrupt, f.cache.generation, reason))
}
