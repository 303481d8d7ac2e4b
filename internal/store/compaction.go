package store

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// While no row has been evicted from the table, point reads do not depend on the depth of level 0.
// Compactions are then deferred, so that each rewrite of a row below it absorbs many flushes.
const (
	// maxDeferredSublevels bounds the tables that a scan merges.
	maxDeferredSublevels = 64
	// deferrableBytes is the size of level 0 that is deferred however small the other levels are.
	deferrableBytes = 512 << 20
	// eagerSublevels is the depth of level 0 at which it is compacted after an eviction.
	eagerSublevels = 32
	// minSublevels is the depth below which Pebble compacts no level 0, whatever its size.
	minSublevels = 4
	// maxSublevels is the depth at which writes wait for a compaction.
	maxSublevels = 4 * maxDeferredSublevels
	// minReclaimedBytes is the size of the smallest store that is compacted for its tombstones.
	minReclaimedBytes = 128 << 20
	// garbageSampleCount rows are read to estimate the share of a store's bytes that are deleted.
	garbageSampleCount = 16
)

// yieldInterval bounds the yields of a compaction, since each can wake a thread.
const yieldInterval = 500 * time.Microsecond

// compactionScheduler grants one compaction at a time to one database, and paces it. It is its own grant handle.
type compactionScheduler struct {
	store    *pebbleStore
	spans    spanSet
	requests chan struct{}
	finished chan struct{}
	stop     chan struct{}
	worker   sync.WaitGroup
	// isReclaiming is set during a compaction of all levels.
	isReclaiming atomic.Bool

	writePacer, deletionPacer pacer
	writtenBytes              uint64 // by the running compaction
	yieldTime                 time.Time
}

func newCompactionScheduler(s *pebbleStore) *compactionScheduler {
	c := &compactionScheduler{store: s, requests: make(chan struct{}, 1), finished: make(chan struct{}, 1), stop: make(chan struct{})}
	c.writePacer.stop, c.deletionPacer.stop = c.stop, c.stop
	return c
}

// startWorker follows pebble.Open, and precedes the first write.
func (c *compactionScheduler) startWorker(database *pebble.DB) {
	c.spans.restoreSpans(c.listTables(database))
	c.worker.Go(func() { c.runWorker(database) })
}

func (c *compactionScheduler) runWorker(database *pebble.DB) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for isCompacting := false; ; {
		levels := c.listTables(database)
		garbageDebt := c.computeGarbageDebt(database, slices.Concat(levels...))
		debt := max(c.computeDebt(database), garbageDebt)
		c.writePacer.bytesPerSecond.Store(debt.computeRate())
		c.deletionPacer.bytesPerSecond.Store(deletionSpeedup * debt.computeRate())
		if !isCompacting {
			c.spans.splitSpans(levels[lastLevel])
			if garbageDebt >= 1 && !c.isReclaiming.Swap(true) {
				c.worker.Go(func() { c.reclaimGarbage(ctx, database) })
			}
			isCompacting = (debt >= 1 || c.isReclaiming.Load()) && database.Schedule(c)
		}
		select {
		case <-c.requests:
		case <-c.finished:
			isCompacting = false
		case <-c.stop:
			return
		}
	}
}

// computeGarbageDebt reaches 1 when tombstones hide half of the rows and a third of the bytes, which neither the depth
// nor the size of level 0 shows. It omits the tombstones that are newer than a snapshot, since a compaction would keep their rows.
func (c *compactionScheduler) computeGarbageDebt(database *pebble.DB, tables []pebble.SSTableInfo) compactionDebt {
	if sumTableBytes(tables) < minReclaimedBytes {
		return 0
	}
	var entryCount, tombstoneCount uint64
	snapshots := database.Metrics().Snapshots
	for index := range tables {
		statistics := &tables[index].TableStats
		if statistics.NumEntries == 0 { // Pebble loads them in the background.
			return 0
		}
		entryCount += statistics.NumEntries
		if snapshots.Count == 0 || tables[index].LargestSeqNum < snapshots.EarliestSeqNum {
			tombstoneCount += statistics.NumDeletions
		}
	}
	debt := 2 * compactionDebt(tombstoneCount) / compactionDebt(max(entryCount-tombstoneCount, tombstoneCount, 1))
	if debt < 1 {
		return debt
	}
	return min(debt, 3*compactionDebt(c.countDeletedSamples(database, tables))/garbageSampleCount)
}

