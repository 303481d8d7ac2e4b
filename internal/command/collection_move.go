package command

import (
	"cmp"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// copyingStore is a btree.Store that writes each page that it returns to destination too, with nonceMask applied to its generation.
type copyingStore struct {
	pageStore
	destination pageStore
	nonceMask   uint64
}

func (s *copyingStore) GetPage(id btree.PageID) ([]byte, error) {
	data, err := s.pageStore.GetPage(id)
	if id.Nonce ^= s.nonceMask; err == nil {
		s.destination.PutPage(id, data)
	}
	return data, err
}

// copyCollection returns a copy of the collection at source whose pages are in the slot of destination.
// After an error the program has no effect, since it has exceeded maxCopiedBytes or lacks a page.
func (x *executor) copyCollection(source, destination *entry) (*trackedCollection, error) {
	store := copyingStore{
		pageStore:   pageStore{executor: x, slot: rowformat.DecodeSlot(source.row.Key)},
		destination: pageStore{executor: x, slot: rowformat.DecodeSlot(destination.row.Key)},
		nonceMask:   x.generateNonce(),
	}
	opened := collection.NewCollection(source.Type)
	if err := cmp.Or(opened.Open(&store, source.Value), opened.VerifyPages()); err != nil {
		return nil, err
	}
	copied := x.trackCollection(destination, source.Type, nil)
	copied.descriptor = btree.MaskNonce(source.Value, store.nonceMask)
	return copied, nil
}
