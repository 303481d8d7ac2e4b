package replica

import (
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/order"
)

// currentWindowCount windows in a row show that a replica keeps up, and is not merely near the end of a catch-up.
const currentWindowCount = 3

// lagState compares the stable position with those that the replicas had one stallWindow earlier. None of it affects safety.
type lagState struct {
	previousStables [knowledge.MaxSites]order.Position
	// aheadSites had then passed this replica's present position.
	aheadSites knowledge.SiteSet
	// windowCount is the number of windows in a row in which the position advanced, and no site was ahead.
	windowCount int
}

// measureLag runs at the end of each window.
func (r *Replica) measureLag() {
	l := &r.lag
	l.aheadSites = 0
	for site := range r.getOtherSites().All() {
		if r.stable.IsBefore(l.previousStables[site]) {
			l.aheadSites = l.aheadSites.With(site)
		}
		l.previousStables[site] = r.peers[site].header.stable
	}
	if l.windowCount++; l.aheadSites != 0 || !l.previousStables[r.site].IsBefore(r.stable) {
		l.windowCount = 0
	}
	l.previousStables[r.site] = r.stable
}

// isKeepingUp is true even on saturated links, where some peer always has a backlog.
func (r *Replica) isKeepingUp() bool { return r.lag.windowCount >= currentWindowCount }
