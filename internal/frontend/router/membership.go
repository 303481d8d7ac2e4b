package router

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/network/transport"
)

// routing is the part of a core that holds its links and routes.
type routing struct {
	self         config.NodeID
	getRoundTrip func(peer config.NodeID) (time.Duration, bool)
	// connect starts an attempt to connect to a peer. It neither blocks nor calls the core.
	connect func(peer config.NodeID)

	ownSiteRoutes  []route // by partition: the replica at this site
	partitionCount int
	// links has a link for each node that is or has been a peer, or has connected.
	links            []*link
	linksByPeer      []*link
	remoteLinks      []*link // to the peers at other sites, nearest first
	hasOnDemandLinks bool
	lastRequestTime  time.Duration

	// nodeAdvertisement goes to the peers inside the site, and siteAdvertisement to other sites.
	nodeAdvertisement, siteAdvertisement advertisement
	// isWithdrawn is set once the node is about to stop. It then advertises nothing.
	isWithdrawn bool
	// requestedPartitions holds the keys of partitionDemands, the partitions that need a fallback route.
	requestedPartitions partitionSet
	partitionDemands    map[placement.PartitionID]demand
}

// Reconfigure replaces the cluster, the placement and the local replicas. cluster must keep the index of
// every node of the previous one. Outstanding requests finish on their old route, so a replica that is no
// longer in locals must still answer those that it is given.
func (r *Router) Reconfigure(cluster *config.Cluster, nodeMap *placement.Map, locals map[placement.PartitionID]Local) {
	r.lockCore().reconfigure(cluster, nodeMap, locals)
	r.unlockCore()
}

func (c *core) reconfigure(cluster *config.Cluster, nodeMap *placement.Map, locals map[placement.PartitionID]Local) {
	c.placement = nodeMap
	ownSite, peers := cluster.GetSite(c.self), nodeMap.GetPeers(c.self)
	onDemandPeers := transport.SelectOnDemandPeers(cluster, c.self, peers)
	c.hasOnDemandLinks = len(onDemandPeers) > 0
	for _, l := range c.links {
		l.isPeer, l.isOnDemand, l.hosted = false, false, nil
	}
	c.remoteLinks = nil
	for _, peer := range peers {
		l := c.getLink(peer)
		l.isPeer, l.isRemote, l.isOnDemand = true, cluster.GetSite(peer) != ownSite, slices.Contains(onDemandPeers, peer)
		if l.site = cluster.GetSite(peer); l.isRemote {
			c.remoteLinks = append(c.remoteLinks, l)
			for _, partition := range nodeMap.GetPartitions(peer) {
				l.hosted.addPartition(partition)
			}
		} else {
			l.roundTrip = 0 // leaseMargin covers it.
		}
	}
	c.sortRemoteLinks()
	c.ownSiteRoutes, c.partitionCount = make([]route, nodeMap.GetPartitionLimit()), 0
	for partition := range placement.PartitionID(len(c.ownSiteRoutes)) {
		if !nodeMap.HasPartition(partition) {
			continue
		}
		c.partitionCount++
		if node := nodeMap.GetNode(partition, ownSite); node == c.self {
			c.ownSiteRoutes[partition].local = locals[partition]
		} else {
			c.ownSiteRoutes[partition].link = c.getLink(node)
		}
	}
	c.updateAdvertisements()
	for _, l := range c.links {
		c.scheduleHeartbeat(l) // Its advertisement depends on isPeer.
	}
	c.advanceFlows()
}

// getLink creates a missing link, since the transport may learn of a peer before the router does.
func (c *core) getLink(peer config.NodeID) *link {
	for int(peer) >= len(c.linksByPeer) {
		c.linksByPeer = append(c.linksByPeer, nil)
	}
	if c.linksByPeer[peer] == nil {
		c.linksByPeer[peer] = newLink(peer)
		c.links = append(c.links, c.linksByPeer[peer])
	}
	return c.linksByPeer[peer]
}
