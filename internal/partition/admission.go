package partition

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/router"
)

const (
	admissionWindow = 50 * time.Millisecond
	// maxStepGap is the mean time between steps above which the loop is saturated. A loop that keeps up
	// with a thousand requests in flight steps at least once a millisecond.
	maxStepGap = 8 * time.Millisecond
	// saturationDelay is how long the loop must stay saturated before it sheds, so that a burst or a
	// scheduling delay refuses nothing.
	saturationDelay = 250 * time.Millisecond
	// The limit on requests in flight stays between these.
	minRequestLimit, maxRequestLimit = 1024, 1 << 16
	// maxExemptSessions is the number of connections that are never shed if they are the only ones. Their
	// own limits slow them down, so a bulk load needs no retries.
	maxExemptSessions = 2
)

// admission limits a partition's requests in flight to what its processor can serve. It reacts to the
// loop falling behind, not to latency, which also rises when a site fails. See journal/admission.md.
type admission struct {
	requestCount int
	// limit is zero while nothing is shed.
	limit int

	windowStart   time.Duration
	stepCount     int
	sessions      []router.Session // the first distinct ones in this window, one more than are exempt
	saturatedTime time.Duration
}

// recordStep adjusts the limit at the end of each window: down by a fraction while the loop is saturated,
// and up again while it is not.
func (a *admission) recordStep(now time.Duration) {
	a.stepCount++
	elapsed := now - a.windowStart
	if elapsed < admissionWindow {
		return
	}
	isSaturated := elapsed > time.Duration(a.stepCount)*maxStepGap && a.requestCount > minRequestLimit/2 &&
		len(a.sessions) > maxExemptSessions
	if isSaturated {
		a.saturatedTime += min(elapsed, saturationDelay/2)
	} else {
		a.saturatedTime = 0
	}
	switch {
	case isSaturated && a.limit != 0:
		a.limit = max(min(a.limit, a.requestCount)*7/8, minRequestLimit)
	case a.saturatedTime >= saturationDelay:
		a.limit = max(a.requestCount/2, minRequestLimit)
	case a.limit > 2*a.requestCount || a.limit >= maxRequestLimit:
		a.limit = 0
	default:
		a.limit += a.limit / 32
	}
	a.windowStart, a.stepCount, a.sessions = now, 0, a.sessions[:0]
}

// admitRequest counts a request of session and returns true, unless it must be shed.
func (a *admission) admitRequest(session router.Session) bool {
	if len(a.sessions) <= maxExemptSessions && !slices.Contains(a.sessions, session) {
		a.sessions = append(a.sessions, session)
	}
	if a.limit != 0 && a.requestCount >= a.limit {
		return false
	}
	a.requestCount++
	return true
}

func (a *admission) finishRequest() { a.requestCount-- }
