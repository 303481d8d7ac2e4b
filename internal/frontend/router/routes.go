package router

import (
	"cmp"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/placement"
)

// startupGrace is the time that a new router allows its links to open. It ends before a waiting request is refused.
const startupGrace = noRouteTimeout - 2*tickInterval

// route leads to a replica. One field is set, or neither if there is no route.
type route struct {
	local Local
	link  *link
}

func (r route) isReachable() bool { return r.local != nil || r.link != nil && r.link.isReachable }

func (r route) isServing(partition placement.PartitionID) bool {
	if r.local != nil {
		return r.local.IsServing()
	}
	return r.isReachable() && r.link.served.hasPartition(partition)
}

func (r route) isRemote() bool { return r.link != nil && r.link.isRemote }

// getOwnSiteRoute returns the zero route for a partition that this node does not know yet, or any more.
func (c *core) getOwnSiteRoute(partition placement.PartitionID) route {
	if int(partition) >= len(c.ownSiteRoutes) {
		return route{}
	}
	return c.ownSiteRoutes[partition]
}

// selectRoute returns the best route for a flow's first waiting request, or the zero route.
func (c *core) selectRoute(f *flow) route {
	partition := f.key.partition
	c.lastRequestTime = c.now
	ownSite := c.getOwnSiteRoute(partition)
	if from := &f.firstWaiting.requester; from.link != nil && !from.mayPassOn {
		// If the sender has another placement, passing the request on could return it there.
		return route{local: ownSite.local}
	}
	if len(c.remoteTransactions) > 0 {
		if t := c.findRemoteTransaction(f.key.session); t != nil && (route{link: t.remote}).isServing(partition) {
			return route{link: t.remote}
		}
	}
	c.useLink(ownSite.link)
	if !f.isForwarded && !ownSite.isServing(partition) {
		if c.isOpening(ownSite.link) {
			return route{}
		}
		isRequestPending := c.requestPartition(partition)
		if nearest := c.findNearestFallbackRoute(partition); nearest != nil {
			// Two sites at nearly the same distance must not make a flow drain again and again.
			if f.outstandingCount > 0 && f.route.isRemote() && f.route.isServing(partition) && 4*nearest.roundTrip >= 3*f.route.link.roundTrip {
				return f.route
			}
			return route{link: nearest}
		}
		// A replica holds requests until it serves, which takes longer than opening the links for a fallback route.
		if isRequestPending || c.now < startupGrace {
			return route{}
		}
	}
	if ownSite.isReachable() {
		return ownSite
	}
	return route{}
}

// findNearestFallbackRoute returns the link to the nearest other site that serves partition, or nil.
func (c *core) findNearestFallbackRoute(partition placement.PartitionID) *link {
	for _, l := range c.remoteLinks {
		if (route{link: l}).isServing(partition) {
			return l
		}
	}
	return nil
}

func (c *core) advanceFlows() {
	for _, f := range c.flows {
		c.advanceFlow(f)
	}
}

// runTick is called every tickInterval.
func (c *core) runTick() {
	c.sortRemoteLinks()
	for _, l := range c.links {
		c.checkSilence(l)
		c.maintainLink(l)
		l.congestion.runTick()
		l.clockOffset += maxDriftPerTick
	}
	c.answerLostWrites()
	c.expirePartitionRequests()
	c.updateKeyCounts()
	c.updateAdvertisements()
	for _, f := range c.flows {
		c.expireRequests(f)
	}
	c.expireHolds()
	c.pruneUnknownWrites()
	c.expireThrottles()
}

func (c *core) sortRemoteLinks() {
	for _, l := range c.remoteLinks {
		if roundTrip, isMeasured := c.getRoundTrip(l.peer); isMeasured {
			l.roundTrip = roundTrip
		}
	}
	slices.SortStableFunc(c.remoteLinks, func(a, b *link) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
}

// updateAdvertisements schedules a heartbeat to each peer whose view of the serving partitions is outdated.
func (c *core) updateAdvertisements() {
	byNode, bySite := newPartitionSet(len(c.ownSiteRoutes)), newPartitionSet(len(c.ownSiteRoutes))
	for index, ownSite := range c.ownSiteRoutes {
		if partition := placement.PartitionID(index); !c.isWithdrawn && ownSite.isServing(partition) {
			bySite.addPartition(partition)
			if ownSite.local != nil {
				byNode.addPartition(partition)
			}
		}
	}
	hasNodeChanged, hasSiteChanged := !slices.Equal(byNode, c.servedByNode), !slices.Equal(bySite, c.servedBySite)
	c.servedByNode, c.servedBySite = byNode, bySite
	for _, l := range c.links {
		if hasNodeChanged || l.isRemote && hasSiteChanged {
			c.scheduleHeartbeat(l)
		}
	}
}

// getAdvertisement returns the partitions that a link's peer may send here.
func (c *core) getAdvertisement(l *link) partitionSet {
	switch {
	case !l.isPeer:
		return newPartitionSet(0)
	case l.isRemote:
		return c.servedBySite
	}
	return c.servedByNode
}
