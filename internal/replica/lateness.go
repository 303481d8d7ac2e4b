package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/order"
)

const (
	// latenessWindow is the length of each of the two windows that the estimator remembers.
	latenessWindow = 500 * time.Millisecond
	// maxLateness caps the estimate, so that a site which was paused is soon closed over again.
	maxLateness = 500 * time.Millisecond
)

// latenessEstimator tracks the recent range of this replica's clock at a message's arrival minus the
// sender's clock at its flush. That includes the sender's sync and backlog, the link and any clock error.
type latenessEstimator struct {
	hasSample         bool
	current, previous latenessRange
	windowStart       time.Duration
}

type latenessRange struct {
	lowest, highest time.Duration
}

func (l *latenessEstimator) addSample(now Clock, sent order.Timestamp, sendDelay time.Duration) {
	if now.Timestamp == 0 || sent == 0 {
		return
	}
	sample := min(now.Timestamp.Sub(sent)+sendDelay, maxLateness)
	only := latenessRange{sample, sample}
	switch {
	case !l.hasSample:
		*l = latenessEstimator{hasSample: true, current: only, previous: only, windowStart: now.Monotonic}
	case now.Monotonic-l.windowStart > latenessWindow:
		l.previous, l.current, l.windowStart = l.current, only, now.Monotonic
	default:
		l.current = latenessRange{min(l.current.lowest, sample), max(l.current.highest, sample)}
	}
}

func (l *latenessEstimator) getRange() latenessRange {
	if !l.hasSample {
		return latenessRange{maxLateness, maxLateness}
	}
	return latenessRange{min(l.current.lowest, l.previous.lowest), max(l.current.highest, l.previous.highest)}
}
