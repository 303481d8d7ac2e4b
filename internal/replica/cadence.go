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

// dormancy is the part of a Replica that decides when its partition is unused. None of it affects safety.
//
// A dormant replica flushes, and so closes its streams, only every Limits.DormantInterval. The first write
// then waits until every origin has received it and closed past it. See journal/idle-cost.md.
type dormancy struct {
	wokenAt   time.Duration
	isDormant bool // as announced by the last flush
}

// wake postpones dormancy. A peer that is merely awake must not cause it, or two would keep each other awake.
func (r *Replica) wake(now Clock) { r.wokenAt = now.Monotonic }

func (r *Replica) updateDormancy() {
	isChangingEpoch := r.isWaiting || r.stable.Epoch < r.getLatestEpochNumber()
	if r.requestCount > 0 || isChangingEpoch || r.isBelowFloor() {
		r.wake(r.now)
	}
	proposedAt := r.activeUntil - activityWindow
	r.isDormant = r.now.Monotonic-max(r.wokenAt, proposedAt) > r.limits.DormancyDelay
}

// getSilenceTimeout returns how long a replica that has announced isDormant may be silent.
func (r *Replica) getSilenceTimeout(isDormant bool) time.Duration {
	if isDormant {
		return r.limits.SilenceTimeout + r.limits.DormantInterval
	}
	return r.limits.SilenceTimeout
}

// getDormantAllowance returns how much longer the stable position may stand still because of dormant replicas.
func (r *Replica) getDormantAllowance() time.Duration {
	hasDormantSite := r.isDormant
	for site := range r.heard.Without(r.site).All() {
		hasDormantSite = hasDormantSite || r.peers[site].header.isDormant
	}
	if hasDormantSite {
		return r.limits.DormantInterval
	}
	return 0
}

// A site that commits on any majority waits for one peer: the farthest of its nearest majority. Nearer
// peers have time to spare and farther ones are not waited for, so those links carry a message every
// Limits.ActiveInterval instead of every flush. See journal/message-cadence.md.

// denseQueueLength is the number of pending proposals on one key from which each of them waits for the
// news of another site's, so that every link is on the critical path.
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

// isMessageDue reports whether this flush sends a message to site.
func (r *Replica) isMessageDue(site knowledge.Site, critical knowledge.SiteSet) bool {
	p := &r.peers[site]
	return critical.Has(site) || p.header.critical.Has(r.site) || len(p.outbox) > 0 || p.hasBacklog ||
		r.now.Monotonic-p.sentAt >= r.limits.ActiveInterval
}

// IsDormant reports whether the last flush announced dormancy.
func (r *Replica) IsDormant() bool { return r.isDormant }
