package router

import (
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// HasServingRoute reports whether some partition serves, at this site or through a link to another.
func (r *Router) HasServingRoute() bool {
	c := r.lockCore()
	defer r.unlockCore()
	for index, ownSite := range c.ownSiteRoutes {
		if id := placement.PartitionID(index); ownSite.isServing(id) || c.hasFallbackRoute(id) {
			return true
		}
	}
	return false
}

// CountUnavailableSlots returns the number of slots that have no known owner, or no route to a serving replica. Behind
// links that are opened on demand, it counts only the partitions that recent requests have needed.
func (r *Router) CountUnavailableSlots() int {
	c := r.lockCore()
	defer r.unlockCore()
	count := slotmap.SlotCount
	for _, run := range c.table {
		if !c.isUnavailable(run.Owner) {
			count -= run.CountSlots()
		}
	}
	return count
}

func (c *core) isUnavailable(id placement.PartitionID) bool {
	ownSite, requested := c.getOwnSiteRoute(id), c.partitionDemands[id]
	isObserved := !c.hasOnDemandLinks || ownSite.local != nil || c.now < requested.endTime && !requested.isRecent(c.now)
	return isObserved && !ownSite.isServing(id) && !c.hasFallbackRoute(id)
}
