package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

const (
	// A link is degraded if its round trip plus its jitter exceeds degradedFactor times its baseline plus
	// degradedSlackInMilliseconds, which covers the scheduling delays of busy nodes.
	degradedFactor              = 1.25
	degradedSlackInMilliseconds = 20
	// baselinePeriod is the least time for which a Baseline keeps a sample. It forgets it within twice that.
	baselinePeriod = 30 * time.Minute
)

// Delays are site-by-site matrices in milliseconds, with 0 for an unknown entry. A nil matrix is all unknown.
type Delays struct {
	// RoundTrips has the current medians, and Jitter how much longer a slow round trip takes.
	RoundTrips, Jitter [][]float64
	// Baseline is the result of Baseline.GetRoundTrips.
	Baseline [][]float64
}

func getDelay(matrix [][]float64, from, to knowledge.Site) float64 {
	if matrix == nil {
		return 0
	}
	return matrix[from][to]
}

// Baseline keeps the lowest recent round trip of each link. TCP turns packet loss into delay, so the current round
// trip alone cannot tell a lossy link from a long one.
type Baseline struct {
	periodStart       time.Duration
	current, previous [knowledge.MaxSites][knowledge.MaxSites]float64
}

// selectLowerDelay ignores an argument that is 0.
func selectLowerDelay(first, second float64) float64 {
	return min(cmp.Or(first, second), cmp.Or(second, first))
}

// AddSample records Delays.RoundTrips at the monotonic time now.
func (b *Baseline) AddSample(now time.Duration, roundTrips [][]float64) {
	if now-b.periodStart >= baselinePeriod {
		*b = Baseline{periodStart: now, previous: b.current}
	}
	for from, row := range roundTrips {
		for to, roundTrip := range row {
			b.current[from][to] = selectLowerDelay(b.current[from][to], roundTrip)
		}
	}
}

// GetRoundTrips returns the lowest round trips between siteCount sites.
func (b *Baseline) GetRoundTrips(siteCount int) [][]float64 {
	matrix := make([][]float64, siteCount)
	for from := range matrix {
		for to := range siteCount {
			matrix[from] = append(matrix[from], selectLowerDelay(b.current[from][to], b.previous[from][to]))
		}
	}
	return matrix
}

// MergeBaselines returns the lower entry of each link, since a node that has started during packet loss has seen no normal
// round trip. It ignores other unless that has the size of own, and modifies neither.
func MergeBaselines(own, other [][]float64) [][]float64 {
	if !slices.EqualFunc(own, other, func(ownRow, otherRow []float64) bool { return len(ownRow) == len(otherRow) }) {
		return own
	}
	merged := slices.Clone(own)
	for from, row := range own {
		merged[from] = make([]float64, len(row))
		for to, roundTrip := range row {
			merged[from][to] = selectLowerDelay(roundTrip, other[from][to])
		}
	}
	return merged
}

// Link is a cut or degraded link between two running sites.
type Link struct {
	Sites [2]string `json:"sites"`
	IsCut bool      `json:"cut"`
	// These are the link's entries of Delays.
	RoundTrip float64 `json:"rtt_ms"`
	Jitter    float64 `json:"jitter_ms"`
	Baseline  float64 `json:"baseline_ms"`

	ends knowledge.SiteSet
}

func (a *assessment) assessLinks() {
	a.result.Links = []Link{}
	for first := range a.getAllSites().All() {
		for second := first + 1; int(second) < len(a.Sites); second++ {
			link := Link{
				Sites:     [2]string{a.Sites[first], a.Sites[second]},
				IsCut:     slices.ContainsFunc(a.result.Partitions, func(p Partition) bool { return p.cuts[first].Has(second) || p.cuts[second].Has(first) }),
				RoundTrip: getDelay(a.Delays.RoundTrips, first, second),
				Jitter:    getDelay(a.Delays.Jitter, first, second),
				Baseline:  getDelay(a.Delays.Baseline, first, second),
				ends:      knowledge.NewSiteSet(first, second),
			}
			if link.IsCut || link.Baseline > 0 && link.RoundTrip+link.Jitter > degradedFactor*link.Baseline+degradedSlackInMilliseconds {
				a.result.Links = append(a.result.Links, link)
			}
		}
	}
}

// hasDegradedNetwork reports whether most links from site to the heard sites are degraded, which makes it their likely cause.
func (a *assessment) hasDegradedNetwork(site knowledge.Site) bool {
	degradedCount := 0
	for _, link := range a.result.Links {
		if !link.IsCut && link.ends.Has(site) {
			degradedCount++
		}
	}
	return 2*degradedCount > a.heardSites.Without(site).Count()
}

// computeFloor returns the baseline round trip from site to its nearest majority among live, or 0 if that is unknown.
func (a *assessment) computeFloor(site knowledge.Site, live knowledge.SiteSet) float64 {
	roundTrips := []float64{0}
	for peer := range live.Without(site).All() {
		if roundTrip := getDelay(a.Delays.Baseline, site, peer); roundTrip > 0 {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	if len(roundTrips) < a.majority {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[a.majority-1]
}
