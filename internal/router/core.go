package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/placement"
)

const (
	tickInterval = 100 * time.Millisecond
	// maxFlushInterval caps the batching delay, which is otherwise half the status interval.
	maxFlushInterval = 5 * time.Millisecond

	// A peer that has sent requests lately gets a heartbeat every tick. Others get one at these
	// periods, stretched once for each further idlePeerGroupSize peers to keep an idle node cheap.
	ticksPerOwnSiteHeartbeat = 2
	ticksPerRemoteHeartbeat  = 5
	idlePeerGroupSize        = 16
)

// core is the state machine of a Router. Its driver sets now before each call, and afterwards
// performs submissions and completions, and flushes if needsFlush is set.
type core struct {
	now         time.Duration
	submissions []submission
	completions []completion
	needsFlush  bool

	placement        *placement.Map
	getRoundTrip     func(peer config.NodeID) (time.Duration, bool)
	newLocalCallback func(pending *request) func(reply []byte)

	homeRoutes  []route // by partition: the replica at this site
	links       []*link
	linksByPeer []*link
	remoteLinks []*link // to other sites, nearest first
	dirtyLinks  []*link
	// servedByNode is advertised inside the site, and servedBySite to other sites.
	servedByNode, servedBySite partitionSet
	tickCount                  int

	entryBuffer  []entry
	flows        map[flowKey]*flow
	freeFlows    freeList[flow]
	freeRequests freeList[request]
	requestBytes int
	outboxBytes  int
}

// submission is a pending call of Local.Submit.
type submission struct {
	local     Local
	session   Session
	operation command.Operation
	done      func(reply []byte)
}

// completion is a pending call of a client's callback.
type completion struct {
	done  func(reply []byte)
	reply []byte
}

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

func newCore(options Options, getRoundTrip func(config.NodeID) (time.Duration, bool),
	newLocalCallback func(*request) func(reply []byte),
) *core {
	c := &core{
		placement:        options.Placement,
		getRoundTrip:     getRoundTrip,
		newLocalCallback: newLocalCallback,
		homeRoutes:       make([]route, options.Placement.GetPartitionCount()),
		linksByPeer:      make([]*link, len(options.Cluster.Nodes)),
		flows:            map[flowKey]*flow{},
	}
	ownSite := options.Cluster.GetSite(options.Self)
	peers := options.Placement.GetPeers(options.Self)
	for _, peer := range peers {
		created := newLink(peer, options.Cluster.GetSite(peer) != ownSite)
		created.ticksPerIdleHeartbeat = ticksPerOwnSiteHeartbeat * (1 + len(peers)/idlePeerGroupSize)
		c.links = append(c.links, created)
		c.linksByPeer[peer] = created
		if created.isRemote {
			created.ticksPerIdleHeartbeat = max(created.ticksPerIdleHeartbeat, ticksPerRemoteHeartbeat)
			c.remoteLinks = append(c.remoteLinks, created)
		}
	}
	for index := range c.homeRoutes {
		partition := placement.PartitionID(index)
		c.homeRoutes[partition] = route{
			local: options.Locals[partition],
			link:  c.linksByPeer[options.Placement.GetNode(partition, ownSite)],
		}
	}
	return c
}

// selectRoute returns the best route for a flow's next request, or the zero route.
func (c *core) selectRoute(f *flow) route {
	partition := f.key.partition
	home := c.homeRoutes[partition]
	if !f.isForwarded && !home.isServing(partition) {
		// Two sites at nearly the same distance must not make a flow drain again and again.
		if f.outstandingCount > 0 && f.route.isRemote() && f.route.isServing(partition) {
			return f.route
		}
		for _, remoteLink := range c.remoteLinks {
			if remote := (route{link: remoteLink}); remote.isServing(partition) {
				return remote
			}
		}
	}
	if home.isReachable() {
		return home
	}
	return route{}
}

// runTick is called every tickInterval.
func (c *core) runTick() {
	c.tickCount++
	for _, l := range c.links {
		if roundTrip, isMeasured := c.getRoundTrip(l.peer); isMeasured {
			l.roundTrip = roundTrip
		}
	}
	slices.SortStableFunc(c.remoteLinks, func(a, b *link) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	for _, l := range c.links {
		c.checkSilence(l)
		if c.isActive(l) || c.tickCount%l.ticksPerIdleHeartbeat == 0 {
			c.scheduleHeartbeat(l)
		}
	}
	c.updateAdvertisements()
	for _, f := range c.flows {
		c.expireRequests(f)
	}
}

// updateAdvertisements schedules a heartbeat to each peer whose view of the serving partitions is outdated.
func (c *core) updateAdvertisements() {
	byNode, bySite := newPartitionSet(len(c.homeRoutes)), newPartitionSet(len(c.homeRoutes))
	for index, home := range c.homeRoutes {
		if partition := placement.PartitionID(index); home.isServing(partition) {
			bySite.addPartition(partition)
			if home.local != nil {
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
