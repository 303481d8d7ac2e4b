package transport

import (
	"cmp"
	"time"
)

// BBR keeps sending into a full router, and CUBIC fills a large one for seconds. Neither shows as unsent bytes.
const (
	// The base round trip is the lowest of the last one to two baseWindows.
	baseWindow = 10 * time.Second
	// A queue is assumed if more than congestedLossShare is lost at a round trip of lossyQueueDelay above the base. Loss without a
	// queue is not caused by the load.
	congestedLossShare = 0.02
	lossyQueueDelay    = 25 * time.Millisecond
	// Without loss it takes twice the base plus roundTripSlack, which leaves room for a longer route and for delayed acknowledgements.
	roundTripSlack = 50 * time.Millisecond
	// minTargetExcess exceeds the time between two flushes.
	minTargetExcess = 10 * time.Millisecond
)

// pathMonitor detects queues in the network between two nodes.
type pathMonitor struct {
	previousBase, currentBase time.Duration
	windowStart               time.Time
	normalTime                time.Time     // of the last round trip that was not long
	peakRoundTrip             time.Duration // since normalTime
	queueTime                 time.Time     // of the last round trip that was not near the base
}

func (p *pathMonitor) getBase() time.Duration { return min(p.previousBase, p.currentBase) }

// getTargetRoundTrip bounds the data in flight on a congested path. Its excess over the base lets the rate grow.
func (p *pathMonitor) getTargetRoundTrip() time.Duration {
	return p.getBase() + max(p.getBase()/8, minTargetExcess)
}

// detectQueue takes a sample, and reports whether it shows that the path is congested.
func (p *pathMonitor) detectQueue(now time.Time, roundTrip time.Duration, isLossy bool) bool {
	if now.Sub(p.windowStart) > baseWindow {
		p.previousBase, p.currentBase, p.windowStart = cmp.Or(p.currentBase, roundTrip), roundTrip, now
	}
	p.currentBase = min(p.currentBase, roundTrip)
	if roundTrip > (p.getBase()+p.getTargetRoundTrip())/2 {
		p.queueTime = now
	}
	if roundTrip > 2*p.getBase()+roundTripSlack {
		// The budget drains the sender's own queue within its longest round trip, and half as much again covers TCP's smoothing.
		// A delay that remains is that of the route.
		if p.peakRoundTrip = max(p.peakRoundTrip, roundTrip); now.Sub(p.normalTime) < p.peakRoundTrip*3/2 {
			return true
		}
		p.previousBase, p.currentBase = roundTrip, roundTrip
	}
	p.normalTime, p.peakRoundTrip = now, 0
	return isLossy && roundTrip > p.getBase()+lossyQueueDelay
}
