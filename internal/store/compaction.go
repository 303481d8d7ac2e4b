package store

import (
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// While no row has been evicted from the table, point reads do not depend on the depth of level 0.
// Compactions are then deferred, so that each rewrite of a row below it absorbs many flushes.
const (
	// maxDeferredSublevels bounds the tables that a scan merges.
	maxDeferredSublevels = 64
	// deferrableBytes is the size of level 0 that is deferred however small the other levels are.
	deferrableBytes = 64 << 20
	// eagerSublevels is the depth of level 0 at which it is compacted after an eviction.
	eagerSublevels = 4
	// maxSublevels is the depth at which writes wait for a compaction.
	maxSublevels = 4 * maxDeferredSublevels
)

// compactionScheduler grants one compaction at a time to one database. It is its own grant handle.
type compactionScheduler struct {
	store    *pebbleStore
	spans    spanSet
	requests chan struct{}
	finished chan struct{}
	stop     chan struct{}
	worker   sync.WaitGroup
}

func newCompactionScheduler(s *pebbleStore) *compactionScheduler {
	return &compactionScheduler{store: s, requests: make(chan struct{}, 1), finished: make(chan struct{}, 1), stop: make(chan struct{})}
}

// startWorker follows pebble.Open.
func (c *compactionScheduler) startWorker(database *pebble.DB) {
	c.worker.Go(func() {
		c.splitSpans(database)
		for c.waitForSignal(c.requests) {
			for c.splitSpans(database); c.isCompactionDue(database) && database.Schedule(c); c.splitSpans(database) {
				if !c.waitForSignal(c.finished) {
					return
				}
			}
		}
	})
}

func (c *compactionScheduler) splitSpans(database *pebble.DB) {
	levels, err := database.SSTables()
	c.store.stopOnError(err)
	c.spans.splitSpans(levels[lastLevel])
}

// waitForSignal reports false once the database is closing.
func (c *compactionScheduler) waitForSignal(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-c.stop:
		return false
	}
}

func (c *compactionScheduler) isCompactionDue(database *pebble.DB) bool {
	if c.store.table.HasEvicted() {
		return true
	}
	levels := &database.Metrics().Levels
	var lowerBytes int64
	for level := 1; level < len(levels); level++ {
		lowerBytes += levels[level].TablesSize
	}
	// A warm-up reads every level, so the size is bounded in proportion to the table.
	maxDeferredBytes := max(lowerBytes/2, c.store.options.Cache.getTableLimit()-lowerBytes, deferrableBytes)
	return int(levels[0].Sublevels) >= maxDeferredSublevels || levels[0].TablesSize >= maxDeferredBytes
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

func (c *compactionScheduler) Started()                                          {}
func (c *compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
func (c *compactionScheduler) Done()                                             { c.finished <- struct{}{} }

// MeasureCPU is called throughout a compaction. Yielding lets a partition loop that shares the
// processor run before Go's preemption at 10 ms.
func (c *compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind) { runtime.Gosched() }
