package telemetry

import (
	"sync"
	"time"
)

// maxWindowPoints bounds the points of a Window. A further one replaces the oldest.
const maxWindowPoints = 6

// Activity describes the operations of a recent period. A detoured one counts at its client's node, and any other at its replica.
type Activity struct {
	Seconds float64 `json:"seconds"`
	// Milliseconds holds the latencies of each class.
	Milliseconds  [ClassCount][]Bucket `json:"milliseconds"`
	OneTripWrites uint64               `json:"one_trip_writes"`
	Refusals      uint64               `json:"refusals"`
}

// Window turns cumulative counts into those of the last few periods. It is safe for concurrent use.
type Window struct {
	mutex  sync.Mutex
	points []windowPoint
}

type windowPoint struct {
	time         time.Time
	counts       *Counts
	refusalCount uint64
}

// AddPoint records the cumulative counts at now. It takes ownership of counts.
func (w *Window) AddPoint(now time.Time, counts *Counts, refusalCount uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.points = append(w.points[max(0, len(w.points)+1-maxWindowPoints):], windowPoint{now, counts, refusalCount})
}

// GetActivity returns the difference between the newest and the oldest point.
func (w *Window) GetActivity() Activity {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.points) == 0 {
		return Activity{}
	}
	oldest, newest := w.points[0], w.points[len(w.points)-1]
	activity := Activity{
		Seconds:       newest.time.Sub(oldest.time).Seconds(),
		OneTripWrites: newest.counts.getClientOneTripWrites() - oldest.counts.getClientOneTripWrites(),
		Refusals:      newest.refusalCount - oldest.refusalCount,
	}
	for class := range ClassCount {
		histogram := newest.counts.getClientLatencies(class)
		histogram.SubtractHistogram(oldest.counts.getClientLatencies(class))
		activity.Milliseconds[class] = histogram.GetBuckets()
	}
	return activity
}
