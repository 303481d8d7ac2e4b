package router

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/placement"
)

// advertisement has the partitions that a peer may send to a node.
type advertisement struct {
	served partitionSet
	// redirected has those whose replica can run operations, but is slow. Before cluster version 3 it is not sent.
	redirected partitionSet
}

func (a *advertisement) isEqual(other *advertisement) bool {
	return slices.Equal(a.served, other.served) && slices.Equal(a.redirected, other.redirected)
}

func (a *advertisement) addRoute(partition placement.PartitionID, to route) {
	if to.isServing(partition) {
		a.served.addPartition(partition)
	} else if to.isRedirecting(partition) {
		a.redirected.addPartition(partition)
	}
}

// updateAdvertisements schedules a heartbeat to each peer whose view of the serving partitions is outdated.
func (c *core) updateAdvertisements() {
	byNode, bySite := advertisement{served: newPartitionSet(len(c.ownSiteRoutes))}, advertisement{served: newPartitionSet(len(c.ownSiteRoutes))}
	for index, ownSite := range c.ownSiteRoutes {
		if partition := placement.PartitionID(index); !c.isWithdrawn {
			if bySite.addRoute(partition, ownSite); ownSite.local != nil {
				byNode.addRoute(partition, ownSite)
			}
		}
	}
	hasNodeChanged, hasSiteChanged := !byNode.isEqual(&c.nodeAdvertisement), !bySite.isEqual(&c.siteAdvertisement)
	c.nodeAdvertisement, c.siteAdvertisement = byNode, bySite
	for _, l := range c.links {
		if hasNodeChanged || l.isRemote && hasSiteChanged {
			c.scheduleHeartbeat(l)
		}
	}
}

func (c *core) getAdvertisement(l *link) advertisement {
	switch {
	case !l.isPeer:
		return advertisement{served: newPartitionSet(0)}
	case l.isRemote:
		return c.siteAdvertisement
	}
	return c.nodeAdvertisement
}
