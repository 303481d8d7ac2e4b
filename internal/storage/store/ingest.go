package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ingestedTableSize = 32 << 20
	// ingestedBytesPerSync limits the dirty data that the log's fdatasync can queue behind.
	ingestedBytesPerSync = 512 << 10
	lastLevel            = 6
	// maxRunCount bounds the runs of a generation, as does Cache.getRunLimit.
	maxRunCount              = 1024
	minRunBytes, maxRunBytes = 2 << 20, 256 << 20
	// stallPollInterval is how often an ingestion checks whether level 0 is below maxSublevels again.
	stallPollInterval = 10 * time.Millisecond
)

// tableWriter writes ascending Pebble keys to sorted tables, and ingests them atomically. The tables
// that a crash leaves behind are replaced by the next ones.
type tableWriter struct {
	generation *generation
	// batchNumber distinguishes the files of the writers that exist together.
	batchNumber int
	// ingestionID, unless it is empty, becomes a property of the tables.
	ingestionID ingestionID
	paths       []string
	table       *sstable.Writer
	tableSize   int
	spanEnd     []byte // nil in the last span
}

// prepareTable starts a table unless the open one can take key.
func (w *tableWriter) prepareTable(key []byte) error {
	if w.table == nil || w.tableSize >= ingestedTableSize || w.spanEnd != nil && bytes.Compare(key, w.spanEnd) >= 0 {
		return w.startTable(key)
	}
	return nil
}

func (w *tableWriter) addRow(key, value []byte, exists bool) error {
	if err := w.prepareTable(key); err != nil {
		return err
	}
	w.tableSize += len(key) + len(value)
	if !exists {
		return w.table.Delete(key)
	}
	return w.table.Set(key, value)
}

// addRuns adds the newest version of each row of runs.
func (w *tableWriter) addRuns(runs []*run) error {
	for merger := newRunMerger(runs, nil); merger.nextKey != nil; {
		if err := w.addRow(merger.popRow()); err != nil {
			return err
		}
	}
	return nil
}

func (w *tableWriter) startTable(firstKey []byte) error {
	if err := w.closeTable(); err != nil {
		return err
	}
	g := w.generation
	fileSystem := g.store.options.FileSystem
	path := fileSystem.PathJoin(g.store.getPath(g.number.getName()), fmt.Sprintf("loaded-%d-%d", w.batchNumber, len(w.paths)))
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(newBufferedFile(file), vfs.SyncingFileOptions{BytesPerSync: ingestedBytesPerSync})
	options := g.store.buildPebbleOptions()
	if w.ingestionID != "" {
		options.BlockPropertyCollectors = append(options.BlockPropertyCollectors, func() sstable.BlockPropertyCollector { return w.ingestionID })
	}
	options.EnsureDefaults()
	// The options of the last level would mark tombstones as obsolete, and iterators would skip them.
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, g.database.TableFormat()))
	w.paths, w.tableSize, w.spanEnd = append(w.paths, path), 0, g.scheduler.spans.getSpanEnd(firstKey)
	return nil
}

// closeTable syncs and closes the table being written, if there is one.
func (w *tableWriter) closeTable() error {
	table := w.table
	if table == nil {
		return nil
	}
	w.table = nil
	return table.Close()
}

// ingestTables makes the rows, of which there must be one, visible and durable.
func (w *tableWriter) ingestTables() error {
	if err := w.closeTable(); err != nil {
		return err
	}
	defer w.generation.scheduler.requestCheck()
	return w.generation.database.Ingest(context.Background(), w.paths)
}

// getRuns returns the runs, oldest first. If openView is not nil, it is called while they cannot change,
// so that they are a correct overlay for the view of the database that it opens.
func (g *generation) getRuns(openView func()) []*run {
	g.runMutex.Lock()
	defer g.runMutex.Unlock()
	if openView != nil {
		openView()
	}
	return g.runs
}

// appendRun applies a batch without Pebble's memtable, whose skip list costs more than a merge. It returns
// the fraction of their bounds that the runs have reached.
func (g *generation) appendRun(r *run) (fillRatio float64) {
	g.runMutex.Lock()
	defer g.runMutex.Unlock()
	g.runs = append(g.runs, r)
	g.countRunLocked(r)
	limitBytes := g.store.options.Cache.getRunLimit(g.longestValueBytes)
	return max(float64(len(g.runs))/maxRunCount, float64(g.runBytes)/float64(limitBytes))
}

func (g *generation) countRunLocked(r *run) {
	g.runBytes, g.longestValueBytes = g.runBytes+len(r.data), max(g.longestValueBytes, r.longestValueBytes)
}

// boundRuns ingests the runs in the background from half of their bounds, so that the writer waits only at a bound,
// and only for the ingestion in progress.
func (g *generation) boundRuns(fillRatio float64) {
	if fillRatio >= 1 {
		g.ingestMutex.Lock()
	} else if fillRatio < 0.5 || !g.ingestMutex.TryLock() {
		return
	}
	g.referenceCount.Add(1)
	g.store.background.Go(func() {
		defer g.releaseReference()
		defer g.ingestMutex.Unlock()
		g.store.stopOnError(g.ingestRunsLocked())
	})
}

// ingestRuns moves the runs to Pebble, durably. Their last header is in the same ingestion.
func (g *generation) ingestRuns() error {
	g.ingestMutex.Lock()
	defer g.ingestMutex.Unlock()
	return g.ingestRunsLocked()
}

func (g *generation) countSublevels() int { return int(g.database.Metrics().Levels[0].Sublevels) }

func (g *generation) ingestRunsLocked() error {
	runs := g.getRuns(nil)
	if len(runs) == 0 {
		return nil
	}
	for g.countSublevels() >= maxSublevels {
		time.Sleep(stallPollInterval)
	}
	writer := flush{tableWriter: tableWriter{generation: g}}
	if g.store.table.HasEvicted() {
		writer.ingestionID = newIngestionID()
	}
	if err := writer.writeRuns(runs); err != nil {
		return err
	}
	if err := writer.ingestTables(); err != nil {
		return err
	}
	ingestions := writer.appendIngestion(g.ingestions, min(g.countSublevels(), maxDeferredSublevels))
	g.runMutex.Lock()
	defer g.runMutex.Unlock()
	g.runs, g.ingestions = slices.Clone(g.runs[len(runs):]), ingestions
	g.runBytes, g.longestValueBytes = 0, 0
	for _, r := range g.runs {
		g.countRunLocked(r)
	}
	return nil
}
