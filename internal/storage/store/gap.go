package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// tombstonesPerSearch bounds the rate of searches for a gap in the index, and the keys that each examines.
	tombstonesPerSearch = 1024
	// maxGapCount bounds the retained gaps. As many searches after each flush are exempt from that rate.
	maxGapCount = 8
)

// indexGaps finds the keys of the index that Pebble lacks, since the row table does not know them. The deadlines that were
// recently both set and cancelled are close together, so a few gaps usually cover all. An ingestion invalidates them.
type indexGaps struct {
	gaps      []keyRange // without a row in Pebble
	missCount int        // calls of searchKey since the last flush
	// isSuspended is set from the selection of cold rows until Pebble has them.
	isSuspended bool
}

func (s *indexGaps) resumeSearches() { s.missCount, s.isSuspended = 0, false }

// containsKey reports true only if Pebble has no row of key.
func (s *indexGaps) containsKey(key []byte) bool {
	return slices.ContainsFunc(s.gaps, func(gap keyRange) bool { return bytes.Compare(key, gap.to) < 0 && bytes.Compare(key, gap.from) >= 0 })
}

// searchKey is like containsKey, but may read Pebble.
func (s *indexGaps) searchKey(g *generation, key []byte) bool {
	if s.missCount++; s.isSuspended || s.missCount > maxGapCount && s.missCount%tombstonesPerSearch != 0 {
		return false
	}
	end := g.findGapEnd(key)
	if bytes.Equal(key, end) {
		return false
	}
	s.gaps = slices.Insert(s.gaps[:min(len(s.gaps), maxGapCount-1)], 0, keyRange{from: bytes.Clone(key), to: end})
	return true
}

// findGapEnd returns a key at or above from, such that Pebble has no row between the two.
func (g *generation) findGapEnd(from []byte) []byte {
	openIterator := func(options *pebble.IterOptions) (*pebble.Iterator, hotView, error) {
		iterator, err := g.database.NewIter(options)
		return iterator, hotView{}, err
	}
	end := []byte{from[0] + 1}
	nextKey, err := scanRows(openIterator, from, end, tombstonesPerSearch, func(key, _ []byte) bool {
		end = bytes.Clone(key)
		return false
	})
	if g.store.stopOnError(err); nextKey != nil {
		return nextKey
	}
	return end
}
