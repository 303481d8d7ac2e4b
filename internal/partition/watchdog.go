package partition

import (
	"time"
)

// jobFailureTimeout is how long every attempt of a background job may fail before another site takes over.
const jobFailureTimeout = 2 * time.Second

// Watchdog makes a coordinator resign when one of its background jobs makes no progress, whatever the cause.
// It is not safe for concurrent use.
type Watchdog struct {
	resign       func()
	failingSince time.Time // zero after a success
}

// NewWatchdog returns the Watchdog of the job named jobName.
func (p *Partition) NewWatchdog(jobName string) *Watchdog {
	return &Watchdog{resign: func() {
		p.options.Logger.Warn("a background job makes no progress; asking for another coordinator", "job", jobName)
		p.inbox.addCall(p.replica.ResignCoordination)
	}}
}

// RecordAttempt takes the result of an attempt that ended at now.
func (w *Watchdog) RecordAttempt(now time.Time, hasSucceeded bool) {
	switch {
	case hasSucceeded:
		w.failingSince = time.Time{}
	case w.failingSince.IsZero():
		w.failingSince = now
	case now.Sub(w.failingSince) >= jobFailureTimeout:
		w.failingSince = time.Time{}
		w.resign()
	}
}

// detectBlockedSweep runs at each maintenance, because a sweep that is blocked, as in a disk read, reports no attempt.
// It counts intervals instead of reading a clock, so a pause of the whole process is no stall.
func (p *Partition) detectBlockedSweep() {
	const maxStallCount = int64(jobFailureTimeout / maintenanceInterval)
	if p.sweepStallCount.Add(1) > maxStallCount && p.replica.IsCoordinator() {
		p.sweepStallCount.Store(0)
		p.NewWatchdog("sweep").resign()
	}
}
