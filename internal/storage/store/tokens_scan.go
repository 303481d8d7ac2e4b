package store

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/tokentable"
)

// The keys in [tokenRangeStart, tokenRangeEnd) are those of the token table and of its manifest.
var tokenRangeStart, tokenRangeEnd = []byte{rowformat.RowCompactToken}, []byte{rowformat.RowTokenManifest + 1}

func overlapsTokenRange(from, to []byte) bool {
	return bytes.Compare(from, tokenRangeEnd) < 0 && (to == nil || bytes.Compare(to, tokenRangeStart) > 0)
}

// Scan implements Store.
func (s *TokenStore) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if !overlapsTokenRange(from, to) {
		s.fileStore.Scan(from, to, visit)
		return
	}
	snapshot := s.NewSnapshot()
	defer snapshot.Close()
	snapshot.Scan(from, to, visit)
}

type tokenSnapshot struct {
	store     *TokenStore
	otherRows Snapshot // retains the directory of tokens
	tokens    *tokentable.View
}

// NewSnapshot implements Store.
func (s *TokenStore) NewSnapshot() Snapshot {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	return &tokenSnapshot{s, s.fileStore.NewSnapshot(), s.tokens.Load().NewView()}
}

func (s *tokenSnapshot) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if !overlapsTokenRange(from, to) {
		s.otherRows.Scan(from, to, visit)
		return
	}
	shouldContinue := true
	visitRow := func(key, value []byte) bool {
		shouldContinue = visit(key, value)
		return shouldContinue
	}
	if s.otherRows.Scan(from, tokenRangeStart, visitRow); shouldContinue {
		s.store.stopOnError(s.tokens.Scan(from, to, visitRow))
	}
	if shouldContinue {
		s.otherRows.Scan(tokenRangeEnd, to, visitRow)
	}
}

func (s *tokenSnapshot) Close() {
	s.tokens.Close()
	s.otherRows.Close()
}
