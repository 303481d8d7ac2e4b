package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
)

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

// GetStampMargin returns how long a proposal of this site is expected to travel to the last acceptor that it needs, and
// a margin for its sync and its queueing. Any values are safe: lower ones cause retries, and higher ones delay expiry.
func (r *Replica) GetStampMargin() (transitTime, margin time.Duration) {
	e, peers := r.epochs.getLatest(), r.links.getConnectedPeers()
	if e == nil || peers == 0 {
		return 0, 0
	}
	s, roundTrip := e.getStream(r.site, mainLane), r.getLongestRoundTrip(peers)
	for _, alternative := range s.role.Requirement {
		if acceptors := alternative.Acceptors.Without(r.site); peers.HasAll(acceptors) {
			roundTrip = min(roundTrip, r.getLongestRoundTrip(acceptors))
		}
	}
	if s.origin != r.site { // The delegate's path to an acceptor is at most that through this site.
		roundTrip += 2 * r.peers[s.origin].delay.GetRoundTrip()
	}
	margin = min(roundTrip, baseStampMargin) + r.limits.StatusInterval
	if r.requests.count > busyRequestCount && len(r.requests.timeouts) > 0 {
		margin = max(margin, r.now.Monotonic-r.requests.timeouts[0].arrivalTime-max(roundTrip-margin, 0))
	}
	return min(roundTrip/2, r.roundTimeout), min(margin, maxStampMargin)
}

func (r *Replica) getLongestRoundTrip(peers knowledge.SiteSet) (longest time.Duration) {
	for site := range peers.All() {
		longest = max(longest, r.peers[site].delay.GetRoundTrip())
	}
	return longest
}

// hasOutdatedStamp is false at the site that stamped p, whose clock had not passed the stamp at that time.
func (r *Replica) hasOutdatedStamp(p *proposal) bool {
	return p.stream.id.getSite() != r.site && r.executor.machine.IsStampOutdated(p.payload)
}
