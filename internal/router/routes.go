package router

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/placement"
)

// startupGrace is the time that a new router allows its links to open. It ends before a waiting request is refused.
const startupGrace = noRouteTimeout - 2*tickInterval

// detourCostPerRequest spreads a busy site's clients over several sites. The nearest alone would get twice its load.
// See journal/returning-site.md.
const detourCostPerRequest = 200 * time.Microsecond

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
	if from := f.firstWaiting.requester.link; from != nil && !from.isRemote {
		// The sender has another placement. Passing the request on could return it there.
		return route{local: ownSite.local}
	}
	c.useLink(ownSite.link)
	if !f.isForwarded && !ownSite.isServing(partition) {
		if c.isOpening(ownSite.link) {
			return route{}
		}
		isRequestPending := c.requestPartition(partition)
		// Two links of nearly the same cost must not make a flow drain again and again.
		if f.outstandingCount > 0 && !f.isRebalancing && f.route.isRemote() && f.route.isServing(partition) {
			return f.route
		}
		if cheapest := c.findCheapestDetour(partition); cheapest != nil {
			f.isRebalancing = f.isRebalancing && f.outstandingCount > 0 && cheapest != f.route.link
			return route{link: cheapest}
		}
		// A replica holds requests until it serves, which takes longer than opening the links for a detour.
		if isRequestPending || c.now < startupGrace {
			return route{}
		}
	}
	if ownSite.isReachable() {
		return ownSite
	}
	return route{}
}

func (l *link) getDetourCost() time.Duration {
	return l.roundTrip + time.Duration(len(l.outstanding))*detourCostPerRequest
}

// findCheapestDetour returns a link to another site that serves partition, or nil.
func (c *core) findCheapestDetour(partition placement.PartitionID) (cheapest *link) {
	for _, l := range c.remoteLinks {
		if (route{link: l}).isServing(partition) && (cheapest == nil || l.getDetourCost() < cheapest.getDetourCost()) {
			cheapest = l
		}
	}
	return cheapest
}

// rebalanceDetour lets a few of the flows on a clearly costlier link drain in each tick. All at once would overload the next link.
func (c *core) rebalanceDetour(f *flow) {
	const flowsPerMove = 8
	if f.outstandingCount > 0 && f.route.isRemote() && rand.IntN(flowsPerMove) == 0 {
		cheapest := c.findCheapestDetour(f.key.partition)
		// The flow's own requests would move with it.
		costWithoutFlow := f.route.link.getDetourCost() - time.Duration(f.outstandingCount)*detourCostPerRequest
		// The margin covers the jitter of the round trip, or the load of the other flows that move in this tick.
		margin := max(f.route.link.roundTrip/4, (costWithoutFlow-f.route.link.roundTrip)/flowsPerMove)
		f.isRebalancing = cheapest != nil && cheapest.getDetourCost() < costWithoutFlow-margin
	}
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
	c.expirePartitionRequests()
	c.updateAdvertisements()
	for _, f := range c.flows {
		c.rebalanceDetour(f)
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