// countDeletedSamples selects tables in proportion to their sizes, and reads the last row of each. That row filled
// its table, so it too is selected in proportion to its size.
func (c *compactionScheduler) countDeletedSamples(database *pebble.DB, tables []pebble.SSTableInfo) (deletedCount uint64) {
	var offset uint64
	stride := sumTableBytes(tables) / garbageSampleCount
	for index := range tables {
		table := &tables[index]
		sampleCount := (offset+table.Size)/stride - offset/stride
		if offset += table.Size; sampleCount == 0 {
			continue
		}
		key := table.Largest.UserKey
		if bytes.Equal(key, headerKey) {
			key = table.Smallest.UserKey
		}
		_, closer, err := database.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			deletedCount += sampleCount
			continue
		}
		c.store.stopOnError(err)
		c.store.stopOnError(closer.Close())
	}
	return deletedCount
}

// reclaimGarbage requests manual compactions, because Pebble picks none for a level 0 below minSublevels.
func (c *compactionScheduler) reclaimGarbage(ctx context.Context, database *pebble.DB) {
	defer c.isReclaiming.Store(false)
	if err := database.Compact(ctx, []byte{rowPrefix}, headerKey, true); ctx.Err() == nil {
		c.store.stopOnError(err)
	}
}

func (c *compactionScheduler) listTables(database *pebble.DB) (levels [][]pebble.SSTableInfo) {
	levels, err := database.SSTables()
	c.store.stopOnError(err)
	return levels
}

func (c *compactionScheduler) computeDebt(database *pebble.DB) compactionDebt {
	levels := &database.Metrics().Levels
	var lowerBytes int64
	var debt compactionDebt
	for level := 1; level <= lastLevel; level++ {
		if lowerBytes += levels[level].TablesSize; level < lastLevel {
			debt = max(debt, compactionDebt(levels[level].FillFactor))
		}
	}
	dueSublevels := maxDeferredSublevels
	if c.store.table.HasEvicted() {
		dueSublevels = eagerSublevels
	}
	// Spans come from the last level, so a level 0 that outgrew it would consist of tables that cross them.
	dueBytes := max(lowerBytes/2, deferrableBytes)
	return max(debt, compactionDebt(levels[0].Sublevels)/compactionDebt(dueSublevels), compactionDebt(levels[0].TablesSize)/compactionDebt(dueBytes))
}

func (c *compactionScheduler) Register(int, pebble.DBForCompaction) {}

func (c *compactionScheduler) Unregister() {
	close(c.stop)
	c.worker.Wait()
}

// TrySchedule leaves the decision to the worker, because the caller holds the mutex that Metrics needs.
func (c *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	c.requestCheck()
	return false, nil
}

// UpdateGetAllowedWithoutPermission is called after each flush.
func (c *compactionScheduler) UpdateGetAllowedWithoutPermission() { c.requestCheck() }

func (c *compactionScheduler) requestCheck() {
	select {
	case c.requests <- struct{}{}:
	default:
	}
}

func (c *compactionScheduler) Started() { c.writtenBytes = 0 }
func (c *compactionScheduler) Done()    { c.finished <- struct{}{} }

// CumulativeStats is called by a compaction every 128 rows and after each table.
func (c *compactionScheduler) CumulativeStats(statistics pebble.CompactionGrantHandleStats) {
	if statistics.CumWriteBytes > c.writtenBytes { // an estimate, which may decrease
		c.writePacer.waitForBytes(int64(statistics.CumWriteBytes - c.writtenBytes))
		c.writtenBytes = statistics.CumWriteBytes
	}
}

// MeasureCPU is called throughout a compaction, by each of its goroutines. Yielding lets a partition loop that shares the
// processor run before Go's preemption at 10 ms.
func (c *compactionScheduler) MeasureCPU(kind pebble.CompactionGoroutineKind) {
	if kind == pebble.CompactionGoroutinePrimary && time.Since(c.yieldTime) >= yieldInterval {
		runtime.Gosched()
		c.yieldTime = time.Now()
	}
}
