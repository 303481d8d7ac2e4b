package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/liveness"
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

// getDelay returns what the replica adds to an operation. One that redirects has closed its streams ahead.
func (r route) getDelay(partition placement.PartitionID) (delay time.Duration) {
	if r.local != nil {
		delay = roundDelay(r.local.GetClientDelay())
	} else if r.link != nil {
		delay = r.link.findDelay(partition)
	}
	if r.isRedirecting(partition) {
		return max(delay, liveness.MaxCloseLead)
	}
	return delay
}

func (r route) isRemote() bool { return r.link != nil && r.link.isRemote }

// getOwnSiteRoute returns the zero route for a partition that this node does not know yet, or any more.
func (c *core) getOwnSiteRoute(partition placement.PartitionID) route {
	if int(partition) >= len(c.ownSiteRoutes) {
		return route{}
	}
	return c.ownSiteRoutes[partition]
}

// getSiteRoute returns the route through remote, or inside this site if that is nil.
func (c *core) getSiteRoute(remote *link, partition placement.PartitionID) route {
	if remote != nil {
		return route{link: remote}
	}
	return c.getOwnSiteRoute(partition)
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
	if a := c.findAffinity(f.key.session); a != nil && c.canFollowAffinity(f.firstWaiting, a) {
		c.setAffinity(f, a)
		return c.getSiteRoute(a.remote, partition)
	}
	c.useLink(ownSite.link)
	if !f.isForwarded && !ownSite.isServing(partition) {
		if c.isOpening(ownSite.link) {
			return route{}
		}
		isRequestPending := c.requestPartition(partition)
		getDelay := func(l *link) (time.Duration, bool) {
			return l.findDelay(partition), route{link: l}.isServing(partition)
		}
		if selected, cost := c.selectFallbackLink(f.key.session, getDelay); selected != nil {
			if f.outstandingCount > 0 && f.route.isRemote() && f.route.isServing(partition) && !isClearSaving(cost, f.route.link, f.route.getDelay(partition)) {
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

// selectFallbackLink returns a usable link to another site, or nil, and its cost: the sum of its round trip and delay. The sessions
// are divided between the two cheapest sites, unless the second costs half a round trip more. One site would get twice its own load.
func (c *core) selectFallbackLink(session operation.Session, getDelay func(*link) (_ time.Duration, isUsable bool)) (*link, time.Duration) {
	var first, second *link
	var firstCost, secondCost time.Duration
	for _, l := range c.remoteLinks {
		if first != nil && l.roundTrip >= firstCost+first.roundTrip/2 {
			break
		}
		delay, isUsable := getDelay(l)
		switch cost := l.roundTrip + delay; {
		case !isUsable:
		case first == nil, cost < firstCost && l.site == first.site:
			first, firstCost = l, cost
		case cost < firstCost:
			first, firstCost, second, secondCost = l, cost, first, firstCost
		case l.site != first.site && (second == nil || cost < secondCost):
			second, secondCost = l, cost
		}
	}
	if second != nil && session.Number%2 == 1 && secondCost < firstCost+first.roundTrip/2 {
		return second, secondCost
	}
	return first, firstCost
}

// isClearSaving reports whether a route with cost is worth draining the current site, whose link is nil for this one. Sites at nearly
// the same distance must not make a flow drain again and again. A delay counts less than a round trip, since it varies.
func isClearSaving(cost time.Duration, current *link, currentDelay time.Duration) bool {
	return 4*cost < 3*current.getRoundTrip()+2*currentDelay
}

// getRoundTrip returns zero for a nil link.
func (l *link) getRoundTrip() time.Duration {
	if l == nil {
		return 0
	}
	return l.roundTrip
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
	c.repeatEffectiveTransactions()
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
