package store

import (
	"bytes"
	"hash/maphash"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/storage/rowtable"
)

// A flush makes batches durable in a change file. A row is cold, and moves from the hot rows to Pebble,
// once the file of its last change is among the oldest. These invariants hold between flushes:
//
//  1. Pebble under the hot rows under the dirty ones has the rows of the last batch, and Pebble under the change files those of the last flushed one.
//  2. The last version of a hot or dirty row is in the file that it names, or else that is the open file.
//  3. Pebble has no row of a key whose version in memory or in a change file has isInsertion.
//     The row table cannot see a tombstone in a bucket, so that of a record is always dirty.
//  4. Pebble's header is that of the batch before the first change file.
const (
	// maxChangeFileCount bounds the flushes for which an unchanged row stays hot.
	maxChangeFileCount = 16
	// changeBytesPerHotByte bounds the change files, which Open reads, relative to Cache.getHotLimit.
	changeBytesPerHotByte = 3
	// prunedBucketsPerStep bounds the time for which a flush holds runMutex.
	prunedBucketsPerStep = 128
	// cleanedRowsPerStep does that for writeMutex.
	cleanedRowsPerStep = 2048
)

// coldPolicy selects the rows that a flush moves to Pebble.
type coldPolicy bool

const (
	moveColdRows coldPolicy = false
	moveAllRows  coldPolicy = true
)

// flush writes the unflushed batches to a change file, and the cold rows to Pebble. It needs ingestMutex.
type flush struct {
	tableWriter
	runs []*run
	// files has the change files, and a last element for runs, which gets no file if all are cold.
	files []changeFile
	// The rows of the first coldCount files move to Pebble. Those are the files before firstHotFile.
	coldCount    int
	firstHotFile fileNumber
	view         hotView // after the last of runs; open only if coldCount is positive
	coldRows     *rowtable.DirtyCursor
	sortEntries  func()
	hashes       []uint64 // for the filter of the ingestion, if that has an identifier
}

// startFlush ends the open file and selects the cold rows. It returns nil if there is nothing to write.
func (g *generation) startFlush(policy coldPolicy) *flush {
	table := g.store.table
	g.store.writeMutex.Lock()
	defer g.store.writeMutex.Unlock()
	g.runMutex.Lock()
	defer g.runMutex.Unlock()
	var added changeFile
	switch {
	case !g.isCurrent():
		return nil
	case len(g.runs) > 0:
		added = changeFile{decodeBatchCount(g.runs[0].getHeaderValue()), bytes.Clone(g.runs[len(g.runs)-1].getHeaderValue()), g.hot.bytesByFile[g.hot.openFile] + table.CountDirtyBytes(1)}
	case policy == moveAllRows && len(g.changeFiles) > 0:
		added.headerValue = g.changeFiles[len(g.changeFiles)-1].headerValue
	default:
		return nil
	}
	f := &flush{tableWriter: tableWriter{generation: g}, runs: g.runs, files: append(slices.Clip(g.changeFiles), added)}
	if f.selectColdRows(policy); f.coldCount > 0 {
		f.view = g.hot.openView()
		g.gaps = indexGaps{isSuspended: true}
	}
	f.view.dirtyRows, f.sortEntries = table.SealFile(len(f.files) - f.coldCount)
	f.firstHotFile = g.hot.firstFile + fileNumber(f.coldCount)
	g.hot.firstFile, g.hot.openFile, g.longRows = f.firstHotFile, g.hot.openFile+1, nil
	return f
}

// computeFillRatio returns the largest fraction of its bound that the hot rows or the change files would reach.
func (f *flush) computeFillRatio() float64 {
	g, fileBytes := f.generation, 0
	for _, file := range f.files[f.coldCount:] {
		fileBytes += file.byteCount
	}
	byteCount := max(g.hot.countBytesFrom(g.hot.firstFile+fileNumber(f.coldCount))+g.store.table.CountDirtyBytes(len(f.files)-f.coldCount), fileBytes/changeBytesPerHotByte)
	return max(float64(len(f.files)-f.coldCount)/maxChangeFileCount, float64(byteCount)/float64(g.store.options.Cache.getHotLimit()))
}

