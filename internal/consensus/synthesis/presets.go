package synthesis

import (
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

// newScheme returns a scheme with zero offsets in which getRole assigns each live site's role.
func (m *model) newScheme(name string, hasEarlyVotes bool, getRole func(knowledge.Site) scheme.Role) scheme.Scheme {
	roles := make([]scheme.Role, m.siteCount)
	for site := range knowledge.Site(m.siteCount) {
		roles[site].Origin = site
		if m.live.Has(site) {
			roles[site] = getRole(site)
		}
	}
	return scheme.Scheme{Name: name, Live: m.live, Roles: roles, EarlyVotes: hasEarlyVotes, RobustExclusion: true, CloseSlack: closeSlack}
}

// newThresholdRole returns the role that commits on origin and any acceptorCount-1 other live sites.
func (m *model) newThresholdRole(origin knowledge.Site, acceptorCount int) scheme.Role {
	return scheme.Role{Origin: origin, Requirement: knowledge.NewThresholdRequirement(origin, m.live, acceptorCount)}
}

func (m *model) newMajorityRole(origin knowledge.Site) scheme.Role {
	return m.newThresholdRole(origin, knowledge.GetMajority(m.siteCount))
}

// newQuorumRole returns the role that commits on origin and every member of quorum.
func newQuorumRole(origin knowledge.Site, quorum knowledge.SiteSet) scheme.Role {
	return scheme.Role{Origin: origin, Requirement: knowledge.Requirement{{Acceptors: quorum.With(origin)}}}
}

// selectLowestMean returns the first of the candidates with the lowest cold mean.
func (m *model) selectLowestMean(candidates []scheme.Scheme) scheme.Scheme {
	bestIndex, bestMean := 0, never
	for index := range candidates {
		cold, _ := m.getLatencies(&candidates[index])
		if mean := m.weights.getMean(&cold); mean < bestMean {
			bestIndex, bestMean = index, mean
		}
	}
	return candidates[bestIndex]
}

// buildLeader delegates every site to the best single origin.
func (m *model) buildLeader() scheme.Scheme {
	var candidates []scheme.Scheme
	for leader := range m.live.All() {
		role := m.newMajorityRole(leader)
		candidates = append(candidates, m.newScheme(Leader, false, func(knowledge.Site) scheme.Role { return role }))
	}
	return m.selectLowestMean(candidates)
}

// buildFastQuorum uses the quorums of Fast Paxos: any two of them and a majority intersect.
func (m *model) buildFastQuorum() scheme.Scheme {
	quorumSize := min((2*m.siteCount-knowledge.GetMajority(m.siteCount))/2+1, m.live.Count())
	return m.newScheme(FastQuorum, true, func(site knowledge.Site) scheme.Role { return m.newThresholdRole(site, quorumSize) })
}

// buildFixedQuorum requires the best single majority of every origin.
func (m *model) buildFixedQuorum() scheme.Scheme {
	var candidates []scheme.Scheme
	for quorum := m.live; quorum != 0; quorum = (quorum - 1) & m.live {
		if quorum.Count() == knowledge.GetMajority(m.siteCount) {
			candidates = append(candidates, m.newScheme(FixedQuorum, true, func(site knowledge.Site) scheme.Role {
				return newQuorumRole(site, quorum)
			}))
		}
	}
	return m.selectLowestMean(candidates)
}

// buildLeaderless uses the fast quorum of EPaxos: each origin's nearest f + floor((f+1)/2) sites.
func (m *model) buildLeaderless() scheme.Scheme {
	majority := knowledge.GetMajority(m.siteCount)
	quorumSize := min(max(majority-1+majority/2, majority), m.live.Count())
	return m.newScheme(Leaderless, true, func(site knowledge.Site) scheme.Role {
		return newQuorumRole(site, knowledge.NewSiteSet(m.getNearestSites(site)[:quorumSize]...))
	})
}

// buildAdvanceClose commits on any majority, with offsets for the lowest contended mean. It gives up
// 1 ms of that mean only for at least 3 ms of the cold mean.
func (m *model) buildAdvanceClose() scheme.Scheme {
	built := m.newScheme(AdvanceClose, false, m.newMajorityRole)
	m.optimizeOffsets(&built, costWeights{cold: 0.25, contended: 0.75}, finalPrecision)
	return built
}
