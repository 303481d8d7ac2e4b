package store

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minCompactionRate is the bytes a second that a compaction writes at a debt of 1 or less.
	minCompactionRate = 8 << 20
	// rateDoublingDebt is the additional debt that doubles the rate.
	rateDoublingDebt = 0.25
	// unpacedDebt is a debt at which the rate exceeds that of any disk.
	unpacedDebt compactionDebt = 6
	// deletionSpeedup is the ratio of the rate at which tables are deleted to that of compactions.
	deletionSpeedup = 8
	// minPause bounds the wake-ups of a paced goroutine, and the time that it may catch up in a burst.
	minPause = 20 * time.Millisecond
)

// compactionDebt is 1 when a merge becomes due, and rises as it falls behind.
type compactionDebt float64

// computeRate returns the bytes a second of a compaction. The rate grows exponentially with the debt,
// so it settles at the lowest one that keeps up with the writes.
func (d compactionDebt) computeRate() int64 {
	return int64(minCompactionRate * math.Exp2(float64(min(max(d, 1), unpacedDebt)-1)/rateDoublingDebt))
}

// pacer limits the rate of disk operations, since a burst of them delays the log's syncs.
type pacer struct {
	bytesPerSecond atomic.Int64    // 0 is unlimited
	stop           <-chan struct{} // ends the pacing

	mutex      sync.Mutex
	resumeTime time.Time
}

// computePause accounts for byteCount bytes, and returns the time to wait before the next ones.
func (p *pacer) computePause(byteCount int64, now time.Time) time.Duration {
	bytesPerSecond := p.bytesPerSecond.Load()
	if bytesPerSecond == 0 {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if earliest := now.Add(-minPause); p.resumeTime.Before(earliest) {
		p.resumeTime = earliest
	}
	p.resumeTime = p.resumeTime.Add(time.Duration(float64(byteCount) / float64(bytesPerSecond) * float64(time.Second)))
	if pause := p.resumeTime.Sub(now); pause >= minPause {
		return pause
	}
	return 0
}

func (p *pacer) waitForBytes(byteCount int64) {
	if pause := p.computePause(byteCount, time.Now()); pause > 0 {
		select {
		case <-time.After(pause):
		case <-p.stop:
		}
	}
}
