package router

import (
	"cmp"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/operation"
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

func (r route) isRedirecting(partition placement.PartitionID) bool {
	if r.local != nil {
		return r.local.IsRedirecting()
	}
	return r.isReachable() && r.link.redirected.hasPartition(partition)
}

// canRun also holds for a slow replica.
func (r route) canRun(partition placement.PartitionID) bool {
	return r.isServing(partition) || r.isRedirecting(partition)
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
		if selected := c.selectFallbackLink(f.key.session, func(l *link) bool { return route{link: l}.isServing(partition) }); selected != nil {
			// Two sites at nearly the same distance must not make a flow drain again and again.
			if f.outstandingCount > 0 && f.route.isRemote() && f.route.isServing(partition) && 4*selected.roundTrip >= 3*f.route.link.roundTrip {
				return f.route
			}
			return route{link: selected}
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

// selectFallbackLink returns a link to another site for which isUsable holds, or nil. The sessions are divided between the
// nearest two such sites, unless the second is half again as far. One site would get twice its own load.
func (c *core) selectFallbackLink(session operation.Session, isUsable func(*link) bool) (nearest *link) {
	for _, l := range c.remoteLinks {
		switch {
		case nearest != nil && (session.Number%2 == 0 || 2*l.roundTrip >= 3*nearest.roundTrip):
			return nearest
		case nearest != nil && l.site == nearest.site, !isUsable(l):
		case nearest != nil:
			return l
		default:
			nearest = l
		}
	}
	return nearest
}

func (c *core) hasFallbackRoute(partition placement.PartitionID) bool {
	return slices.ContainsFunc(c.remoteLinks, func(l *link) bool { return route{link: l}.isServing(partition) })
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
