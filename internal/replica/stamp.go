package replica

import "time"

const (
	// These bound how much later a key expires because of rule T9, without and with queueing.
	baseStampMargin, maxStampMargin = 50 * time.Millisecond, 200 * time.Millisecond
	// Above busyRequestCount unfinished requests, the margin covers queueing, because retries would add to it.
	busyRequestCount = 64
)

// Stamper is the part of a StateMachine that dates proposals (rules T4 and T9).
type Stamper interface {
	// StampPayload returns what an attempt that starts now proposes for the payload of a request that arrived requestAge
	// ago, or false if it must wait. With isTransitSlow it waits until the result cannot become outdated.
	StampPayload(payload []byte, requestAge time.Duration, isTransitSlow bool) (stamped []byte, ok bool)
	// IsStampOutdated reports whether this replica's clock has passed a stamp, and so cannot confirm it.
	IsStampOutdated(stamped []byte) bool
}

// GetStampMargin returns how long a proposal of this site is expected to travel to the farthest peer, whose vote a failover may need, and
// a margin for its sync and its queueing. Any values are safe: lower ones cause retries, and higher ones delay expiry.
func (r *Replica) GetStampMargin() (transitTime, margin time.Duration) {
	e, peers := r.epochs.getLatest(), r.links.getConnectedPeers()
	if e == nil || peers == 0 {
		return 0, 0
	}
	var roundTrip time.Duration
	for site := range peers.All() {
		roundTrip = max(roundTrip, r.peers[site].delay.GetRoundTrip())
	}
	if delegate := e.getStream(r.site, mainLane).origin; delegate != r.site { // Its path to an acceptor is at most that through this site.
		roundTrip += 2 * r.peers[delegate].delay.GetRoundTrip()
	}
	margin = min(roundTrip, baseStampMargin) + r.limits.StatusInterval
	if r.requests.count > busyRequestCount && len(r.requests.timeouts) > 0 {
		margin = max(margin, r.now.Monotonic-r.requests.timeouts[0].arrivalTime-max(roundTrip-margin, 0))
	}
	return min(roundTrip/2, r.roundTimeout), min(margin, maxStampMargin)
}

// hasOutdatedStamp is false at the site that stamped p, whose clock had not passed the stamp at that time.
func (r *Replica) hasOutdatedStamp(p *proposal) bool {
	return p.stream.id.getSite() != r.site && r.executor.machine.IsStampOutdated(p.payload)
}
