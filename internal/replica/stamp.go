package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
)

const (
	// maxStampMargin bounds how much later a key expires because of rule T9, unless the one-way delay is nearly as long.
	maxStampMargin = 200 * time.Millisecond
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

// GetStampMargin returns how long a proposal of this site is expected to take at most to reach its acceptors.
// Any value is safe: a lower one causes retries, and a higher one delays expiry.
func (r *Replica) GetStampMargin() time.Duration {
	e, peers := r.epochs.getLatest(), r.links.getConnectedPeers()
	if e == nil || peers == 0 {
		return 0
	}
	roundTrips := make([]time.Duration, 0, knowledge.MaxSites)
	for site := range peers.All() {
		roundTrips = append(roundTrips, r.peers[site].delay.GetRoundTrip())
	}
	roundTrip := selectRoundTrip(roundTrips, e.getStream(r.site, mainLane).role.Requirement, r.getMajority())
	if delegate := e.getStream(r.site, mainLane).origin; delegate != r.site {
		roundTrip += r.peers[delegate].delay.GetRoundTrip()
	}
	margin := roundTrip + r.limits.StatusInterval
	if r.requests.count > busyRequestCount && len(r.requests.timeouts) > 0 {
		margin = max(margin, r.now.Monotonic-r.requests.timeouts[0].arrivalTime)
	}
	return min(margin, max(maxStampMargin, min(roundTrip, r.roundTimeout)*3/4))
}

// selectRoundTrip returns the median of the peers' roundTrips, or a longer one if requirement needs more than a majority.
func selectRoundTrip(roundTrips []time.Duration, requirement knowledge.Requirement, majority int) time.Duration {
	slices.Sort(roundTrips)
	index, acceptorCount := len(roundTrips)/2, len(roundTrips)+1
	for _, alternative := range requirement {
		acceptorCount = min(acceptorCount, alternative.Acceptors.Count())
	}
	if len(requirement) > 0 && acceptorCount > majority {
		index = max(index, acceptorCount-2)
	}
	return roundTrips[index]
}

// hasOutdatedStamp is false at the site that stamped p, whose clock had not passed the stamp at that time.
func (r *Replica) hasOutdatedStamp(p *proposal) bool {
	return p.stream.id.getSite() != r.site && r.executor.machine.IsStampOutdated(p.payload)
}
