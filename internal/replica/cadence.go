package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
)

// GetDeadline returns the monotonic time at which Step must be called if no input arrives first.
func (r *Replica) GetDeadline() time.Duration {
	switch {
	case r.isSyncing:
		return r.now.Monotonic + r.limits.IdleInterval
	case r.hasSlowLinks():
		return r.lastFlush.Monotonic + max(r.limits.ActiveInterval, r.limits.IdleInterval/2)
	case r.isUrgent:
		return r.lastFlush.Monotonic + r.limits.StatusInterval
	case r.now.Monotonic < r.activeUntil || r.hasDeferredMessage:
		return r.lastFlush.Monotonic + r.limits.ActiveInterval
	case r.isDormant:
		return r.lastFlush.Monotonic + r.limits.DormantInterval
	default:
		return r.lastFlush.Monotonic + r.limits.IdleInterval
	}
}

// A site that commits on any majority waits for one peer: the farthest of its nearest majority. Nearer
// peers have slack and farther ones are not waited for, so those links carry a message every
// Limits.ActiveInterval instead of every flush. See journal/message-cadence.md.

// denseQueueLength is the number of pending proposals on one key from which each of them waits for the
// decision on another site's, so that every link is on the critical path.
const denseQueueLength = 64

// findCriticalPeers returns the peers whose messages this replica's clients wait for.
func (r *Replica) findCriticalPeers() knowledge.SiteSet {
	e := r.getIssuingEpoch()
	if e == nil || e.usesEvidence || e.hasDelegates || r.stable.Epoch != r.getLatestEpochNumber() || r.now.Monotonic < r.keys.denseUntil {
		return r.getOtherSites()
	}
	voters := r.getConnectedPeers() & e.configuration.Scheme.Live
	var storage [knowledge.MaxSites]time.Duration
	delays := storage[:0]
	for site := range voters.All() {
		delays = append(delays, r.peers[site].lateness.getRange().lowest)
	}
	neededCount := r.getMajority() - 1
	if neededCount == 0 || len(delays) < neededCount {
		return r.getOtherSites()
	}
	slices.Sort(delays)
	var critical knowledge.SiteSet
	for site := range voters.All() {
		if (r.peers[site].lateness.getRange().lowest - delays[neededCount-1]).Abs() < r.limits.ActiveInterval {
			critical = critical.With(site)
		}
	}
	return critical
}

// planMessage reports whether this flush sends a message to site, and how many bytes of data that may carry.
// A link without a budget gets only ballots, and a header every Limits.IdleInterval.
func (r *Replica) planMessage(site knowledge.Site, critical knowledge.SiteSet) (budget int, isDue bool) {
	p := &r.peers[site]
	silence, hasBallots := r.now.Monotonic-p.sentAt, len(p.outbox) > 0
	if !critical.Has(site) && !p.header.critical.Has(r.site) && !hasBallots && !p.hasUnsentData && silence < r.limits.ActiveInterval {
		return 0, false
	}
	// A flush takes a fraction of the window, so that a catch-up does not delay the other peers.
	budget = min(r.limits.WindowBytes-p.inFlightBytes, r.limits.WindowBytes/8)
	if r.getSendBudget == nil {
		return budget, true
	}
	p.linkBudget = r.getSendBudget(site)
	p.hasUnsentData = p.hasUnsentData || p.linkBudget <= 0
	return min(budget, p.linkBudget), p.linkBudget > 0 || hasBallots || silence >= r.limits.IdleInterval
}
