package synthesis

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

// level is everything that an origin knows about its proposal after one latency. A requirement for
// more facts is compatible with more requirements, so an optimal scheme consists of levels.
type level struct {
	latency     time.Duration
	acceptances knowledge.Matrix
}

// getLevels returns the levels of origin from its floor on, by ascending latency.
func (m *model) getLevels(origin knowledge.Site) []level {
	var levels []level
	for _, latency := range m.getEventTimes(&m.delays[origin], origin, m.computeFloors(&m.delays)[origin]) {
		levels = append(levels, level{latency, m.getKnownFacts(&m.delays[origin], origin, latency)})
	}
	return levels
}

// getRequirement returns the requirement for every fact of the level.
func (l *level) getRequirement() knowledge.Requirement {
	alternative := knowledge.Alternative{Acceptors: l.acceptances.GetSubjects()}
	for witness, subjects := range l.acceptances {
		alternative.Witnesses[witness] = subjects.Without(knowledge.Site(witness))
	}
	return knowledge.Requirement{alternative}
}

// levelIndexes holds one index into each site's levels.
type levelIndexes [knowledge.MaxSites]int

// levelSearch is a branch-and-bound search for pairwise compatible levels with the lowest mean.
type levelSearch struct {
	weights *siteWeights
	levels  [knowledge.MaxSites][]level
	// minimums[p][i][q] is the lowest level of q that is compatible with level i of p.
	minimums [knowledge.MaxSites][]levelIndexes
	best     levelIndexes
	bestMean float64
}

// findOptimalLevels returns the level of each live site in the optimum under the KCensus condition:
// for any two origins, a majority of witnesses knows of an acceptance by an acceptor of both. s gives the exclusion rule.
func (m *model) findOptimalLevels(s *scheme.Scheme) [knowledge.MaxSites]level {
	search := levelSearch{weights: &m.weights, bestMean: math.Inf(1)}
	sites := slices.SortedStableFunc(m.live.All(), func(a, b knowledge.Site) int { return cmp.Compare(m.weights[b], m.weights[a]) })
	for _, site := range sites {
		search.levels[site] = m.getLevels(site)
	}
	for _, site := range sites {
		for index := range search.levels[site] {
			// The condition equals exclusion of this requirement by the early votes of the other level.
			requirement := search.levels[site][index].getRequirement()
			var minimums levelIndexes
			for other := range m.live.Without(site).All() {
				minimums[other] = sort.Search(len(search.levels[other]), func(otherIndex int) bool {
					return s.IsExcludedByEarlyVotes(requirement, &search.levels[other][otherIndex].acceptances)
				})
			}
			search.minimums[site] = append(search.minimums[site], minimums)
		}
	}
	search.assignLevels(sites, 0, levelIndexes{})
	var optimal [knowledge.MaxSites]level
	for _, site := range sites {
		optimal[site] = search.levels[site][search.best[site]]
	}
	return optimal
}

// assignLevels tries every level of sites[assignedCount]. indexes holds the levels of the assigned
// sites, and for the other sites the lowest levels that are compatible with those.
func (s *levelSearch) assignLevels(sites []knowledge.Site, assignedCount int, indexes levelIndexes) {
	if assignedCount == len(sites) {
		s.best, s.bestMean = indexes, s.getMean(sites, &indexes)
		return
	}
	site := sites[assignedCount]
	for ; indexes[site] < len(s.levels[site]) && s.getMean(sites, &indexes) < s.bestMean; indexes[site]++ {
		raised := indexes
		for _, other := range sites[assignedCount+1:] {
			raised[other] = max(raised[other], s.minimums[site][indexes[site]][other])
		}
		if s.getMean(sites, &raised) < s.bestMean {
			s.assignLevels(sites, assignedCount+1, raised)
		}
	}
}

func (s *levelSearch) getMean(sites []knowledge.Site, indexes *levelIndexes) float64 {
	var mean float64
	for _, site := range sites {
		mean += s.weights[site] * float64(s.levels[site][indexes[site]].latency)
	}
	return mean
}

// buildWitness returns the KCensus optimum without the facts that no other origin needs.
func (m *model) buildWitness() scheme.Scheme {
	built := m.newScheme(Witness, true, m.newMajorityRole)
	built.RobustExclusion = false
	return m.assignWitnesses(built)
}

// buildRobustWitness is buildWitness among the schemes from which every sufficient knowledge.Quorum resumes.
func (m *model) buildRobustWitness() scheme.Scheme {
	return m.assignWitnesses(m.newScheme(Mixture, true, m.newMajorityRole))
}

// assignWitnesses returns s with the optimal requirements for its exclusion rule.
func (m *model) assignWitnesses(s scheme.Scheme) scheme.Scheme {
	levels := m.findOptimalLevels(&s)
	for site := range m.live.All() {
		s.Roles[site].Requirement = m.pruneRequirement(&s, site, &levels)
	}
	return s
}

// pruneRequirement returns a minimal subset of origin's level that every other origin still rules
// out within its own level, by early votes alone. It removes witnesses before acceptors, because a
// know fact costs an extra fsync and status interval, and late facts before early ones, so that the
// remaining facts have the most slack.
func (m *model) pruneRequirement(s *scheme.Scheme, origin knowledge.Site, levels *[knowledge.MaxSites]level) knowledge.Requirement {
	requirement := levels[origin].getRequirement()
	alternative := &requirement[0]
	replaceIfSufficient := func(candidate knowledge.Alternative) {
		candidates := knowledge.Requirement{candidate}
		for other := range m.live.Without(origin).All() {
			blocks := &levels[other].acceptances
			if !blocks[origin].Has(origin) && !s.IsExcludedByEarlyVotes(candidates, blocks) {
				return
			}
		}
		if candidates.Validate(origin, m.siteCount) == nil {
			*alternative = candidate
		}
	}
	for _, fact := range m.sortKnowFacts(origin, &alternative.Witnesses) {
		candidate := *alternative
		candidate.Witnesses[fact.witness] = candidate.Witnesses[fact.witness].Without(fact.acceptor)
		replaceIfSufficient(candidate)
	}
	for _, acceptor := range slices.Backward(m.getNearestSites(origin)) {
		candidate := *alternative
		candidate.Acceptors = candidate.Acceptors.Without(acceptor)
		replaceIfSufficient(candidate)
	}
	return requirement
}

// knowFact is the fact that witness has logged the acceptance by acceptor.
type knowFact struct {
	witness, acceptor knowledge.Site
	// arrival is how long after issuing the proposal its origin learns the fact.
	arrival time.Duration
}

// sortKnowFacts returns the facts of witnesses by descending arrival time at origin.
func (m *model) sortKnowFacts(origin knowledge.Site, witnesses *knowledge.Matrix) []knowFact {
	var facts []knowFact
	for witness := range m.live.All() {
		for acceptor := range witnesses[witness].All() {
			facts = append(facts, knowFact{witness, acceptor, m.delays[origin][acceptor] + m.getKnowDelay(acceptor, witness, origin)})
		}
	}
	slices.SortStableFunc(facts, func(a, b knowFact) int { return cmp.Compare(b.arrival, a.arrival) })
	return facts
}
