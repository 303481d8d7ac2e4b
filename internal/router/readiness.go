package router

import "github.com/vurelia/onetrip/internal/placement"

// HasServingRoute reports whether some partition serves, at this site or through a link to another.
func (r *Router) HasServingRoute() bool {
	c := r.lockCore()
	defer r.unlockCore()
	for index, ownSite := range c.ownSiteRoutes {
		if id := placement.PartitionID(index); ownSite.isServing(id) || c.findCheapestDetour(id) != nil {
			return true
		}
	}
	return false
}
