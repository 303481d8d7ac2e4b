package replica

import (
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// infiniteDelay is the quorum delay of a replica that cannot propose.
const infiniteDelay = time.Duration(math.MaxInt64)

// updateQuorumDelay runs at each flush. It ignores the queues of slow links, which a burst fills at any site.
func (r *Replica) updateQuorumDelay() {
	if delay := r.measureQuorumDelay(); delay < r.reconfiguration.quorumDelay || delay == infiniteDelay || !r.hasSlowLinks() {
		r.reconfiguration.quorumDelay = delay
	}
}

// measureQuorumDelay returns the one-way delay within which this replica and a majority, with its origin in the latest
// epoch, receive each other's messages. It includes log syncs and clock errors, as those delay a proposal too.
func (r *Replica) measureQuorumDelay() time.Duration {
	latest := r.epochs.getLatest()
	if latest == nil || !r.links.hasQuorum() {
		return infiniteDelay
	}
	var storage [knowledge.MaxSites]time.Duration
	delays := storage[:r.siteCount]
	for site := range r.getOtherSites().All() {
		delays[site] = infiniteDelay
		if p := &r.peers[site]; r.links.connected.Has(site) {
			delays[site] = p.delay.GetOneWayDelay()
		}
	}
	originDelay := delays[latest.configuration.Scheme.Roles[r.site].Origin]
	slices.Sort(delays)
	return max(originDelay, delays[r.getMajority()-1])
}

// IsCoordinator reports whether this replica runs the background jobs: the latest epoch names it, and it serves.
func (r *Replica) IsCoordinator() bool {
	latest := r.epochs.getLatest()
	return latest != nil && latest.configuration.Coordinator == r.site && r.isVoter(latest) && r.IsServing()
}

// ShouldSweep is true at the coordinator, and at its successor while the coordinator is silent or its messages are far
// later than the other peers'. A change of coordinator would wait for those messages, and sweeping twice is harmless.
func (r *Replica) ShouldSweep() bool {
	latest := r.epochs.getLatest()
	if latest == nil || latest.configuration.Coordinator == r.site {
		return r.IsCoordinator()
	}
	configuration := latest.configuration
	if r.links.connected.Has(configuration.Coordinator) &&
		!isFarSlower(r.peers[configuration.Coordinator].delay.GetTransit().Highest, r.reconfiguration.quorumDelay) {
		return false
	}
	for site := range (configuration.Scheme.Live & r.links.connected).Without(configuration.Coordinator).All() {
		if configuration.getSuccessionIndex(site) < configuration.getSuccessionIndex(r.site) {
			return false
		}
	}
	return r.isVoter(latest) && r.IsServing()
}

// ResignCoordination asks for an epoch with another coordinator, if this replica is that of the latest one.
// The driver calls it when a background job makes no progress.
func (r *Replica) ResignCoordination() {
	r.reconfiguration.resignedEpoch, r.cadence.isUrgent = r.epochs.getLatestNumber(), true
}

// getSuccessionIndex orders the sites cyclically from the coordinator on, so that repeated changes try each of them.
func (c *Configuration) getSuccessionIndex(site knowledge.Site) int {
	return (int(site) + len(c.Members) - int(c.Coordinator)) % len(c.Members)
}

// getQuorumDelay returns the quorum delay that site last reported, or infiniteDelay if it is not connected.
func (r *Replica) getQuorumDelay(site knowledge.Site) time.Duration {
	switch {
	case site == r.site:
		return r.reconfiguration.quorumDelay
	case r.links.connected.Has(site):
		return r.peers[site].header.quorumDelay
	}
	return infiniteDelay
}

// selectCoordinator returns the coordinator of a successor with the sites live: the first of them, in the order of
// succession, that serves and is not far slower than the fastest. A live coordinator is judged only by its own report
// on its epoch, so replicas with different links do not replace each other's choice. See journal/design/coordinator.md.
func (r *Replica) selectCoordinator(live knowledge.SiteSet) knowledge.Site {
	configuration := r.epochs.getLatest().configuration
	current := configuration.Coordinator
	hasReported := current == r.site || r.links.connected.Has(current) && r.peers[current].header.latestEpoch == configuration.Epoch
	if live.Has(current) && !hasReported {
		return current
	}
	if current == r.site && r.reconfiguration.resignedEpoch == configuration.Epoch {
		live = live.Without(current)
	}
	// A sweep reads the executed rows. A successor that has been slow itself would only cause a further epoch.
	if steady := live & r.getSteadySites(); steady != 0 {
		live = steady | live&knowledge.NewSiteSet(current)&^r.getRedirectingSites()
	}
	lowest := infiniteDelay
	for site := range live.All() {
		lowest = min(lowest, r.getQuorumDelay(site))
	}
	selected, selectedIndex := current, r.siteCount
	for site := range live.All() {
		delay, index := r.getQuorumDelay(site), configuration.getSuccessionIndex(site)
		if index < selectedIndex && delay != infiniteDelay && !isFarSlower(delay, lowest) {
			selected, selectedIndex = site, index
		}
	}
	return selected
}

func isFarSlower(delay, otherDelay time.Duration) bool {
	return delay > minRoundTimeout && delay/slowFactor > otherDelay
}
