package router

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/operation"
)

// All pieces of a transaction go to one site, and a flow drains at each change of its route. A pipelining session whose transactions
// need another site therefore sends all of its requests there. That costs it little, since its replies wait for each other anyway.
// A session that waits for each reply has nothing to drain, and only its transactions move. See journal/design/steady-routes.md.

const (
	// affinityDuration is how long a session stays after the last transaction that this site did not serve.
	affinityDuration = operation.RequestTimeout
	// maxFollowedDelay is the delay of a redirecting replica from which a drain is cheaper than using it.
	maxFollowedDelay = 600 * time.Millisecond
)

// affinity is the site of a session's transactions, while its own site does not serve all of them.
//
// Invariant: flowCount is the number of flows that refer to it, and it is in core.affinities only while that is positive.
type affinity struct {
	// remote is nil for this site, which then has a participant that redirects.
	remote *link
	// unserved has the participants that this site did not serve.
	unserved  []placement.PartitionID
	endTime   time.Duration
	flowCount int
}

// findAffinity returns nil as soon as this site serves again, because a write on a fallback route is lost if that route's site fails.
func (c *core) findAffinity(session operation.Session) *affinity {
	if len(c.affinities) == 0 {
		return nil
	}
	if a := c.affinities[session]; a != nil && c.now < a.endTime && slices.ContainsFunc(a.unserved, c.isUnservedHere) {
		return a
	}
	return nil
}

func (c *core) isUnservedHere(partition placement.PartitionID) bool {
	return !c.getOwnSiteRoute(partition).isServing(partition)
}

// setAffinity makes f refer to a, which may be nil.
func (c *core) setAffinity(f *flow, a *affinity) {
	previous := f.affinity
	if f.affinity = a; a != nil {
		a.flowCount++
	}
	if previous != nil {
		if previous.flowCount--; previous.flowCount == 0 && c.affinities[f.key.session] == previous {
			delete(c.affinities, f.key.session)
		}
	}
}

// canFollowAffinity reports whether r can run at the site of a. A replica that redirects would return it again.
func (c *core) canFollowAffinity(r *request, a *affinity) bool {
	partition := r.flow.key.partition
	to := c.getSiteRoute(a.remote, partition)
	return to.isServing(partition) || to.isRedirecting(partition) && to.getDelay(partition) < maxFollowedDelay && !r.wasReturned()
}

// selectSite returns the link to the site for t, or nil for this site.
func (c *core) selectSite(t *transaction) (remote *link, hasSite bool) {
	var unserved []placement.PartitionID
	isOpening := false
	for _, r := range t.pieces {
		partition := r.flow.key.partition
		ownSite := c.getOwnSiteRoute(partition)
		c.useLink(ownSite.link)
		switch {
		case c.isOpening(ownSite.link):
			isOpening = true
		case !ownSite.isServing(partition):
			c.requestPartition(partition)
			unserved = append(unserved, partition)
		}
	}
	a := c.findAffinity(t.session)
	canFollow := a != nil && !slices.ContainsFunc(t.pieces, func(r *request) bool { return !c.canFollowAffinity(r, a) })
	if !canFollow && len(unserved) == 0 {
		if a != nil {
			delete(c.affinities, t.session)
		}
		return nil, !isOpening
	}
	if remote, hasSite = c.selectCheapestSite(t); !hasSite {
		return nil, false
	}
	if canFollow && !isClearSaving(remote.getRoundTrip()+c.getSiteDelay(remote), a.remote, c.getSiteDelay(a.remote)) {
		remote = a.remote
	}
	c.recordAffinity(t, a, remote, unserved)
	return remote, true
}

// recordAffinity updates the session's affinity a, or creates one if that is nil.
func (c *core) recordAffinity(t *transaction, a *affinity, remote *link, unserved []placement.PartitionID) {
	if a == nil {
		a = &affinity{}
		c.affinities[t.session] = a
	}
	a.remote = remote
	for _, partition := range unserved {
		if a.endTime = c.now + affinityDuration; !slices.Contains(a.unserved, partition) {
			a.unserved = append(a.unserved, partition)
		}
	}
	for _, r := range t.pieces {
		c.setAffinity(r.flow, a)
	}
}

// selectCheapestSite considers the sites at which all participants of t can run. It counts their delay, and also that of the
// whole site, since the session's other requests follow.
func (c *core) selectCheapestSite(t *transaction) (remote *link, hasSite bool) {
	getDelay := func(remote *link) (delay time.Duration, isUsable bool) {
		for _, r := range t.pieces {
			to := c.getPieceRoute(r, remote)
			if !to.canRun(r.flow.key.partition) {
				return 0, false
			}
			delay = max(delay, to.getDelay(r.flow.key.partition))
		}
		return delay + c.getSiteDelay(remote), true
	}
	remote, cost := c.selectFallbackLink(t.session, getDelay)
	if ownDelay, isUsable := getDelay(nil); isUsable && (remote == nil || ownDelay <= cost) {
		return nil, true
	}
	return remote, remote != nil
}

// getSiteDelay returns the highest delay among the partitions behind remote, which is nil for this site. It is at most maxFollowedDelay,
// which a partition that cannot run there counts as.
func (c *core) getSiteDelay(remote *link) time.Duration {
	advertised := &c.siteAdvertisement
	if remote != nil {
		advertised = &remote.advertisement
	}
	if advertised.served.countPartitions()+advertised.redirected.countPartitions() < c.partitionCount {
		return maxFollowedDelay
	}
	var highest time.Duration
	for _, d := range advertised.delays {
		highest = max(highest, d.delay)
	}
	return min(highest, maxFollowedDelay)
}
