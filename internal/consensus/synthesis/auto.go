package synthesis

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

const (
	// minStructuralGain is the share of the cost that a departure from any-majority roles must save.
	// Delegates and heavier requirements depend on more links, which the cost does not price.
	minStructuralGain = 0.005
	// delegateCandidateCount is how many of a site's nearest peers are tried as its delegate.
	delegateCandidateCount = 3
	// maxSweepCount bounds the passes of the local search over the sites.
	maxSweepCount = 3
)

// candidate is a scheme and its predicted cost.
type candidate struct {
	scheme scheme.Scheme
	cost   time.Duration
}

// isImprovedBy reports whether cost is lower than the candidate's by at least minStructuralGain.
func (c *candidate) isImprovedBy(cost time.Duration) bool {
	return float64(cost) < (1-minStructuralGain)*float64(c.cost)
}

// newCandidate returns a copy of s with optimized offsets.
func (m *model) newCandidate(s scheme.Scheme, precision time.Duration) candidate {
	s.Roles = slices.Clone(s.Roles)
	m.optimizeOffsets(&s, m.getCostWeights(s.EarlyVotes), precision)
	return candidate{s, m.predictLatency(&s).Cost}
}

// buildAuto returns the scheme with the lowest cost that a local search over per-site roles reaches
// from the presets. It skips a family whose floor cost cannot improve on the best scheme so far.
func (m *model) buildAuto() scheme.Scheme {
	advanceClose := m.newCandidate(m.newScheme(AdvanceClose, false, m.newMajorityRole), searchPrecision)
	best := m.improveRoles(advanceClose)
	searchFrom := func(start scheme.Scheme) {
		if found := m.improveRoles(m.newCandidate(start, searchPrecision)); best.isImprovedBy(found.cost) {
			best = found
		}
	}
	if best.isImprovedBy(m.getFloorCost(false)) {
		searchFrom(m.buildLeader())
	}
	if best.isImprovedBy(m.getFloorCost(true)) {
		earlyVoting := advanceClose.scheme
		earlyVoting.Name, earlyVoting.EarlyVotes = Mixture, true
		searchFrom(earlyVoting)
		searchFrom(m.selectLowestMean([]scheme.Scheme{m.buildRobustWitness(), m.buildLeaderless(), m.buildFixedQuorum(), m.buildFastQuorum()}))
	}
	final := m.newCandidate(best.scheme, finalPrecision).scheme
	if !final.EarlyVotes {
		final.Name = getOrderedName(&final)
	}
	return final
}

// improveRoles replaces one site's role at a time, with new offsets, while that lowers the cost.
func (m *model) improveRoles(best candidate) candidate {
	floorCost := m.getFloorCost(best.scheme.EarlyVotes)
	for range maxSweepCount {
		previousCost := best.cost
		for site := range m.live.All() {
			if !best.isImprovedBy(floorCost) {
				return best
			}
			if found := m.findBestRole(best, site); best.isImprovedBy(found.cost) {
				best = found
			}
		}
		if best.cost == previousCost {
			break
		}
	}
	return best
}

// findBestRole returns the cheapest of current and its variants with another role for site.
func (m *model) findBestRole(current candidate, site knowledge.Site) candidate {
	best, variant := current, current.scheme
	variant.Name, variant.Roles = Mixture, slices.Clone(variant.Roles)
	currentRole := variant.Roles[site]
	for _, role := range m.getRoleOptions(site, variant.EarlyVotes) {
		if role.Origin == currentRole.Origin && slices.Equal(role.Requirement, currentRole.Requirement) {
			continue
		}
		role.Offset = currentRole.Offset
		variant.Roles[site] = role
		if found := m.newCandidate(variant, searchPrecision); found.cost < best.cost {
			best = found
		}
	}
	return best
}

// getRoleOptions returns the roles that the search tries for site, besides any majority. Without
// early votes they are its nearest peers as delegates. With early votes they require every fact
// within the round trip to a peer, so that other sites exclude the stream without a message from site.
func (m *model) getRoleOptions(site knowledge.Site, hasEarlyVotes bool) []scheme.Role {
	nearest := m.getNearestSites(site)
	roles := []scheme.Role{m.newMajorityRole(site)}
	if !hasEarlyVotes {
		for _, delegate := range nearest[1:min(len(nearest), 1+delegateCandidateCount)] {
			roles = append(roles, m.newMajorityRole(delegate))
		}
		return roles
	}
	for _, peer := range nearest[knowledge.GetMajority(m.siteCount)-1:] {
		heavy := level{acceptances: m.getKnownFacts(&m.delays[site], site, 2*m.delays[site][peer])}
		roles = append(roles, scheme.Role{Origin: site, Requirement: heavy.getRequirement()})
	}
	return roles
}

// getOrigins returns the sites that issue proposals in s.
func getOrigins(s *scheme.Scheme) knowledge.SiteSet {
	var origins knowledge.SiteSet
	for site := range s.Live.All() {
		origins = origins.With(s.Roles[site].Origin)
	}
	return origins
}

// getOrderedName returns the name of a scheme without early votes whose roles commit on any majority.
func getOrderedName(s *scheme.Scheme) string {
	for site := range s.Live.All() {
		if s.Roles[site].Origin == site {
			continue
		}
		if getOrigins(s).Count() == 1 {
			return Leader
		}
		return Mixture
	}
	return AdvanceClose
}
