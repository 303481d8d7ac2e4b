package replica

import (
	"time"
)

// dormancy decides when a partition is unused. None of it affects safety.
//
// A dormant replica flushes, and so closes its streams, only every Limits.DormantInterval. The first write
// then waits until every origin has received it and closed past it. See journal/idle-cost.md.
type dormancy struct {
	wokenAt   time.Duration
	isDormant bool // as announced by the last flush
}

// restartDelay restarts Limits.DormancyDelay. A peer that is merely awake must not cause it, or two would keep each other awake.
func (d *dormancy) restartDelay(now Clock) { d.wokenAt = now.Monotonic }

func (r *Replica) updateDormancy() {
	isChangingEpoch := r.reconfiguration.isWaiting || r.positions.stable.Epoch < r.epochs.getLatestNumber()
	if r.requests.count > 0 || isChangingEpoch || r.isBelowFloor() {
		r.dormancy.restartDelay(r.now)
	}
	proposedAt := r.cadence.activeUntil - activityWindow
	r.dormancy.isDormant = r.now.Monotonic-max(r.dormancy.wokenAt, proposedAt) > r.limits.DormancyDelay
}

// getDormantAllowance returns how much longer the stable position may stand still because of dormant replicas.
func (r *Replica) getDormantAllowance() time.Duration {
	hasDormantSite := r.dormancy.isDormant
	for site := range r.links.heard.Without(r.site).All() {
		hasDormantSite = hasDormantSite || r.peers[site].header.isDormant
	}
	if hasDormantSite {
		return r.limits.DormantInterval
	}
	return 0
}

// IsDormant reports whether the last flush announced dormancy.
func (r *Replica) IsDormant() bool { return r.dormancy.isDormant }
