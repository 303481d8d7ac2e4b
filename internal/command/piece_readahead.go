package command

import (
	"bytes"
	"errors"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A program that alternates between the collections of two partitions finds one missing page in each round, as SINTER does.
// After a few rounds, each participant therefore sends its collections whole, up to a size that doubles in each round.

// Inputs depend on these, so they are part of the log's format.
const (
	firstReadaheadRound                          = 4
	minReadaheadPageCount, maxReadaheadPageCount = 64, 8192
	// maxReadaheadBytes bounds the own rows of all rounds that readahead extends.
	maxReadaheadBytes = MaxInputBytes / 4
)

// readCollectionsAhead adds pages of the program's own keys to the next round. It follows an incomplete run on roundCount rounds.
func (x *executor) readCollectionsAhead(roundCount int) {
	s, remainingBytes := x.piece, maxReadaheadBytes
	for _, row := range s.rows {
		if s.ownsRow(row.storageKey) {
			remainingBytes -= len(row.storageKey) + len(row.value)
		}
	}
	pageLimit := min(uint64(minReadaheadPageCount)<<(roundCount-firstReadaheadRound), maxReadaheadPageCount)
	for _, e := range x.listReadaheadEntries() {
		if e.tracked == nil || !s.ownsRow(e.row.Key) {
			continue
		}
		summary, slot := e.tracked.decodeSummary(), rowformat.DecodeSlot(e.row.Key)
		switch {
		case summary.LastNumber <= pageLimit:
			pageLimit -= summary.LastNumber
			for number := uint64(1); number <= summary.LastNumber && remainingBytes > 0; number++ {
				pageKey := rowformat.BuildPageKey(slot, summary.Generation.EncodeBytes(), number)
				remainingBytes -= s.addPageIfStored(pageKey[:])
			}
		case summary.PageCount <= pageLimit && x.GetClusterVersion() >= 2: // Each write skips a number, so only the trees name the pages.
			pageLimit -= summary.PageCount
			if opened := collection.NewCollection(e.Type); opened.Open(readaheadStore{piece: s, slot: slot, remainingBytes: &remainingBytes}, e.Value) == nil {
				_ = opened.VerifyPages() // It loads each page. A command that needs a damaged one reports that.
			}
		}
	}
}

// listReadaheadEntries discards the run's modifications, and returns the entries of the program's keys.
// From cluster version 2 on, the keys outside KEYS that a script has reached follow them.
func (x *executor) listReadaheadEntries() []*entry {
	var accessedKeys [][]byte
	if x.GetClusterVersion() >= 2 && x.program.hasScript() {
		for _, e := range x.entries.list {
			accessedKeys = append(accessedKeys, bytes.Clone(e.getKey()))
		}
	}
	x.discardEntries()
	entries := x.fetchProgramEntries()
	if accessedKeys == nil {
		return entries
	}
	for _, key := range accessedKeys {
		x.fetchHashedEntry(key, order.HashKey(key))
	}
	return x.entries.list
}

var errReadaheadSize = errors.New("the readahead has reached maxReadaheadBytes")

// readaheadStore is a btree.Store that adds each page that is read to the next round. It is never written.
type readaheadStore struct {
	btree.Store
	piece          *pieceState
	slot           uint16
	remainingBytes *int
}

func (r readaheadStore) GetPage(id btree.PageID) ([]byte, error) {
	if *r.remainingBytes <= 0 {
		return nil, errReadaheadSize
	}
	pageKey := rowformat.BuildPageKey(r.slot, id.EncodeBytes(), id.Number)
	*r.remainingBytes -= r.piece.addPageIfStored(pageKey[:])
	return r.piece.rows[string(pageKey[:])].value, nil
}

// addPageIfStored returns the number of bytes that it has added to the next round. It keeps storageKey.
func (s *pieceState) addPageIfStored(storageKey []byte) int {
	if _, isKnown := s.rows[string(storageKey)]; isKnown {
		return 0
	}
	value, isStored := s.State.Get(storageKey)
	if !isStored {
		return 0
	}
	s.addOwnRow(inputRow{storageKey: storageKey, value: value})
	return len(storageKey) + len(value)
}
