package replica

import (
	"time"
)

// quiescence decides when a partition is unused. None of it affects safety.
//
// A quiescent replica flushes, and so closes its streams, only every Limits.QuiescentInterval. The first write
// then waits until every origin has received it and closed past it. See journal/design/idle-cost.md.
type quiescence struct {
	wokenAt     time.Duration
	isQuiescent bool // as announced by the last flush
}

// restartDelay restarts Limits.QuiescenceDelay. A peer that is merely awake must not cause it, or two would keep each other awake.
func (d *quiescence) restartDelay(now Clock) { d.wokenAt = now.Monotonic }

func (r *Replica) updateQuiescence() {
	isChangingEpoch := r.reconfiguration.isWaiting || r.positions.stable.Epoch < r.epochs.getLatestNumber()
	if r.requests.count > 0 || isChangingEpoch || r.isBelowTruncationPosition() {
		r.quiescence.restartDelay(r.now)
	}
	proposedAt := r.cadence.activeUntil - activityWindow
	r.quiescence.isQuiescent = r.now.Monotonic-max(r.quiescence.wokenAt, proposedAt) > r.limits.QuiescenceDelay
}

// getQuiescentAllowance returns how much longer the stable position may stand still because of quiescent replicas.
func (r *Replica) getQuiescentAllowance() time.Duration {
	hasQuiescentSite := r.quiescence.isQuiescent
	for site := range r.links.heard.Without(r.site).All() {
		hasQuiescentSite = hasQuiescentSite || r.peers[site].header.isQuiescent
	}
	if hasQuiescentSite {
		return r.limits.QuiescentInterval
	}
	return 0
}

// IsQuiescent reports whether the last flush announced quiescence.
func (r *Replica) IsQuiescent() bool { return r.quiescence.isQuiescent }
