package replica

import (
	"errors"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// ErrNeeded means that the live sites would not be a majority without the draining ones.
var ErrNeeded = errors.New("the other live sites are no majority")

// Drain asks the partition to drop this replica from the live sites by a planned switch, and reports
// whether that is complete: no request is unfinished, and no connected voter needs its facts. The
// driver calls it until then.
func (r *Replica) Drain() (bool, error) {
	r.cadence.isUrgent, r.reconfiguration.isDraining = r.cadence.isUrgent || !r.reconfiguration.isDraining, true
	var lastVoted *epoch
	for _, e := range r.epochs.retained {
		if r.isVoter(e) {
			lastVoted = e
		}
	}
	if lastVoted == nil {
		return true, nil
	}
	voters := r.epochs.getLatest().configuration.Scheme.Live & r.links.getConnectedPeers()
	if lastVoted == r.epochs.getLatest() {
		if (voters &^ r.getDrainingSites()).Count() < r.getMajority() {
			return false, ErrNeeded
		}
		return false, nil
	}
	for site := range voters.All() {
		if r.peers[site].header.stable.IsBefore(lastVoted.getEnd()) {
			return false, nil
		}
	}
	return r.requests.count == 0, nil
}

// CancelDrain withdraws the request of Drain, so that the replica is made a voter again.
func (r *Replica) CancelDrain() { r.cadence.isUrgent, r.reconfiguration.isDraining = true, false }

func (r *Replica) getDrainingSites() knowledge.SiteSet {
	var draining knowledge.SiteSet
	for site := range r.links.connected.All() {
		if site == r.site && r.isLeaving() || r.peers[site].header.isDraining {
			draining = draining.With(site)
		}
	}
	return draining
}
