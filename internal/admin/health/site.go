package health

import (
	"cmp"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// SiteState is the main fact about a site.
type SiteState string

// The site states.
const (
	SiteVoting SiteState = "voting"
	// SiteDegraded votes, but most of its links are degraded.
	SiteDegraded SiteState = "degraded"
	// SitePartlyVoting has a node that does not answer or a replica that is no caught-up voter, and another that is.
	SitePartlyVoting SiteState = "partly_voting"
	SiteNotVoting    SiteState = "not_voting"
	// SiteRefusing runs, but no partition commits writes.
	SiteRefusing  SiteState = "refusing"
	SiteDiffering SiteState = "differing"
	SiteHalted    SiteState = "halted"
	// SiteUnreachable does not answer the observing node, but a node hears it. None hears SiteDown.
	SiteUnreachable SiteState = "unreachable"
	SiteDown        SiteState = "down"
	// SiteUnknown is any other site of an isolated node.
	SiteUnknown SiteState = "unknown"
)

// Site is the health of a site.
type Site struct {
	Name     string    `json:"name"`
	State    SiteState `json:"state"`
	Severity Severity  `json:"severity"`
	// VotingCount is the number of partitions that commit writes and have this site as a voter.
	VotingCount      int      `json:"voting_partition_count"`
	NodeCount        int      `json:"node_count"`
	UnreachableNodes []string `json:"unreachable_nodes"`
	// Floor is the baseline round trip to the nearest live majority in milliseconds, or 0 if there is none.
	Floor float64 `json:"floor_ms"`

	// unusableReason is that of a replica that answers, and is no caught-up voter of a partition that commits writes.
	unusableReason string
}

func (a *assessment) assessSites() {
	for site := range a.getAllSites().All() {
		a.result.Sites = append(a.result.Sites, a.assessSite(site))
	}
}

func (a *assessment) assessSite(site knowledge.Site) Site {
	s := Site{Name: a.Sites[site], NodeCount: len(a.Nodes[site]), UnreachableNodes: []string{}}
	for _, node := range a.Nodes[site] {
		if a.Observations[node].HasFailed {
			s.UnreachableNodes = append(s.UnreachableNodes, node)
		}
	}
	var halted, differing knowledge.SiteSet
	hasUsableVoter := false
	for _, p := range a.result.Partitions {
		halted, differing = halted|p.halted, differing|p.differing
		if p.Writes != WritesCommit {
			continue
		}
		if p.live.Has(site) {
			s.VotingCount, s.Floor = s.VotingCount+1, max(s.Floor, a.computeFloor(site, p.live))
		}
		if reason := p.voters[site].UnusableReason; reason != reasonNoAnswer {
			s.unusableReason, hasUsableVoter = cmp.Or(s.unusableReason, reason), hasUsableVoter || reason == ""
		}
	}
	switch {
	case a.result.IsIsolated && site != a.OwnSite:
		s.State, s.Severity = SiteUnknown, SeverityUnknown
	case a.silentSites.Has(site) && !a.heardSites.Has(site):
		s.State, s.Severity = SiteDown, SeverityCritical
	case differing.Has(site):
		s.State, s.Severity = SiteDiffering, SeverityCritical
	case halted.Has(site):
		s.State, s.Severity = SiteHalted, SeverityCritical
	default:
		s.State, s.Severity = a.classifyRunningSite(site, s.unusableReason != "" || len(s.UnreachableNodes) > 0, hasUsableVoter)
	}
	return s
}

func (a *assessment) classifyRunningSite(site knowledge.Site, hasFailure, hasUsableVoter bool) (SiteState, Severity) {
	switch {
	case a.silentSites.Has(site):
		return SiteUnreachable, SeverityWarning
	case a.result.Writes == WritesRefused:
		return SiteRefusing, SeverityWarning
	case hasFailure && hasUsableVoter:
		return SitePartlyVoting, SeverityWarning
	case hasFailure:
		return SiteNotVoting, SeverityWarning
	case a.hasDegradedNetwork(site):
		return SiteDegraded, SeverityWarning
	}
	return SiteVoting, SeverityOK
}

func (a *assessment) findSites(state SiteState) (sites knowledge.SiteSet) {
	for site := range a.getAllSites().All() {
		if a.result.Sites[site].State == state {
			sites = sites.With(site)
		}
	}
	return sites
}
