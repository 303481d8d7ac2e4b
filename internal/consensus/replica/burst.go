package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// A burst of requests queues on the links. The measured delays show that only a round trip later, when the voters have
// rejected its last time bounds. None of this affects safety. See journal/bugs/burst-outdates-its-stamps.md.

// Requests for more than 1/burstBudgetDivisor of the links' budget start a burst.
const burstBudgetDivisor = 4

// computeBudgetFraction returns the fraction of a link's budget that this flush may spend on requests. A message arrives only as a
// whole, and the entire budget can take longer than the close slack. But the budget follows the recent rate, so a constant fraction
// would lower that rate at each of a series of late flushes. The fraction is therefore proportional to the wait for this flush.
func (r *Replica) computeBudgetFraction() float64 {
	var wait time.Duration
	if unassigned := r.requests.unassigned; len(unassigned) > 0 {
		wait = min(r.now.Monotonic-unassigned[0].arrivalTime, r.getFlushDuration())
	}
	return min(max(float64(wait)/float64(r.limits.ActiveInterval), 1)/burstBudgetDivisor, 1)
}

// DetectBurst runs between Submit and Step. It reports whether the submitted requests have raised GetBurstMargin.
func (r *Replica) DetectBurst(now Clock) bool {
	t := &r.requests
	if t.count <= busyRequestCount || r.getSendBudget == nil || r.hasSlowLinks() { // On slow links, time bounds are confirmed first.
		return false
	}
	unassignedBytes := len(t.unassigned) * t.byteCount / t.count
	excessBytes := findLimitingLoad(r, 0, func(site knowledge.Site, _ bool) int {
		return unassignedBytes - r.peers[site].linkBudget/burstBudgetDivisor
	})
	if excessBytes > 0 {
		t.burstEnd = now.Monotonic + MaxLinkDelay
	}
	return excessBytes > 0
}

// GetBurstMargin returns the limit of GetTimeBoundsMargin during a burst, and otherwise zero.
func (r *Replica) GetBurstMargin() time.Duration {
	e, peers := r.epochs.getLatest(), r.links.getConnectedPeers()
	if r.now.Monotonic >= r.requests.burstEnd || e == nil || peers == 0 {
		return 0
	}
	return r.computeTimeBoundsMarginLimit(e, peers)
}
