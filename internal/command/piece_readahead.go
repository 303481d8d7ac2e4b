package command

import (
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
	x.discardEntries()
	for _, e := range x.fetchProgramEntries() {
		if e.tracked == nil || !s.ownsRow(e.row.Key) {
			continue
		}
		summary := e.tracked.decodeSummary()
		if summary.LastNumber > pageLimit {
			continue
		}
		pageLimit -= summary.LastNumber
		for number := uint64(1); number <= summary.LastNumber && remainingBytes > 0; number++ {
			pageKey := rowformat.BuildPageKey(rowformat.DecodeSlot(e.row.Key), summary.Generation.EncodeBytes(), number)
			remainingBytes -= s.addPageIfStored(pageKey[:])
		}
	}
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
