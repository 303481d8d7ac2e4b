package replica

import (
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/order"
)

const (
	// infiniteDelay is the quorum delay of a replica that cannot propose.
	infiniteDelay = time.Duration(math.MaxInt64)
	// A quorum delay up to maxCoordinatorDelay is never a reason for a change. Peers exclude proposals beyond maxLateness.
	maxCoordinatorDelay = maxLateness / 2
)

// coordinatorState is the part of a Replica that decides who runs the background jobs. None of it affects safety.
type coordinatorState struct {
	quorumDelay   time.Duration // at the last flush
	resignedEpoch order.Epoch   // the last epoch whose coordination this replica gave up
}

// updateQuorumDelay runs at each flush. It ignores the queues of slow links, which a burst fills at any site.
func (r *Replica) updateQuorumDelay() {
	if delay := r.measureQuorumDelay(); delay < r.quorumDelay || delay == infiniteDelay || !r.hasSlowLinks() {
		r.quorumDelay = delay
	}
}

// measureQuorumDelay returns the one-way delay within which this replica and a majority, with its origin in the latest
// epoch, receive each other's messages. It includes log syncs and clock errors, as those delay a proposal too.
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

// IsCoordinator reports whether this replica runs the background jobs: the latest epoch names it, and it serves.
func (r *Replica) IsCoordinator() bool {
	latest := r.getLatestEpoch()
	return latest != nil && latest.configuration.Coordinator == r.site && r.isVoter(latest) && r.IsServing()
}

// ResignCoordination asks for an epoch with another coordinator, if this replica is that of the latest one.
// The driver calls it when a background job makes no progress.
func (r *Replica) ResignCoordination() { r.resignedEpoch, r.isUrgent = r.getLatestEpochNumber(), true }

// getSuccessionIndex orders the sites cyclically from the coordinator on, so that repeated changes try each of them.
func (c *Configuration) getSuccessionIndex(site knowledge.Site) int {
	return (int(site) + len(c.Members) - int(c.Coordinator)) % len(c.Members)
}

// getQuorumDelay returns the quorum delay that site last reported, or infiniteDelay if it is not connected.
func (r *Replica) getQuorumDelay(site knowledge.Site) time.Duration {
	switch {
	case site == r.site:
		return r.quorumDelay
	case r.connected.Has(site):
		return r.peers[site].header.quorumDelay
	}
	return infiniteDelay
}

// selectCoordinator returns the coordinator of a successor with the sites live: the first of them, in the order of
// succession, that is not far slower than the fastest. A live coordinator is judged only by its own report
// on its epoch, so replicas with different links do not replace each other's choice. See journal/coordinator.md.
func (r *Replica) selectCoordinator(live knowledge.SiteSet) knowledge.Site {
	configuration := r.getLatestEpoch().configuration
	current := configuration.Coordinator
	hasReported := current == r.site || r.connected.Has(current) && r.peers[current].header.latestEpoch == configuration.Epoch
	if live.Has(current) && !hasReported {
		return current
	}
	if current == r.site && r.resignedEpoch == configuration.Epoch {
		live = live.Without(current)
	}
	lowest := infiniteDelay
	for site := range live.All() {
		lowest = min(lowest, r.getQuorumDelay(site))
	}
	selected, selectedIndex := current, r.siteCount
	for site := range live.All() {
		delay, index := r.getQuorumDelay(site), configuration.getSuccessionIndex(site)
		if index < selectedIndex && delay != infiniteDelay && (delay <= maxCoordinatorDelay || delay/slowFactor <= lowest) {
			selected, selectedIndex = site, index
		}
	}
	return selected
}
