package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// currentWindowCount windows in a row show that a replica keeps up, and is not merely near the end of a catch-up.
const currentWindowCount = 3

// lagMeter compares the stable position with those that the replicas had one peerdelay.Window earlier. None of it affects safety.
type lagMeter struct {
	previousStables [knowledge.MaxSites]order.Position
	// aheadSites had then passed this replica's present position.
	aheadSites knowledge.SiteSet
	// windowCount is the number of windows in a row in which the position advanced, and no site was ahead.
	windowCount int
	// stableAge is the age of the stable position at the end of the last window, and isGaining is set if that window has lowered it.
	stableAge time.Duration
	isGaining bool
}

// recordWindow runs at the end of each window.
func (l *lagMeter) recordWindow(self knowledge.Site, stable order.Position, peers []peer, now order.Timestamp) {
	age := now.Sub(stable.Timestamp)
	l.stableAge, l.isGaining = age, age < l.stableAge
	l.aheadSites = 0
	for site := range knowledge.NewFullSiteSet(len(peers)).Without(self).All() {
		if stable.IsBefore(l.previousStables[site]) {
			l.aheadSites = l.aheadSites.With(site)
		}
		l.previousStables[site] = peers[site].header.stable
	}
	if l.windowCount++; l.aheadSites != 0 || !l.previousStables[self].IsBefore(stable) {
		l.windowCount = 0
	}
	l.previousStables[self] = stable
}

// isKeepingUp is true even on saturated links, where some peer always has a backlog.
func (r *Replica) isKeepingUp() bool { return r.learner.lag.windowCount >= currentWindowCount }

// isFarBehind reports whether the stable position of h is over getMaxSilence behind this replica's. Its sender cannot
// tell: the headers that it has may be as old as its data.
func (r *Replica) isFarBehind(h *header) bool {
	stable := r.positions.stable
	return h.stable.IsBefore(stable) && h.stable.Timestamp < stable.Timestamp.Add(-r.getMaxSilence())
}
