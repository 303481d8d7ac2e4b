package synthesis

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

const (
	// closeSlack covers the sync and scheduling delays that a stream's recent arrivals have not shown.
	closeSlack = 50 * time.Millisecond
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
	// linkDelays apply to forwarded proposals, and delays to all that can be relayed.
	linkDelays, delays [knowledge.MaxSites]siteTimes
}

// getNearestSites returns the live sites by ascending delay from site, starting with site itself.
func (n *network) getNearestSites(site knowledge.Site) []knowledge.Site {
	peers := slices.SortedStableFunc(n.live.Without(site).All(), func(a, b knowledge.Site) int {
		return cmp.Compare(n.delays[site][a], n.delays[site][b])
	})
	return append([]knowledge.Site{site}, peers...)
}

// computeFloors returns each live site's round trip, under delays, to its nearest live majority.
func (n *network) computeFloors(delays *[knowledge.MaxSites]siteTimes) (floors siteTimes) {
	for site := range n.live.All() {
		roundTrips := make([]time.Duration, 0, knowledge.MaxSites)
		for peer := range n.live.All() {
			roundTrips = append(roundTrips, delays[site][peer]+delays[peer][site])
		}
		slices.Sort(roundTrips)
		floors[site] = roundTrips[knowledge.GetMajority(n.siteCount)-1]
	}
	return floors
}

// computeRelayedDelays returns linkDelays with a path over one relay wherever that saves more than minGain.
func (n *network) computeRelayedDelays(minGain time.Duration) [knowledge.MaxSites]siteTimes {
	delays := n.linkDelays
	for relay := range n.live.All() {
		for from := range n.live.All() {
			for to := range n.live.All() {
				if relayed := n.linkDelays[from][relay] + n.linkDelays[relay][to]; relayed+minGain < n.linkDelays[from][to] {
					delays[from][to] = min(delays[from][to], relayed)
				}
			}
		}
	}
	return delays
}

// computeLowestFloors returns the floors over the shortest paths, which no write can undercut.
func (n *network) computeLowestFloors() siteTimes {
	shortest := *n
	for hopCount := 1; hopCount < n.siteCount; hopCount *= 2 {
		shortest.linkDelays = shortest.computeRelayedDelays(0)
	}
	return n.computeFloors(&shortest.linkDelays)
}

// model is a validated Input in the form that predictions and searches use.
type model struct {
	// network has the typical delays, and tail has the same delays with jitter and stalls added.
	network
	tail               network
	stalls             siteTimes
	longestStall       time.Duration
	floors, tailFloors siteTimes
	// weights are the measured shares, and searchWeights those with uniformWeightShare mixed in.
	weights, searchWeights siteWeights
	// isolationWeights are searchWeights as far as another site stalls longer, and so sum to less than 1.
	isolationWeights siteWeights
	conflictRate     float64
	maxClockError    time.Duration
	readShare        float64
	minSwitchGain    time.Duration
}

func newModel(input Input) *model {
	m := &model{network: network{siteCount: len(input.RoundTrips), live: input.Live}, stalls: input.Stalls, conflictRate: input.ConflictRate}
	m.tail, m.maxClockError, m.readShare, m.minSwitchGain = m.network, input.MaxClockError, input.ReadShare, input.MinSwitchGain
	var totalWeight float64
	for from := range m.live.All() {
		for to := range m.live.Without(from).All() {
			// The two ends measure a link separately, so their values are averaged.
			var jitter time.Duration
			if input.Jitter != nil {
				jitter = (input.Jitter[from][to] + input.Jitter[to][from]) / 2
			}
			m.linkDelays[from][to] = (input.RoundTrips[from][to] + input.RoundTrips[to][from]) / 4
			m.tail.linkDelays[from][to] = m.linkDelays[from][to] + jitter/2 + input.Stalls[from]
		}
		m.longestStall = max(m.longestStall, input.Stalls[from])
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
		m.isolationWeights[site] = m.searchWeights[site] * min(1, float64(m.longestStall-input.Stalls[site])/float64(closeSlack))
	}
	m.delays, m.tail.delays = m.computeRelayedDelays(scheme.MinRelayGain), m.tail.computeRelayedDelays(scheme.MinRelayGain)
	m.floors = m.computeFloors(&m.linkDelays)
	m.tailFloors = m.tail.computeLowestFloors()
	return m
}

func (m *model) hasTail() bool { return m.tail.delays != m.delays }

// getRetryLead returns the lead with which a retry reaches every live site before any proposal
// with a higher timestamp does, whose early vote would close the key there. It leaves out stalls, because every
// site's retries wait for the lead, and one that meets a stall is repeated with twice the lead.
func (m *model) getRetryLead(s *scheme.Scheme) time.Duration {
	var lead time.Duration
	for retrying := range m.live.All() {
		for competing := range m.live.All() {
			retry, competitor := &s.Roles[retrying], &s.Roles[competing]
			for acceptor := range m.live.All() {
				retryArrival := m.tail.delays[retry.Origin][acceptor] - m.stalls[retry.Origin] - retry.Offset
				lead = max(lead, retryArrival-(m.delays[competitor.Origin][acceptor]-competitor.Offset))
			}
		}
	}
	return lead + idleStatusInterval
}
