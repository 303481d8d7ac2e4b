package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// pageAccessBytes is what a page counts toward maxCopiedBytes beside its length.
const pageAccessBytes = 128

// maxRetainedPageWrites bounds the buffers that a pageBuffer keeps for the next execution.
const maxRetainedPageWrites = 64

// pageWrite is the latest version of a page, which is deleted if data is empty.
type pageWrite struct {
	key  rowformat.PageKey
	data []byte
}

// pageBuffer holds the pages that one execution has saved, until it commits.
type pageBuffer struct {
	// writes is in the order of each page's first write. It has reusable elements beyond its length.
	writes      []*pageWrite
	writesByKey map[rowformat.PageKey]*pageWrite
}

// putPage copies data, and returns the growth of the buffer in bytes.
func (b *pageBuffer) putPage(key rowformat.PageKey, data []byte) (addedBytes int) {
	write := b.writesByKey[key]
	if write == nil {
		if b.writesByKey == nil {
			b.writesByKey = map[rowformat.PageKey]*pageWrite{}
		}
		write, addedBytes = appendReused(&b.writes), pageAccessBytes
		write.key, write.data, b.writesByKey[key] = key, write.data[:0], write
	}
	addedBytes += max(len(data)-len(write.data), 0)
	write.data = append(write.data[:0], data...)
	return addedBytes
}

func (b *pageBuffer) commitPages(state State) {
	for _, write := range b.writes {
		if len(write.data) == 0 {
			state.Delete(write.key[:])
		} else {
			state.Set(write.key[:], write.data)
		}
	}
}

func (b *pageBuffer) clearPages() {
	if len(b.writes) > maxRetainedPageWrites {
		*b = pageBuffer{}
	}
	b.writes = b.writes[:0]
	clear(b.writesByKey)
}

// pageStore implements btree.Store for one slot. Its charges do not depend on which pages are in memory.
type pageStore struct {
	executor *executor
	slot     uint16
	// isUncharged is set in a step of the sweep, which has its own budget and must not fail.
	isUncharged bool
	// key is a field so that GetPage does not allocate it.
	key rowformat.PageKey
}

func (s *pageStore) buildKey(id btree.PageID) rowformat.PageKey {
	return rowformat.BuildPageKey(s.slot, id.EncodeBytes(), id.Number)
}

func (s *pageStore) chargeBytes(byteCount int) error {
	if s.isUncharged {
		return nil
	}
	return s.executor.ChargeBytes(byteCount)
}

func (s *pageStore) GetPage(id btree.PageID) ([]byte, error) {
	x := s.executor
	s.key = s.buildKey(id)
	if write := x.collections.pages.writesByKey[s.key]; write != nil {
		return write.data, s.chargeBytes(x.computeBufferedPageCharge(len(write.data)))
	}
	data, _ := x.state.Get(s.key[:])
	return data, s.chargeBytes(pageAccessBytes + len(data))
}

// bufferedPageDiscount divides the charge for a page that the execution has written, and that needs no copy from the store.
// searchedPageDiscount divides the whole charge of such a page, in a command that only searches it.
const bufferedPageDiscount, searchedPageDiscount = 4, 5

// computeBufferedPageCharge returns the charge for a page that the execution has written. A command with the flag "fast"
// takes logarithmic time for each member, whereas any other may visit each entry of the page.
func (x *executor) computeBufferedPageCharge(pageBytes int) int {
	charge := pageAccessBytes + pageBytes/bufferedPageDiscount
	if x.caller != nil && x.GetClusterVersion() >= 2 && slices.Contains(x.caller.Invocation.Spec.Flags, "fast") {
		return charge / searchedPageDiscount
	}
	return charge
}

func (s *pageStore) PutPage(id btree.PageID, data []byte) {
	_ = s.chargeBytes(s.executor.collections.pages.putPage(s.buildKey(id), data)) // runInstructions checks the total.
}

func (s *pageStore) DeletePage(id btree.PageID) { s.PutPage(id, nil) }
