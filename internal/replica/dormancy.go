package replica

import (
	"time"
)

// dormancy is the part of a Replica that decides when its partition is unused. None of it affects safety.
//
// A dormant replica flushes, and so closes its streams, only every Limits.DormantInterval. The first write
// then waits until every origin has received it and closed past it. See journal/idle-cost.md.
type dormancy struct {
	wokenAt   time.Duration
	isDormant bool // as announced by the last flush
}

// postponeDormancy restarts Limits.DormancyDelay. A peer that is merely awake must not cause it, or two would keep each other awake.
func (r *Replica) postponeDormancy(now Clock) { r.wokenAt = now.Monotonic }

func (r *Replica) updateDormancy() {
	isChangingEpoch := r.isWaiting || r.stable.Epoch < r.getLatestEpochNumber()
	if r.requestCount > 0 || isChangingEpoch || r.isBelowFloor() {
		r.postponeDormancy(r.now)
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

// IsDormant reports whether the last flush announced dormancy.
func (r *Replica) IsDormant() bool { return r.isDormant }
