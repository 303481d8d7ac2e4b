package replica

import (
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
)

// infiniteDelay is the quorum delay of a replica that cannot propose.
const infiniteDelay = time.Duration(math.MaxInt64)

// coordinatorState is the part of a Replica that decides who runs the background jobs. None of it affects safety.
type coordinatorState struct {
	quorumDelay time.Duration // at the last flush
}

// measureQuorumDelay returns the one-way delay within which this replica and a majority, with its origin in the latest
// epoch, receive each other's messages. It includes log syncs, queues and clock errors, as those delay a proposal too.
func (r *Replica) measureQuorumDelay() time.Duration {
	latest := r.getLatestEpoch()
	if latest == nil || !r.hasQuorum() {
		return infiniteDelay
	}
	var storage [knowledge.MaxSites]time.Duration
	delays := storage[:r.siteCount]
	for site := range r.getOtherSites().All() {
		delays[site] = infiniteDelay
		if p := &r.peers[site]; r.connected.Has(site) {
			delays[site] = max(p.header.lateness, p.lateness.getUncappedRange().lowest)
		}
	}
	originDelay := delays[latest.configuration.Scheme.Roles[r.site].Origin]
	slices.Sort(delays)
	return max(originDelay, delays[r.getMajority()-1])
}
