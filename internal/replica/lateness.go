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

// latenessEstimator tracks the recent maximum of this replica's clock at a message's arrival minus the
// sender's clock at its flush. That includes the sender's sync, the link and any clock error.
type latenessEstimator struct {
	hasSample         bool
	current, previous time.Duration
	windowStart       time.Duration
}

func (l *latenessEstimator) addSample(now Clock, sent order.Timestamp) {
	if now.Timestamp == 0 || sent == 0 {
		return
	}
	sample := min(now.Timestamp.Sub(sent), maxLateness)
	switch {
	case !l.hasSample:
		*l = latenessEstimator{hasSample: true, current: sample, previous: sample, windowStart: now.Monotonic}
	case now.Monotonic-l.windowStart > latenessWindow:
		l.previous, l.current, l.windowStart = l.current, sample, now.Monotonic
	default:
		l.current = max(l.current, sample)
	}
}

func (l *latenessEstimator) getEstimate() time.Duration {
	if !l.hasSample {
		return maxLateness
	}
	return max(l.current, l.previous)
}
