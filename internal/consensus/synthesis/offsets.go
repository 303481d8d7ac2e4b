package synthesis

import (
	"math"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

const (
	// initialStep is the first step of the descent. Each later step is half the one before.
	initialStep = 32 * time.Millisecond
	// finalPrecision is the last step for a scheme that is put in force, and searchPrecision for a candidate.
	finalPrecision  = 125 * time.Microsecond
	searchPrecision = time.Millisecond
	// marginWeight is small enough that a margin for late closes only breaks ties.
	marginWeight = 1e-4
	// fairnessWeight breaks the ties between offsets with one contended mean, which can leave a site
	// far above its floor. It outweighs the margins.
	fairnessWeight = 1e-3
	// minImprovement, in nanoseconds, keeps rounding errors from moving the offsets.
	minImprovement = 1e-3
)

// closeArrivalDelays are the delays of advance closes for which the offsets leave a margin where they
// can: that of a busy partition, the mean and the maximum of an idle one, and a delay spike.
var closeArrivalDelays = []time.Duration{3 * time.Millisecond, idleStatusInterval / 2, idleStatusInterval, closeSlack}

// latencyTerm is one kind of latency as a function of the offsets. The latency of site p is the
// maximum of commits[p] and, over streams q, of min(offset[p] - offset[q] + waits[p][q], limits[p][q]).
type latencyTerm struct {
	weight      float64
	siteWeights *siteWeights
	commits     siteTimes
	waits       [knowledge.MaxSites]siteTimes
	// limits holds when early votes alone rule a stream out.
	limits [knowledge.MaxSites]siteTimes
	// floors, unless nil, makes the term the latency times its cube in floors, which penalizes the tail.
	floors *siteTimes
}

// newLatencyTerms returns the cold and contended latencies of s, as getLatencies computes them but
// without deadline closes, which are slower than the origin's close on a working link.
func (n *network) newLatencyTerms(s *scheme.Scheme, weights *siteWeights, coldWeight, contendedWeight float64) (cold, contended latencyTerm) {
	cold.weight, contended.weight = coldWeight, contendedWeight
	cold.siteWeights, contended.siteWeights = weights, weights
	for site := range n.live.All() {
		arrivals := n.getArrivalTimes(s, site)
		issue := arrivals[s.Roles[site].Origin]
		cold.commits[site] = issue + n.getCommitDelay(&s.Roles[site], site)
		for stream := range n.live.All() {
			other := &s.Roles[stream]
			cold.waits[site][stream] = issue + n.delays[other.Origin][site]
			contended.waits[site][stream] = issue + n.getCommitDelay(other, site)
			cold.limits[site][stream], contended.limits[site][stream] = never, never
			if s.EarlyVotes {
				cold.limits[site][stream] = n.getRuleOutTime(s, other, &arrivals, site, cold.commits[site])
			}
		}
	}
	return cold, contended
}

// newMarginTerm returns the cold term for advance closes that arrive late by arrival delay.
func newMarginTerm(cold latencyTerm, arrivalDelay time.Duration) latencyTerm {
	cold.weight = marginWeight
	for site := range cold.waits {
		for stream := range cold.waits[site] {
			cold.waits[site][stream] += arrivalDelay
		}
	}
	return cold
}

// offsetObjective is a weighted sum of latency terms over the live sites.
type offsetObjective struct {
	sites []knowledge.Site
	terms []latencyTerm
}

func (m *model) newOffsetObjective(s *scheme.Scheme, weights costWeights, hasMargins bool) *offsetObjective {
	objective := &offsetObjective{}
	for site := range m.live.All() {
		objective.sites = append(objective.sites, site)
	}
	if !m.hasTail() {
		weights = costWeights{cold: weights.cold + weights.tailCold, contended: weights.contended + weights.tailContended}
	}
	cold, contended := m.newLatencyTerms(s, &m.searchWeights, weights.cold, weights.contended)
	objective.terms = append(objective.terms, cold, contended)
	if weights.tailCold+weights.tailContended > 0 {
		tailCold, tailContended := m.tail.newLatencyTerms(s, &m.searchWeights, weights.tailCold, weights.tailContended)
		isolation := tailCold
		isolation.weight, isolation.siteWeights = weights.isolation, &m.isolationWeights
		objective.terms = append(objective.terms, tailCold, tailContended, isolation)
	}
	if hasMargins {
		fairness := contended
		fairness.weight, fairness.floors = fairnessWeight, &cold.commits
		objective.terms = append(objective.terms, fairness)
		for _, arrivalDelay := range closeArrivalDelays {
			objective.terms = append(objective.terms, newMarginTerm(cold, arrivalDelay))
		}
	}
	return objective
}

// evaluateOffsets is the inner loop of every search. It reads only data of the calling goroutine,
// and race instrumentation would slow it by an order of magnitude.
//
//go:norace
func (o *offsetObjective) evaluateOffsets(offsets *siteTimes) float64 {
	var sum float64
	for index := range o.terms {
		term := &o.terms[index]
		if term.weight == 0 {
			continue
		}
		for _, site := range o.sites {
			latency, offset, waits, limits := term.commits[site], offsets[site], &term.waits[site], &term.limits[site]
			for _, stream := range o.sites {
				latency = max(latency, min(offset-offsets[stream]+waits[stream], limits[stream]))
			}
			value := float64(latency)
			if term.floors != nil {
				ratio := value / float64(term.floors[site]+time.Millisecond)
				value *= ratio * ratio * ratio
			}
			sum += term.weight * term.siteWeights[site] * value
		}
	}
	return sum
}

// optimizeOffsets sets the offsets of s to those that minimize the latencies weighted by weights.
//
// Without early votes the objective is L-convex, so offsets are optimal on the grid of a step when
// raising no subset of them by that step improves it. The contended term alone is the dual of a
// transportation problem; the descent also solves its sum with the other terms.
func (m *model) optimizeOffsets(s *scheme.Scheme, weights costWeights, precision time.Duration) {
	objective := m.newOffsetObjective(s, weights, precision == finalPrecision)
	var offsets siteTimes
	for site := range m.live.All() {
		offsets[site] = s.Roles[site].Offset
	}
	value := objective.evaluateOffsets(&offsets)
	for step := initialStep; step >= precision; {
		previousValue := value
		for subset := (m.live - 1) & m.live; subset != 0; subset = (subset - 1) & m.live {
			candidate := offsets
			for site := range subset.All() {
				candidate[site] += step
			}
			if candidateValue := objective.evaluateOffsets(&candidate); candidateValue < value-minImprovement {
				offsets, value = candidate, candidateValue
			}
		}
		if value == previousValue {
			step /= 2
		}
	}
	m.assignOffsets(s, &offsets)
}

// assignOffsets stores offsets in s, shifted so that the lowest is 0. A site that is not live gets
// the mean, which bounds the wait that it causes or suffers if it rejoins before the next synthesis.
func (m *model) assignOffsets(s *scheme.Scheme, offsets *siteTimes) {
	lowest, sum := time.Duration(math.MaxInt64), time.Duration(0)
	for site := range m.live.All() {
		lowest, sum = min(lowest, offsets[site]), sum+offsets[site]
	}
	for site := range knowledge.Site(m.siteCount) {
		offset := sum / time.Duration(m.live.Count())
		if m.live.Has(site) {
			offset = offsets[site]
		}
		s.Roles[site].Offset = offset - lowest
	}
}
