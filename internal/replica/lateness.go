package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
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
	sample := now.Timestamp.Sub(sent) + sendDelay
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
	uncapped := l.getUncappedRange()
	return latenessRange{min(uncapped.lowest, maxLateness), min(uncapped.highest, maxLateness)}
}

func (l *latenessEstimator) getUncappedRange() latenessRange {
	if !l.hasSample {
		return latenessRange{maxLateness, maxLateness}
	}
	return latenessRange{min(l.current.lowest, l.previous.lowest), max(l.current.highest, l.previous.highest)}
}

// computeCommonLateness returns the lateness that more than half of the connected peers have had throughout the
// last windows. Beyond the links' delay, that is how far this replica's clock is ahead, or its inputs are delayed.
func (r *Replica) computeCommonLateness() time.Duration {
	var storage [knowledge.MaxSites]time.Duration
	delays := storage[:0]
	for site := range r.getConnectedPeers().All() {
		delays = append(delays, r.peers[site].lateness.getUncappedRange().lowest)
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// computeLatenessLimit returns the highest lateness that this replica's closes allow for. With a fixed limit, a replica
// whose clock is ahead would reject every proposal, and block each stream that needs its acceptance.
func (r *Replica) computeLatenessLimit() time.Duration {
	return max(maxLateness, r.computeCommonLateness()+maxLateness/2)
}
