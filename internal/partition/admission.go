package partition

import "time"

const (
	admissionWindow = 50 * time.Millisecond
	// maxStepGap is the mean time between steps above which the loop is saturated. A loop that keeps up
	// with a thousand requests in flight steps about once a millisecond.
	maxStepGap = 8 * time.Millisecond
	// saturationDelay is how long the loop must stay saturated before it limits anything, so that a burst
	// or a scheduling delay has no effect.
	saturationDelay = 250 * time.Millisecond
	minRequestLimit = 1024
	// An operation above the limit waits, which slows a bulk load down without errors. After
	// maxAdmissionWait, or behind maxWaitingCount others, it gets -OVERLOADED.
	maxAdmissionWait = time.Second
	maxWaitingCount  = 1 << 15
)

// admission limits a partition's requests in flight to what its processor can serve. It reacts to the
// loop falling behind, not to latency, which also rises when a site fails. See journal/admission.md.
type admission struct {
	requestCount int
	limit        int          // zero for none
	waiting      []submission // in order of arrival

	windowStart   time.Duration
	stepCount     int
	saturatedTime time.Duration
}

// recordStep adjusts the limit at the end of each window: down while the loop is saturated, and up
// again while it is not.
func (a *admission) recordStep(now time.Duration) {
	a.stepCount++
	elapsed := now - a.windowStart
	if elapsed < admissionWindow {
		return
	}
	isSaturated := elapsed > time.Duration(a.stepCount)*maxStepGap && a.requestCount > minRequestLimit/2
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
	case a.limit > 2*a.requestCount && len(a.waiting) == 0:
		a.limit = 0
	default:
		a.limit += a.limit / 32
	}
	a.windowStart, a.stepCount = now, 0
}

// admitOperations passes each waiting or arrived operation to start, in order, as far as the limit allows,
// and to shed if it cannot wait. finishRequest must follow each start.
func (a *admission) admitOperations(now time.Duration, arrived []submission, start, shed func(*submission)) {
	for index := range arrived {
		arrived[index].arrivalTime = now
	}
	pending := arrived
	if len(a.waiting) > 0 {
		a.waiting = append(a.waiting, arrived...)
		pending = a.waiting
	}
	for ; len(pending) > 0; pending = pending[1:] {
		mustShed := now-pending[0].arrivalTime > maxAdmissionWait || len(pending) > maxWaitingCount && a.isFull()
		if a.isFull() && !mustShed {
			break
		}
		if mustShed {
			shed(&pending[0])
		} else {
			a.requestCount++
			start(&pending[0])
		}
		pending[0] = submission{}
	}
	if len(a.waiting) == 0 {
		pending = append([]submission(nil), pending...) // The caller reuses arrived.
	}
	a.waiting = pending
}

func (a *admission) isFull() bool { return a.limit != 0 && a.requestCount >= a.limit }

func (a *admission) finishRequest() { a.requestCount-- }
