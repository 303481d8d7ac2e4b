package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A later command takes its timestamp from another clock. So this file converts the deadline of a client's write
// by the clocks of a majority, and a protocol clock that is ahead does not postpone it (rule 7).

// protocolSlewDivisor bounds how much slower than the monotonic clock a protocol clock runs.
const protocolSlewDivisor = 20

// clockSample is the time of a peer's header, and that of its arrival.
type clockSample struct {
	time       order.Timestamp
	receivedAt time.Duration
}

// computeLowerBound returns a time that the sampled clock has reached at monotonic, whatever the delay of the sample.
func (s clockSample) computeLowerBound(monotonic time.Duration) order.Timestamp {
	elapsed := monotonic - s.receivedAt
	return s.time.Add(elapsed - elapsed/protocolSlewDivisor)
}

// recordClock keeps the header time with the highest lower bound, so that a queue on the link does not lower that.
func (p *peer) recordClock(now Clock, sent order.Timestamp, isNewBoot bool) {
	if isNewBoot || sent > p.clock.computeLowerBound(now.Monotonic) {
		p.clock = clockSample{sent, now.Monotonic}
	}
}

// computeReachedTime returns a time that the protocol clocks of a majority have reached, this replica's among them.
// In a leased epoch the true time has reached it too, since a local read takes its position from that.
func (r *Replica) computeReachedTime(e *epoch) order.Timestamp {
	var storage [knowledge.MaxSites]order.Timestamp
	times := storage[:r.siteCount]
	for site := range r.getOtherSites().All() {
		times[site] = r.peers[site].clock.computeLowerBound(r.now.Monotonic)
	}
	times[r.site] = order.MaxTimestamp
	slices.Sort(times)
	reached := min(r.now.Timestamp, times[r.siteCount-r.getMajority()])
	if e.isLeased() && r.now.Earliest != 0 {
		return min(reached, r.getLowerTime(e))
	}
	return reached
}

// computeAttemptDeadline returns the deadline of an attempt of q that starts in this flush.
func (r *Replica) computeAttemptDeadline(q *request) order.Timestamp {
	if !q.isClientWrite() {
		return q.convertDeadline(r.now)
	}
	return q.convertDeadline(Clock{Monotonic: r.now.Monotonic, Timestamp: r.requests.reachedTime})
}

// correctTimeoutBound follows the reply of site to b. If each other replier's clock was certainly ahead of this one when b was
// sent, as after a freeze, it takes the timeout bound from the earliest of them. With right clocks no reply shows that.
func (r *Replica) correctTimeoutBound(b *barrier, site knowledge.Site) {
	if replyTime := r.peers[site].header.time; site != r.site && b.replierTime != 0 {
		if b.replierTime = min(b.replierTime, replyTime); replyTime.Add(b.sentAt-r.now.Monotonic-deadlineMargin) <= b.timeoutBound {
			b.replierTime = 0
		}
	}
	if b.replierTime != 0 && b.replierTime != order.MaxTimestamp && r.getRepliers(b).Count() >= r.getMajority() {
		b.timeoutBound, b.replierTime = b.replierTime.Add(-deadlineMargin), 0
		b.readUpperBound = max(b.readUpperBound, b.timeoutBound)
	}
}

// isClientWrite reports whether a router can answer q with -UNKNOWN.
func (q *request) isClientWrite() bool { return !q.IsRead && q.Deadline != 0 }

// hasFutureHorizon reports whether a clock error has closed this site's stream in e so far ahead that no new write can start.
func (r *Replica) hasFutureHorizon(e *epoch) bool {
	if e == nil {
		return false
	}
	horizon := e.getStream(r.site, mainLane).horizon
	return horizon != order.MaxTimestamp && e.missesDeadline(horizon, false, r.now.Timestamp.Add(r.getRequestTimeout()))
}
