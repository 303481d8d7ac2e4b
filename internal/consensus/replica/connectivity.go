package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// connectivity has the sites that this replica exchanges messages with.
//
// Invariant: each set includes site, and heard includes connected.
type connectivity struct {
	site     knowledge.Site
	majority int
	// This replica receives from heard, and connected also receive from it. confirmed have answered this boot.
	heard, connected, confirmed knowledge.SiteSet
	delayed                     knowledge.SiteSet // see findDelayedSites
	isResponsive                bool              // connected is a majority without its silent sites
	hasLossyLink                bool              // from a site of heard; see retransmissionDetector
	quorumAt, quorumLostAt      time.Duration     // when connected last was, and last was not, a majority
	lastConnectedAt             [knowledge.MaxSites]time.Duration
}

func newConnectivity(site knowledge.Site, siteCount int, now time.Duration) connectivity {
	self := knowledge.NewSiteSet(site)
	return connectivity{site: site, majority: knowledge.GetMajority(siteCount), heard: self, connected: self, confirmed: self, quorumAt: now}
}

func (c *connectivity) setSites(heard, connected knowledge.SiteSet, now time.Duration) (isChanged bool) {
	if !connected.Has(c.site) || !heard.HasAll(connected) {
		failInvariant("connected sites %b must include site %d, and be among the heard sites %b", connected, c.site, heard)
	}
	for site := range connected.All() {
		c.lastConnectedAt[site] = now
	}
	isChanged = heard != c.heard || connected != c.connected
	if c.heard, c.connected = heard, connected; c.hasQuorum() {
		c.quorumAt = now
	} else {
		c.quorumLostAt = now
	}
	return isChanged
}

func (c *connectivity) addConfirmation(from knowledge.Site) { c.confirmed = c.confirmed.With(from) }

func (c *connectivity) resetConfirmations() { c.confirmed = knowledge.NewSiteSet(c.site) }

// isChecked reports whether a majority has compared this boot with what it saw of the disk before.
func (c *connectivity) isChecked() bool { return c.confirmed.Count() >= c.majority }

func (c *connectivity) hasQuorum() bool { return c.connected.Count() >= c.majority }

func (c *connectivity) getConnectedPeers() knowledge.SiteSet { return c.connected.Without(c.site) }
