package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// A lost packet stalls a link for a round trip. This file keeps that from being treated as a failure on long links, where a retry
// or a new epoch takes much of a request's timeout. None of it affects safety. See journal/bugs/retransmissions-exclude-distant-sites.md.
const (
	// retransmissionMemory is how long a link counts as lossy after a retransmission.
	retransmissionMemory = 30 * time.Second
	// A link whose round trip is at most minLossyRoundTrip never does, since a request's timeout covers ten of them.
	minLossyRoundTrip = 250 * time.Millisecond
)

// A link with frequent loss carries fewer packets, and its data also takes a second path. See journal/design/packet-loss.md.
const (
	// Scheduling delays resemble the retransmissions of a link with a round trip below minDetectedRoundTrip.
	minDetectedRoundTrip = 25 * time.Millisecond
	// Retransmissions fill a leaky bucket that holds maxRecentCount, and loses one in recentRoundTrips.
	recentRoundTrips, maxRecentCount = 30, 3
	// Such a link carries maxMessagesPerRoundTrip, so a loss of 1% stalls it for about a sixth of the time.
	maxMessagesPerRoundTrip = 16
)

// retransmissionDetector recognizes a lost packet on the link from a peer: a message is about a round trip late, although
// its sender kept flushing.
type retransmissionDetector struct {
	lastDelay  time.Duration // of the last message, beyond that of its predecessor
	lossyUntil time.Duration
	// The leaky bucket is empty at recentUntil, and would be at frequentUntil without the last retransmission.
	recentUntil, frequentUntil time.Duration
}

// recordMessage takes a message that was flushed flushInterval after its predecessor, and that ended a silence. A slow sync
// also delays a message, but the next flush waits for it, so only the following message tells the two apart.
func (d *retransmissionDetector) recordMessage(now, silence, flushInterval, roundTrip time.Duration) {
	if roundTrip > minDetectedRoundTrip && (d.lastDelay-roundTrip).Abs() < roundTrip/2 && flushInterval < d.lastDelay/2 {
		d.frequentUntil = min(d.recentUntil, now+maxRecentCount*recentRoundTrips*roundTrip)
		d.recentUntil = max(d.frequentUntil, now) + recentRoundTrips*roundTrip
		if roundTrip > minLossyRoundTrip {
			d.lossyUntil = now + retransmissionMemory
		}
	}
	d.lastDelay = silence - flushInterval
}

func (d *retransmissionDetector) isLossy(now time.Duration) bool { return now < d.lossyUntil }

func (d *retransmissionDetector) hasFrequentLoss(now time.Duration) bool {
	return now < d.frequentUntil
}

// getMinMessageInterval does not apply to ballots, or to a backlog.
func (p *peer) getMinMessageInterval(limits *Limits) time.Duration {
	if p.header.hasFrequentLoss {
		return min(p.delay.GetRoundTrip()/maxMessagesPerRoundTrip, limits.IdleInterval)
	}
	return 0
}

// updateLossyLinks runs after the connected sites have been recomputed.
func (r *Replica) updateLossyLinks() {
	r.links.hasLossyLink = false
	for site := range r.links.heard.All() {
		r.links.hasLossyLink = r.links.hasLossyLink || r.peers[site].retransmissions.isLossy(r.now.Monotonic)
	}
	for site := range r.getOtherSites().All() {
		if !r.links.hasLossyLink || r.isReachable(site) {
			r.peers[site].graceStart = r.now.Monotonic
		}
	}
}

// mayRegainMajority reports whether retransmissions can explain that site is unreachable: it has been so for less than
// the stall timeout, and some site still hears it.
func (r *Replica) mayRegainMajority(site knowledge.Site) bool {
	if !r.links.hasLossyLink || r.now.Monotonic-r.peers[site].graceStart >= r.getStallTimeout() {
		return false
	}
	heard := r.links.heard
	for peerSite := range r.links.heard.Without(r.site).All() {
		heard |= r.peers[peerSite].header.heard
	}
	return heard.Has(site)
}

// getHighestTransit returns the transit within which the proposals of origin are expected. One lossy link makes it allow for a
// retransmission on every link, since a link's own first one is recognized only after its proposals were closed over.
func (r *Replica) getHighestTransit(origin knowledge.Site) time.Duration {
	delay := &r.peers[origin].delay
	transit := delay.GetTransit()
	if r.links.hasLossyLink {
		return max(transit.Highest, transit.Lowest+delay.GetRoundTrip())
	}
	return transit.Highest
}
