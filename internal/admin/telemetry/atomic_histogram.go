package telemetry

import (
	"sync/atomic"
	"time"
)

// AtomicHistogram is a Histogram of durations that is safe for concurrent use.
type AtomicHistogram struct {
	microsecondSum atomic.Int64 // Nanoseconds would overflow within weeks.
	counts         [bucketCount]atomic.Uint64
}

// AddDuration counts one duration.
func (h *AtomicHistogram) AddDuration(duration time.Duration) {
	h.counts[getBucketIndex(ConvertToMilliseconds(duration))].Add(1)
	h.microsecondSum.Add(duration.Microseconds())
}

// TakeSnapshot returns the durations in milliseconds.
func (h *AtomicHistogram) TakeSnapshot() *Histogram {
	snapshot := &Histogram{sum: float64(h.microsecondSum.Load()) * ConvertToMilliseconds(time.Microsecond)}
	for index := range h.counts {
		snapshot.counts[index] = h.counts[index].Load()
	}
	return snapshot
}
