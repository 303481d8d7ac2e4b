package store

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// tombstonesPerSearch bounds the searches of a flush for a gap in the index, and the keys that each examines.
const tombstonesPerSearch = 1024

// flush writes the newest version of each row of some runs. It needs ingestMutex.
type flush struct {
	tableWriter
	hashes []uint64 // for the filter of the ingestion, if that has an identifier
	// Pebble has no row from the key of the last search up to gapEnd.
	gapEnd []byte
	// searchDelay is the number of tombstones beyond gapEnd that are written before the next search.
	searchDelay int
}

func (f *flush) writeRuns(runs []*run) error {
	for merger := newRunMerger(runs, nil); merger.nextKey != nil; {
		key, value, exists := merger.popRow()
		isIndexRow := isIndexKey(f.generation.store, key[1:])
		if isIndexRow && !exists && merger.hasHiddenVersion && f.isKnownAbsent(key[1:]) {
			continue
		}
		if !isIndexRow && f.ingestionID != "" {
			f.hashes = append(f.hashes, maphash.Bytes(filterSeed, key[1:]))
		}
		if err := f.addRow(key, value, exists); err != nil {
			return err
		}
	}
	return nil
}

// isKnownAbsent reports true only if Pebble has no row of key, whose tombstone is then needless. Keys must ascend.
// The deadlines that were both set and cancelled since the last flush are close together, so one search usually covers all.
func (f *flush) isKnownAbsent(key []byte) bool {
	if bytes.Compare(key, f.gapEnd) < 0 {
		return true
	}
	if f.searchDelay--; f.searchDelay >= 0 {
		return false
	}
	f.gapEnd, f.searchDelay = f.findGapEnd(key), tombstonesPerSearch
	return bytes.Compare(key, f.gapEnd) < 0
}

// findGapEnd returns a key at or above from, such that Pebble has no row between the two.
func (f *flush) findGapEnd(from []byte) []byte {
	openIterator := func(options *pebble.IterOptions) (*pebble.Iterator, []*run, error) {
		iterator, err := f.generation.database.NewIter(options)
		return iterator, nil, err
	}
	end := []byte{from[0] + 1}
	nextKey, err := scanRows(openIterator, from, end, tombstonesPerSearch, func(key, _ []byte) bool {
		end = bytes.Clone(key)
		return false
	})
	if f.generation.store.stopOnError(err); nextKey != nil {
		return nextKey
	}
	return end
}

// appendIngestion appends the flush's ingestion to recent, if it has an identifier, and keeps the last keptCount of the others.
func (f *flush) appendIngestion(recent []ingestion, keptCount int) []ingestion {
	if f.ingestionID == "" {
		return nil
	}
	added := ingestion{f.ingestionID, newKeyFilter(len(f.hashes))}
	for _, hash := range f.hashes {
		added.filter.addHash(hash)
	}
	return slices.Concat(recent[max(len(recent)-keptCount, 0):], []ingestion{added})
}
