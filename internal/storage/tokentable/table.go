// Package tokentable stores a partition's rows of kind rowformat.RowCompactToken.
//
// A token is written once, is rarely read, and expires at about the same time as its neighbours. The table
// therefore appends sorted runs to one file for each range of deadlines, merges only small runs, and deletes whole
// files. An index of fingerprints answers the lookup of an absent token from memory, or with one read once it exceeds its limit.
//
// The table has no log. Each change returns writes to its manifest, which includes the runs that are in no file
// yet, and the caller applies those atomically with the partition's other rows.
package tokentable

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/rowtable"
)

const (
	// prefetchDistance is how many keys ahead a loop prefetches their slots of the index.
	prefetchDistance = 16
	// prefetchCount is the number of lookups whose cache misses overlap.
	prefetchCount = 64
	// firstMemorySequence exceeds the sequence of every run in a file, which is the offset of its end.
	firstMemorySequence = 1 << 62
)

// ErrCorrupted reports that a file has other content than was written.
var ErrCorrupted = errors.New("corrupted token file")

// Write sets or deletes one row.
type Write = rowtable.Write

// Table is a map from the storage keys of tokens to their records. A key exists in at most one segment.
// Reads are safe at any time. The caller serializes the methods that return manifest writes with
// each other, and with StartSpill and StartCleanup.
type Table struct {
	fileSystem vfs.FS
	directory  string
	index      *index

	// mutex is held to change the following fields and their segments and groups, and by concurrent readers.
	mutex    sync.RWMutex
	segments map[int64]*segment // by end
	groups   []*group           // by number; nil for a number that is retired or free
	// freeNumbers have no entry in the index.
	freeNumbers []groupNumber

	lastSegmentNumber, lastSequence uint64
	builder                         runBuilder
	dropped                         []*segment // since the last StartCleanup
	cleanup                         Cleanup
}

// New returns an empty table whose files will be in directory.
func New(fileSystem vfs.FS, directory string) *Table {
	t := &Table{
		fileSystem: fileSystem, directory: directory, index: newIndex(fileSystem, directory),
		segments: map[int64]*segment{}, groups: []*group{nil}, lastSequence: firstMemorySequence,
	}
	t.cleanup.table = t
	return t
}

// Close frees the index, after which every key is absent. Views stay valid.
func (t *Table) Close() { t.index.freeShards() }

// GetIndexSize returns the bytes of the index, which is all but a few percent of the table's memory.
func (t *Table) GetIndexSize() int64 { return t.index.sizeBytes.Load() }

// LimitIndex moves entries of the index to files until its size is at most limitBytes. It is safe at any time.
func (t *Table) LimitIndex(limitBytes int64) error { return t.index.evictShards(limitBytes) }

// GetFileBytes returns the size of the segments' files.
func (t *Table) GetFileBytes() (byteCount uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, s := range t.segments {
		byteCount += s.fileSize
	}
	return byteCount
}

// ListSummaries returns a summary of each segment.
func (t *Table) ListSummaries() (summaries []rowformat.TokenSummary) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, s := range t.segments {
		summaries = append(summaries, s.getCorrectedSummary())
	}
	return summaries
}

func (t *Table) countRecords() (recordCount uint64) {
	for _, s := range t.segments {
		recordCount += s.recordCount
	}
	return recordCount
}

// PrefetchRows starts to load the parts of the index for rows into the processor's cache.
func (t *Table) PrefetchRows(rows []*rowkey.Lookup) {
	var hashes [prefetchCount]uint64
	for group := range slices.Chunk(rows, prefetchCount) {
		for index, row := range group {
			hashes[index] = xxhash.Sum64(row.Key)
		}
		t.index.prefetchHashes(hashes[:len(group)])
	}
}

// GetResident is Get without I/O. If isKnown is false, the caller must use Get.
func (t *Table) GetResident(key []byte) (value []byte, isKnown bool) {
	value, err := t.findValue(key, false, nil)
	return value, err == nil
}

// Get returns the value of key, which the caller must not modify, or nil if it is absent.
func (t *Table) Get(key []byte) ([]byte, error) { return t.findValue(key, true, nil) }

var errNotResident = errors.New("the key may be in a file")

func (t *Table) findValue(key []byte, canReadFile bool, blocks blockCache) ([]byte, error) {
	numbers, err := t.index.findGroups(xxhash.Sum64(key), canReadFile)
	if err != nil || len(numbers) == 0 {
		return nil, err
	}
	view := t.newGroupView(numbers)
	defer view.Close()
	slices.SortFunc(view.runs, func(a, b *run) int { return cmp.Compare(a.sequence, b.sequence) })
	var deletedIn []*segment
	for _, r := range slices.Backward(view.runs) {
		if slices.Contains(deletedIn, r.segment) {
			continue
		}
		if r.data == nil && !canReadFile {
			return nil, errNotResident
		}
		value, isFound, err := r.findRecord(key, blocks)
		if err != nil || len(value) > 0 {
			return value, err
		}
		if isFound {
			deletedIn = append(deletedIn, r.segment)
		}
	}
	return nil, nil
}

func (t *Table) newGroupView(numbers []groupNumber) (view View) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, number := range numbers {
		if g := t.groups[number]; g != nil {
			g.runs[0].segment.readerCount.Add(1)
			view.segments, view.runs = append(view.segments, g.runs[0].segment), append(view.runs, g.runs...)
		}
	}
	return view
}
