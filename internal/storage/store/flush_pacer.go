package store

import (
	"sync/atomic"
	"time"
)

const (
	// A paced flush pauses for flushPauseFactor times each flushStepDuration of work.
	flushStepDuration, flushPauseFactor = 2 * time.Millisecond, 3
	rowsPerClockReading                 = 256
	// maxPacedFlushDuration bounds what a pause adds to a shutdown, and to the log that a replica retains.
	maxPacedFlushDuration = 2 * time.Second
)

// flushPacer spreads a periodic flush over up to half of its period. At full speed it takes a processor for half a second, in
// which a node near its capacity falls behind. See journal/design/threads-on-shared-machines.md.
type flushPacer struct {
	// endTime is nil without pacing.
	endTime atomic.Pointer[time.Time]
	// startTime is that of the latest periodic flush, and needs the store's closeMutex.
	startTime time.Time

	// These need flushMutex.
	stepStartTime time.Time
	rowCount      int
}

func (p *flushPacer) startPacing(now time.Time) {
	p.endTime.Store(new(now.Add(min(now.Sub(p.startTime)/2, maxPacedFlushDuration))))
	p.startTime = now
}

// endPacing lets the running flush continue at full speed. Any goroutine may call it.
func (p *flushPacer) endPacing() { p.endTime.Store(nil) }

func (p *flushPacer) countRow() {
	if p.rowCount++; p.rowCount%rowsPerClockReading == 0 {
		p.pauseAfterStep()
	}
}

func (p *flushPacer) pauseAfterStep() {
	if now, endTime := time.Now(), p.endTime.Load(); endTime != nil && now.Before(*endTime) && now.Sub(p.stepStartTime) >= flushStepDuration {
		time.Sleep(flushPauseFactor * min(now.Sub(p.stepStartTime), 2*flushStepDuration))
		p.stepStartTime = time.Now()
	}
}
