package replica

import (
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

// Forwarded proposals are not relayed, so a site cannot write while its link to its delegate is cut. The partition
// then uses the fallback, in which each site is its own origin. See journal/design/static-cuts.md.

const reasonCutDelegate = "a site is cut off from its delegate"

// IsReplacingDelegate reports whether the replica does not serve only because it has just lost its delegate, so that it will
// in the fallback. Its requests should wait for that: another site may have failed with the delegate, and would lose them.
func (r *Replica) IsReplacingDelegate() bool {
	current := r.epochs.getIssuing()
	if !r.needsOnlyOrigin(current) {
		return false
	}
	origin := current.getStream(r.site, mainLane).origin
	return !r.links.connected.Has(origin) && r.now.Monotonic-r.links.lastConnectedAt[origin] < r.getFailoverTimeout()
}

// findDelegateLinks returns the live sites of s that this replica knows to be connected to their origin, and those
// that it knows to be cut off. It knows neither of a link whose two ends it is not connected to.
func (r *Replica) findDelegateLinks(s *scheme.Scheme) (linked, cut knowledge.SiteSet) {
	for site := range s.Live.All() {
		switch origin := s.Roles[site].Origin; {
		case origin == site:
			linked = linked.With(site)
		case r.hasReportedCut(site, origin) || r.hasReportedCut(origin, site):
			cut = cut.With(site)
		case r.links.connected.Has(site) || r.links.connected.Has(origin):
			linked = linked.With(site)
		}
	}
	return linked, cut
}

// hasReportedCut reports whether reporter is connected to this replica, or is this replica, and is not connected to other.
func (r *Replica) hasReportedCut(reporter, other knowledge.Site) bool {
	if reporter == r.site {
		return !r.links.connected.Has(other)
	}
	return r.links.connected.Has(reporter) && !r.peers[reporter].header.connected.Has(other)
}

// hasUnlinkedNewDelegate reports whether next gives a site another origin than current does, without a known link to it.
func (r *Replica) hasUnlinkedNewDelegate(current, next *scheme.Scheme) bool {
	linked, _ := r.findDelegateLinks(next)
	for site := range (next.Live &^ linked).All() {
		if next.Roles[site].Origin != current.Roles[site].Origin {
			return true
		}
	}
	return false
}
