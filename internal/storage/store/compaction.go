package store

import (
	"context"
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
	// eagerSublevels is the depth of level 0 at which it is compacted after an eviction. Pebble picks no
	// shallower level 0 by itself, because its own picks precede a manual compaction, and would starve that under load.
	eagerSublevels = 32
	// maxSublevels is the depth at which writes wait for a compaction.
	maxSublevels = 4 * maxDeferredSublevels
)

const (
	// yieldInterval bounds the yields of a compaction, since each can wake a thread.
	yieldInterval = 500 * time.Microsecond
	// The next computeGarbageDebt is delayed by garbageDelayFactor times the duration of the last, up to maxGarbageDelay.
	garbageDelayFactor, maxGarbageDelay = 50, 2 * time.Second
)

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
	// sample, unless it is nil, made no compaction due. Compactions add no garbage, so it serves until the next ingestion.
	sample atomic.Pointer[garbageSample]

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
func (c *compactionScheduler) startWorker(g *generation) {
	c.spans.restoreSpans(c.listTables(g.database))
	c.worker.Go(func() { c.runWorker(g) })
}

func (c *compactionScheduler) runWorker(g *generation) {
	database := g.database
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var garbageDebt compactionDebt // constant during a compaction of all levels
	var nextGarbageTime time.Time
	for isCompacting := false; ; {
		isReclaiming := c.isReclaiming.Load()
		levels := c.listTables(database)
		var garbageChecks <-chan time.Time
		switch checkTime := time.Now(); {
		case isReclaiming:
		case checkTime.Before(nextGarbageTime):
			garbageDebt, garbageChecks = 0, time.After(nextGarbageTime.Sub(checkTime))
		default:
			garbageDebt = c.computeGarbageDebt(database, slices.Concat(levels...))
			nextGarbageTime = checkTime.Add(min(garbageDelayFactor*time.Since(checkTime), maxGarbageDelay))
		}
		level0Debt, lowerDebt := c.computeDebts(database)
		debt := max(level0Debt, lowerDebt, garbageDebt)
		c.writePacer.bytesPerSecond.Store(debt.computeRate())
		c.deletionPacer.bytesPerSecond.Store(deletionSpeedup * debt.computeRate())
		if !isCompacting {
			c.spans.splitSpans(levels[lastLevel])
			isCompacting = (debt >= 1 || c.isReclaiming.Load()) && database.Schedule(c)
			if (garbageDebt >= 1 || level0Debt >= 1 && !isCompacting) && !isReclaiming && !c.isReclaiming.Swap(true) {
				c.worker.Go(func() { c.reclaimGarbage(ctx, g) })
			}
		}
		select {
		case <-c.requests:
		case <-garbageChecks:
		case <-c.finished:
			isCompacting = false
		case <-c.stop:
			return
		}
	}
}

// reclaimGarbage requests manual compactions of all levels, because Pebble picks none for a level 0 below eagerSublevels.
func (c *compactionScheduler) reclaimGarbage(ctx context.Context, g *generation) {
	c.store.stopOnError(g.requestRewrites())
	if err := g.database.Compact(ctx, []byte{rowPrefix}, headerKey, true); ctx.Err() == nil {
		c.store.stopOnError(err)
	}
	// The worker has not measured the garbage meanwhile. Without new tables, a check could only repeat this compaction.
	if c.isReclaiming.Store(false); g.countSublevels() > 0 {
		c.requestCheck()
	}
}

func (c *compactionScheduler) listTables(database *pebble.DB) (levels [][]pebble.SSTableInfo) {
	levels, err := database.SSTables()
	c.store.stopOnError(err)
	return levels
}

func (c *compactionScheduler) computeDebts(database *pebble.DB) (level0Debt, lowerDebt compactionDebt) {
	levels := &database.Metrics().Levels
	var lowerBytes int64
	for level := 1; level <= lastLevel; level++ {
		if lowerBytes += levels[level].TablesSize; level < lastLevel {
			lowerDebt = max(lowerDebt, compactionDebt(levels[level].FillFactor))
		}
	}
	dueSublevels := maxDeferredSublevels
	if c.store.table.HasEvicted() {
		dueSublevels = eagerSublevels
	}
	// Spans come from the last level, so a level 0 that outgrew it would consist of tables that cross them.
	dueBytes := max(lowerBytes/2, deferrableBytes)
	return max(compactionDebt(levels[0].Sublevels)/compactionDebt(dueSublevels), compactionDebt(levels[0].TablesSize)/compactionDebt(dueBytes)), lowerDebt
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
