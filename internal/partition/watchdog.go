package partition

import (
	"sync/atomic"
	"time"
)

const (
	// jobFailureTimeout is how long every attempt of a background job may fail before another site takes over.
	jobFailureTimeout = 2 * time.Second
	maxFailingCount   = int64(jobFailureTimeout / maintenanceInterval)
)

// Watchdog makes a coordinator resign when one of its background jobs is blocked for its timeout, or fails every
// attempt for jobFailureTimeout. It counts the loop's maintenance intervals instead of reading a clock, so a pause of the
// whole process is no stall. It is safe for concurrent use.
type Watchdog struct {
	jobName         string
	maxBlockedCount int64
	// blockedCount is the number of intervals since the last progress or attempt.
	blockedCount atomic.Int64
	// failingCount is 0 after a success, and otherwise 1 plus the intervals since the first failure.
	failingCount atomic.Int64
	// hasFailed is set by a failure at which failingCount exceeds maxFailingCount.
	hasFailed atomic.Bool
}

func newWatchdog(jobName string, timeout time.Duration) *Watchdog {
	return &Watchdog{jobName: jobName, maxBlockedCount: int64(timeout / maintenanceInterval)}
}

// StartWatchdog watches the job named jobName until StopWatchdog. timeout must exceed the job's longest
// step or pause, or no site could finish it.
func (p *Partition) StartWatchdog(jobName string, timeout time.Duration) *Watchdog {
	watchdog := newWatchdog(jobName, timeout)
	p.watchdogs.Store(watchdog, nil)
	return watchdog
}

// StopWatchdog ends the effect of watchdog.
func (p *Partition) StopWatchdog(watchdog *Watchdog) { p.watchdogs.Delete(watchdog) }

// RecordProgress notes that the job is not blocked. A job without work calls it too.
func (w *Watchdog) RecordProgress() { w.blockedCount.Store(0) }

// RecordAttempt takes the result of an attempt that has just ended.
func (w *Watchdog) RecordAttempt(hasSucceeded bool) {
	w.RecordProgress()
	if hasSucceeded {
		w.failingCount.Store(0)
	} else {
		w.failingCount.CompareAndSwap(0, 1)
	}
	w.hasFailed.Store(w.failingCount.Load() > maxFailingCount)
}

// countInterval reports whether the coordinator is to resign. Each term of the role, and each resignation, restarts the timeout.
func (w *Watchdog) countInterval(isCoordinator bool) (shouldResign bool) {
	if count := w.failingCount.Load(); count > 0 {
		w.failingCount.CompareAndSwap(count, count+1)
	}
	shouldResign = isCoordinator && (w.blockedCount.Add(1) > w.maxBlockedCount || w.hasFailed.Load())
	if shouldResign || !isCoordinator {
		w.RecordAttempt(true)
	}
	return shouldResign
}

// checkWatchdogs runs at each maintenance.
func (p *Partition) checkWatchdogs() {
	for key := range p.watchdogs.Range {
		if watchdog := key.(*Watchdog); watchdog.countInterval(p.replica.IsCoordinator()) {
			p.options.Logger.Warn("a background job makes no progress; asking for another coordinator", "job", watchdog.jobName)
			p.replica.ResignCoordination()
		}
	}
}
