package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// advertisement has the partitions that a peer may send to a node.
type advertisement struct {
	served partitionSet
	// redirected has those whose replica can run operations, but is slow. Before cluster version 3 it is not sent.
	redirected partitionSet
	// delays has the nonzero results of route.getDelay for both sets, by ascending partition. It is not sent before cluster version 3 either.
	delays []partitionDelay
}

type partitionDelay struct {
	partition placement.PartitionID
	delay     time.Duration
}

func serializeDelay(c *codec.Coder, d *partitionDelay) {
	codec.Unsigned(c, &d.partition)
	codec.Signed(c, &d.delay, 0)
}

// roundDelay returns zero for the delays of an unloaded replica, which then need no entry in an advertisement.
func roundDelay(delay time.Duration) time.Duration { return delay.Truncate(20 * time.Millisecond) }

func (a *advertisement) findDelay(partition placement.PartitionID) time.Duration {
	if index, isPresent := slices.BinarySearchFunc(a.delays, partition, func(d partitionDelay, target placement.PartitionID) int {
		return cmp.Compare(d.partition, target)
	}); isPresent {
		return a.delays[index].delay
	}
	return 0
}

// isEqual ignores the delays, which change too often for a heartbeat of their own.
func (a *advertisement) isEqual(other *advertisement) bool {
	return slices.Equal(a.served, other.served) && slices.Equal(a.redirected, other.redirected)
}

func (a *advertisement) addRoute(partition placement.PartitionID, to route) {
	switch {
	case to.isServing(partition):
		a.served.addPartition(partition)
	case to.isRedirecting(partition):
		a.redirected.addPartition(partition)
	default:
		return
	}
	if delay := to.getDelay(partition); delay > 0 {
		a.delays = append(a.delays, partitionDelay{partition, delay})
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
	haveDelaysChanged := !slices.Equal(bySite.delays, c.siteAdvertisement.delays)
	c.nodeAdvertisement, c.siteAdvertisement = byNode, bySite
	for _, l := range c.links {
		l.needsAdvertisement = l.needsAdvertisement || haveDelaysChanged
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
