package store

import (
	"crypto/rand"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// filterBitsPerKey gives a keyFilter about 0.1% of false positives.
const filterBitsPerKey = 24

var filterSeed = maphash.MakeSeed()

// keyFilter is a bloom filter of hashes with filterSeed. The bits of each are in one word.
type keyFilter []uint64

func newKeyFilter(keyCount int) keyFilter { return make(keyFilter, 1+keyCount*filterBitsPerKey/64) }

func (f keyFilter) getWord(hash uint64) *uint64 { return &f[hash>>32*uint64(len(f))>>32] }

func (f keyFilter) addHash(hash uint64) { *f.getWord(hash) |= newFilterProbe(hash).bits }

// filterProbe is the part of a lookup that is the same for every filter.
type filterProbe struct{ hash, bits uint64 }

func newFilterProbe(hash uint64) filterProbe {
	return filterProbe{hash, 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63) | 1<<(hash>>30&63)}
}

// excludesAll reports whether none of probes was added. Their cache misses overlap.
func (f keyFilter) excludesAll(probes ...filterProbe) bool {
	for _, probe := range probes {
		if *f.getWord(probe.hash)&probe.bits == probe.bits {
			return false
		}
	}
	return true
}

// Pebble would consult a table's own filter in every sublevel of level 0, one cache miss at a time. So the store has a filter for each
// recent ingestion, whose tables carry its identifier as a block property, and an iterator skips those that have none of its keys.
// No table that a compaction writes has the property.
const ingestionProperty = "onetrip.ingestion"

// ingestionID is random, so that it differs from those of earlier processes. It implements
// sstable.BlockPropertyCollector, as a property of each table and an empty one of each block.
type ingestionID string

func newIngestionID() ingestionID { return ingestionID(rand.Text()) }

func (id ingestionID) FinishTable(buffer []byte) ([]byte, error)           { return append(buffer, id...), nil }
func (ingestionID) Name() string                                           { return ingestionProperty }
func (ingestionID) AddPointKey(sstable.InternalKey, []byte) error          { return nil }
func (ingestionID) AddRangeKeys(sstable.Span) error                        { return nil }
func (ingestionID) AddCollectedWithSuffixReplacement(_, _, _ []byte) error { return nil }
func (ingestionID) SupportsSuffixReplacement() bool                        { return false }
func (ingestionID) FinishDataBlock(buffer []byte) ([]byte, error)          { return buffer, nil }
func (ingestionID) FinishIndexBlock(buffer []byte) ([]byte, error)         { return buffer, nil }
func (ingestionID) AddPrevDataBlockToIndexBlock()                          {}

// ingestion has the keys of the rows and tombstones of one flush, apart from those of the index.
type ingestion struct {
	id     ingestionID
	filter keyFilter
}

// skippedIngestions implements pebble.BlockPropertyFilter.
type skippedIngestions []ingestionID

func (skippedIngestions) Name() string { return ingestionProperty }

func (s skippedIngestions) Intersects(property []byte) (bool, error) {
	return !slices.ContainsFunc(s, func(id ingestionID) bool { return string(id) == string(property) }), nil
}

func (s skippedIngestions) SyntheticSuffixIntersects(property, _ []byte) (bool, error) {
	return s.Intersects(property)
}

// findSkippedIngestions returns the recent ingestions that have none of the keys of probes.
func (g *generation) findSkippedIngestions(probes []filterProbe) skippedIngestions {
	g.runMutex.Lock()
	recent := g.ingestions
	g.runMutex.Unlock()
	skipped := make(skippedIngestions, 0, len(recent))
	for _, ingested := range recent {
		if ingested.filter.excludesAll(probes...) {
			skipped = append(skipped, ingested.id)
		}
	}
	return skipped
}