// selectColdRows sets coldCount. At a bound it goes down to half of that, since each ingestion adds a sublevel.
// An idle store moves every row, so that it frees their memory, and compactions free the space of the deleted ones.
// So does one that crashed between a change file and its ingestion, since repeated crashes would otherwise add files without bound.
func (f *flush) selectColdRows(policy coldPolicy) {
	hasChanges := slices.ContainsFunc(f.runs, func(r *run) bool { return r.getRowCount() > 1 })
	if policy == moveAllRows || !hasChanges || len(f.generation.changeFiles) > maxChangeFileCount {
		f.coldCount = len(f.files)
	} else if f.computeFillRatio() > 1 {
		for f.coldCount < len(f.files) && f.computeFillRatio() > 0.5 {
			f.coldCount++
		}
	}
}

func (f *flush) addColdRow(key, value []byte, exists bool) error {
	isIndexRow := isIndexKey(f.generation.store, key[1:])
	if !isIndexRow && f.ingestionID != "" {
		f.hashes = append(f.hashes, maphash.Bytes(filterSeed, key[1:]))
	}
	return f.addRow(key, value, exists)
}

// writeFiles makes the batches durable.
func (f *flush) writeFiles() error {
	defer f.view.closeView()
	f.sortEntries()
	f.coldRows = f.view.dirtyRows.NewCursor(nil, nil)
	// The tables lack the cold rows that the new batches replaced, so those batches must be durable first.
	if f.coldCount < len(f.files) {
		if err := f.generation.writeChangeFile(&f.files[len(f.files)-1], f.runs); err != nil {
			return err
		}
	}
	if f.coldCount == 0 {
		return nil
	}
	return f.ingestColdRows(f.files[f.coldCount-1].headerValue)
}

func (f *flush) ingestColdRows(headerValue []byte) error {
	if f.generation.store.table.HasEvicted() {
		f.ingestionID = newIngestionID()
	}
	cursor := hotCursor{dirtyCursor: f.coldRows, buckets: bucketCursor{isSkipped: func(file fileNumber) bool { return !file.isBefore(f.firstHotFile) }}}
	for cursor.seekKey(f.view.bucketDirectory, nil); cursor.nextKey != nil; cursor.skipRow() {
		if err := f.addColdRow(cursor.getRow()); err != nil {
			return err
		}
	}
	if err := f.addRow(headerKey, headerValue, true); err != nil {
		return err
	}
	for f.generation.countSublevels() >= maxSublevels {
		time.Sleep(stallPollInterval)
	}
	return f.ingestTables()
}

// flushRuns makes every applied batch durable.
func (g *generation) flushRuns(policy coldPolicy) error {
	g.ingestMutex.Lock()
	defer g.ingestMutex.Unlock()
	return g.flushRunsLocked(policy)
}

func (g *generation) flushRunsLocked(policy coldPolicy) error {
	f := g.startFlush(policy)
	if f == nil {
		return nil
	}
	g.store.stopOnError(f.writeFiles()) // No other flush may follow one whose change file is neither listed nor absent.
	obsoleteFiles, ingestions := g.changeFiles[:min(f.coldCount, len(g.changeFiles))], g.ingestions
	if g.changeFiles = f.files[f.coldCount:]; f.coldCount > 0 {
		ingestions = f.appendIngestion(ingestions, min(g.countSublevels(), maxDeferredSublevels))
	}
	g.removeRuns(len(f.runs), ingestions)
	for index, isPruned := 0, false; !isPruned; isPruned = index == 0 {
		g.runMutex.Lock()
		index = g.hot.pruneBuckets(index, prunedBucketsPerStep, f.coldCount > 0)
		g.runMutex.Unlock()
	}
	// A cold row in a bucket may be older than a dirty one, so it is removed first.
	for hasMore := true; hasMore; {
		g.store.writeMutex.Lock()
		hasMore = g.isCurrent() && g.store.table.CleanRows(f.coldRows, cleanedRowsPerStep)
		g.store.writeMutex.Unlock()
	}
	for _, r := range f.runs { // applyFillsLocked has not read them since writeMutex was locked.
		runPool.Put(r)
	}
	for _, file := range obsoleteFiles {
		if err := g.store.options.FileSystem.Remove(g.getPath(file.getName())); err != nil {
			return err
		}
	}
	return nil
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
