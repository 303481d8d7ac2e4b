package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// A peer that was disconnected for over minReturnAbsence counts as returning for returnFactor times as long, up to flapWindow.
// One that is still no voter then is slow by itself, and must not throttle the others.
const minReturnAbsence, returnFactor = 2 * time.Second, 3

func (c *connectivity) recordAbsence(site knowledge.Site, absence, now time.Duration) {
	if absence > minReturnAbsence {
		c.returnDeadlines[site] = max(c.returnDeadlines[site], now+returnFactor*min(absence, flapWindow/returnFactor))
	}
}

// isReturning reports whether this replica itself is back after a pause, a disconnection from a majority, a restart or a snapshot.
func (r *Replica) isReturning() bool { return r.now.Monotonic < r.links.returnDeadlines[r.site] }

// updateReturnDeadline follows lagMeter.recordWindow, before which the stable position's age was previousLag. The lag counts
// as an absence only if stalls do not explain it: a starved replica also loses its majority, and is soon seconds behind.
func (r *Replica) updateReturnDeadline(previousLag time.Duration) {
	lag := r.learner.lag.stableAge
	wasPausedOrStopped := previousLag <= minReturnAbsence && lag-previousLag > minReturnAbsence
	isDisconnected := !r.links.hasQuorum() && r.stallMeter.GetStalls().Mean <= minSlowDelay
	switch {
	case lag <= minReturnAbsence && r.isLatestVoter():
		r.links.returnDeadlines[r.site] = 0
	case wasPausedOrStopped || isDisconnected || r.isBelowTruncationPosition():
		r.links.recordAbsence(r.site, lag, r.now.Monotonic)
	}
}

// maxInputDelay bounds the time for which a replica's own backlog explains a disconnection. The link may be cut instead.
const maxInputDelay = 10 * time.Second

func (h *header) isSaturated() bool { return h.backlogDelay > MaxLinkDelay }

// isReceivingBacklog reports whether the data of source is old because this replica, which is no voter, catches up.
func (r *Replica) isReceivingBacklog(source knowledge.Site) bool {
	return r.peers[source].header.sendDelay > 0 && !r.isLatestVoter()
}

func (r *Replica) isLatestVoter() bool {
	latest := r.epochs.getLatest()
	return latest != nil && r.isVoter(latest)
}

// isDelayingInput reports whether the running source may look late only because this replica catches up on a busy
// processor. Relayed copies of the backlog would multiply its work.
func (r *Replica) isDelayingInput(source knowledge.Site) bool {
	own := &r.peers[r.site].header
	if !own.isBusy && !own.isSaturated() || r.isLatestVoter() || r.now.Monotonic-r.links.lastConnectedAt[source] > maxInputDelay {
		return false
	}
	for site := range r.links.getConnectedPeers().All() {
		if r.peers[site].header.connected.Has(source) {
			return true
		}
	}
	return false
}
