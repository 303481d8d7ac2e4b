package synthesis

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/scheme"
)

const (
	// baseCloseSlack covers an idle partition's status interval, an fsync and scheduling delays.
	baseCloseSlack = 50 * time.Millisecond
	// idleStatusInterval is how late a message of an idle partition can be.
	idleStatusInterval = 20 * time.Millisecond
	// uniformWeightShare is the share of the search weights that is spread equally over the live
	// sites, so that a search does not ignore a site that has no traffic yet.
	uniformWeightShare = 0.02
	// never is later than any event, and small enough that adding delays to it cannot overflow.
	never = time.Duration(math.MaxInt64 / 4)
)

// siteTimes holds one duration for each site.
type siteTimes [knowledge.MaxSites]time.Duration

// siteWeights holds one weight for each site. The weights of the live sites sum to 1.
type siteWeights [knowledge.MaxSites]float64

// getMean returns the weighted mean of times.
func (w *siteWeights) getMean(times *siteTimes) time.Duration {
	var mean float64
	for site, weight := range w {
		mean += weight * float64(times[site])
	}
	return time.Duration(math.Round(mean))
}

// network is a set of live sites and the one-way delays between them.
type network struct {
	siteCount int
	live      knowledge.SiteSet
	delays    [knowledge.MaxSites]siteTimes
}

// getNearestSites returns the live sites by ascending delay from site, starting with site itself.
func (n *network) getNearestSites(site knowledge.Site) []knowledge.Site {
	peers := slices.SortedStableFunc(n.live.Without(site).All(), func(a, b knowledge.Site) int {
		return cmp.Compare(n.delays[site][a], n.delays[site][b])
	})
	return append([]knowledge.Site{site}, peers...)
}

// getFloors returns each live site's round trip to its nearest live majority.
func (n *network) getFloors() siteTimes {
	var floors siteTimes
	for site := range n.live.All() {
		floors[site] = 2 * n.delays[site][n.getNearestSites(site)[knowledge.GetMajority(n.siteCount)-1]]
	}
	return floors
}

// getShortestPaths returns the network in which each delay is that of the shortest path over live sites.
func (n *network) getShortestPaths() *network {
	shortest := *n
	for relay := range n.live.All() {
		for from := range n.live.All() {
			for to := range n.live.All() {
				shortest.delays[from][to] = min(shortest.delays[from][to], shortest.delays[from][relay]+shortest.delays[relay][to])
			}
		}
	}
	return &shortest
}

// model is a validated Input in the form that predictions and searches use.
type model struct {
	// network has the typical delays, and tail has the same delays with jitter added.
	network
	tail      network
	maxJitter time.Duration
	floors    siteTimes
	// weights are the measured shares, and searchWeights those with uniformWeightShare mixed in.
	weights, searchWeights siteWeights
	conflictRate           float64
}

func newModel(input Input) *model {
	m := &model{network: network{siteCount: len(input.RoundTrips), live: input.Live}, conflictRate: input.ConflictRate}
	m.tail = m.network
	var totalWeight float64
	for from := range m.live.All() {
		for to := range m.live.Without(from).All() {
			// The two ends measure a link separately, so their values are averaged.
			var jitter time.Duration
			if input.Jitter != nil {
				jitter = (input.Jitter[from][to] + input.Jitter[to][from]) / 2
			}
			m.delays[from][to] = (input.RoundTrips[from][to] + input.RoundTrips[to][from]) / 4
			m.tail.delays[from][to] = m.delays[from][to] + jitter/2
			m.maxJitter = max(m.maxJitter, jitter)
		}
		if input.Weights != nil {
			totalWeight += input.Weights[from]
		}
	}
	equalWeight := 1 / float64(m.live.Count())
	for site := range m.live.All() {
		m.weights[site] = equalWeight
		if totalWeight > 0 {
			m.weights[site] = input.Weights[site] / totalWeight
		}
		m.searchWeights[site] = (1-uniformWeightShare)*m.weights[site] + uniformWeightShare*equalWeight
	}
	m.floors = m.getFloors()
	return m
}

func (m *model) getCloseSlack() time.Duration { return baseCloseSlack + m.maxJitter }

// getRetryLead returns the lead with which a retry reaches every live site before any proposal
// with a higher timestamp does, whose early vote would close the key there.
func (m *model) getRetryLead(s *scheme.Scheme) time.Duration {
	var lead time.Duration
	for retrying := range m.live.All() {
		for competing := range m.live.All() {
			retry, competitor := &s.Roles[retrying], &s.Roles[competing]
			for acceptor := range m.live.All() {
				retryArrival := m.tail.delays[retry.Origin][acceptor] - retry.Offset
				lead = max(lead, retryArrival-(m.delays[competitor.Origin][acceptor]-competitor.Offset))
			}
		}
	}
	return lead + idleStatusInterval
}
