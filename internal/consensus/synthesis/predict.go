package synthesis

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

const (
	// tailWeight is the weight of the tail latency in the cost. The mean has the rest.
	tailWeight = 0.2
	// tailShare is the share of writes from which a slow case determines the tail: 1% for p99.
	tailShare = 0.01
	// minConflictRate is assumed when less is measured, since conflicts start before they are measured.
	minConflictRate = 0.002
	// collisionShare is the share of conflicting writes that early votes exclude: one of each pair.
	collisionShare = 0.5
	// collisionFloors is the latency of an excluded and retried write, in floors.
	collisionFloors = 3
)

// Prediction is the write latency of a scheme with no processing time.
type Prediction struct {
	// SiteLatencies holds each site's latency without conflicts, and 0 for a site that is not live.
	SiteLatencies []time.Duration
	// ContendedSiteLatencies is the same on a key that every site writes continuously. Replicas do
	// not vote early on such a key, so collisions count in Cost only.
	ContendedSiteLatencies []time.Duration
	// Mean and ContendedMean are the means of those latencies by site weight.
	Mean, ContendedMean time.Duration
	// Cost is what Auto minimizes: a weighted mean of the mean and tail latencies at the input's
	// conflict rate, jitter and stalls, collisions included.
	Cost time.Duration
}

// Predict returns the latency of s, which must be valid, for the delays and traffic of input, which
// must be valid too. It takes the live sites from s.
func Predict(s *scheme.Scheme, input Input) Prediction {
	input.Live = s.Live
	return newModel(input).predictLatency(s)
}

func (m *model) predictLatency(s *scheme.Scheme) Prediction {
	cold, contended := m.getLatencies(s)
	tailCold, tailContended := cold, contended
	if m.hasTail() {
		tailCold, tailContended = m.tail.getLatencies(s)
	}
	return Prediction{
		SiteLatencies:          cold[:m.siteCount],
		ContendedSiteLatencies: contended[:m.siteCount],
		Mean:                   m.weights.getMean(&cold),
		ContendedMean:          m.weights.getMean(&contended),
		Cost:                   m.getCost(s.EarlyVotes, &cold, &contended, &tailCold, &tailContended),
	}
}

// costWeights are the coefficients of the latencies in the cost.
type costWeights struct {
	cold, contended, tailCold, tailContended, collision float64 // These sum to 1.
	// isolation is a penalty for what one site's stalls add to the others' cold writes. Without it a search spreads
	// the stalls over all sites to save that one a delegate.
	isolation float64
}

// getTailWeight returns how far a slow case with the given share of the writes determines the tail.
// It approximates the step of a percentile at tailShare, but is continuous, as hysteresis requires.
func getTailWeight(share float64) float64 { return min(1, (share/tailShare)*(share/tailShare)) }

// getCostWeights returns the coefficients for the model's conflict rate.
func (m *model) getCostWeights(hasEarlyVotes bool) costWeights {
	conflictRate := max(m.conflictRate, minConflictRate)
	var collisionRate float64
	if hasEarlyVotes {
		collisionRate = collisionShare * conflictRate
	}
	conflictTail, collisionTail := getTailWeight(conflictRate), getTailWeight(collisionRate)
	return costWeights{
		isolation:     1,
		cold:          (1 - tailWeight) * (1 - conflictRate),
		contended:     (1 - tailWeight) * (conflictRate - collisionRate),
		tailCold:      tailWeight * (1 - conflictTail),
		tailContended: tailWeight * (conflictTail - collisionTail),
		collision:     (1-tailWeight)*collisionRate + tailWeight*collisionTail,
	}
}

func (m *model) getCost(hasEarlyVotes bool, cold, contended, tailCold, tailContended *siteTimes) time.Duration {
	weights := m.getCostWeights(hasEarlyVotes)
	var costs, penalties siteTimes
	for site := range m.live.All() {
		penalties[site] = time.Duration(weights.isolation * float64(tailCold[site]-m.tailFloors[site]))
		collision := max(collisionFloors*m.floors[site], tailContended[site])
		costs[site] = time.Duration(weights.cold*float64(cold[site]) + weights.contended*float64(contended[site]) +
			weights.tailCold*float64(tailCold[site]) + weights.tailContended*float64(tailContended[site]) +
			weights.collision*float64(collision))
	}
	return m.searchWeights.getMean(&costs) + m.isolationWeights.getMean(&penalties)
}

// getFloorCost returns a lower bound on the cost of any scheme: every write that does not collide
// takes one floor over the shortest paths, which a delegate can follow.
func (m *model) getFloorCost(hasEarlyVotes bool) time.Duration {
	floors := m.computeLowestFloors()
	return m.getCost(hasEarlyVotes, &floors, &floors, &m.tailFloors, &m.tailFloors)
}
