package sim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/topologies"
)

// GetRing7 returns the ring7 topology, which must not be modified.
var GetRing7 = sync.OnceValue(func() *topology.Topology {
	ring7, err := topology.Parse(topologies.Ring7)
	if err != nil {
		panic(fmt.Sprintf("parse the embedded ring7 topology: %v", err))
	}
	return ring7
})

// GetRingRoundTrips returns the round trips between the first siteCount sites of ring7. Sites beyond the
// seventh are located at the first ones.
func GetRingRoundTrips(siteCount int) [][]time.Duration {
	ring := GetRing7().RoundTrips
	return buildRoundTrips(siteCount, func(from, to int) time.Duration { return ring[from%len(ring)][to%len(ring)] })
}

func buildRoundTrips(siteCount int, getRoundTrip func(from, to int) time.Duration) [][]time.Duration {
	roundTrips := make([][]time.Duration, siteCount)
	for from := range roundTrips {
		roundTrips[from] = make([]time.Duration, siteCount)
		for to := range from {
			roundTrips[from][to] = getRoundTrip(from, to)
			roundTrips[to][from] = roundTrips[from][to]
		}
	}
	return roundTrips
}

type presetKey struct {
	name      string
	siteCount int
	live      knowledge.SiteSet
}

// presets caches the schemes of BuildPreset.
var presets sync.Map

// BuildPreset returns the plan that package synthesis builds for name, live and GetRingRoundTrips. It
// panics if name is not in synthesis.Names or live is not a majority.
func BuildPreset(name string, siteCount int, live knowledge.SiteSet) replica.Plan {
	key := presetKey{name, siteCount, live}
	cached, isCached := presets.Load(key)
	if !isCached {
		built, err := synthesis.Build(name, synthesis.Input{RoundTrips: GetRingRoundTrips(siteCount), Live: live})
		if err != nil {
			panic(fmt.Sprintf("build preset %q: %v", name, err))
		}
		cached, _ = presets.LoadOrStore(key, built)
	}
	return replica.Plan{Policy: name, Scheme: cached.(scheme.Scheme)}
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawMilliseconds(random *rand.Rand, choices ...time.Duration) time.Duration {
	return drawElement(random, choices...) * time.Millisecond
}

// drawSuperset returns required and random further candidates, count sites in all if there are enough.
func drawSuperset(random *rand.Rand, required, candidates knowledge.SiteSet, count int) knowledge.SiteSet {
	for required.Count() < count && !required.HasAll(candidates) {
		required |= candidates & knowledge.NewSiteSet(knowledge.Site(random.IntN(knowledge.MaxSites)))
	}
	return required
}

func drawSite(random *rand.Rand, candidates knowledge.SiteSet) knowledge.Site {
	for {
		if site := knowledge.Site(random.IntN(knowledge.MaxSites)); candidates.Has(site) {
			return site
		}
	}
}

// drawPlan returns a preset or a random valid scheme for the live sites.
func drawPlan(random *rand.Rand, siteCount int, live knowledge.SiteSet) replica.Plan {
	if random.IntN(3) == 0 && (siteCount <= 5 || live.Count() == 7 && siteCount == 7) {
		return BuildPreset(drawElement(random, synthesis.Names...), siteCount, live)
	}
	drawn := scheme.Scheme{
		Name: "random", Live: live, Roles: make([]scheme.Role, siteCount), EarlyVotes: random.IntN(2) == 0,
		CloseSlack: drawMilliseconds(random, 0, 0, 5, 30, 100), RetryLead: drawMilliseconds(random, 20, 60, 150),
	}
	drawn.RobustExclusion = drawn.RetryLead < 150*time.Millisecond // A further draw would change every seed's schedule.
	maxOffset, delegatePercent := drawMilliseconds(random, 0, 30, 120), drawElement(random, 0, 0, 30, 100)
	for site := range live.All() {
		role := &drawn.Roles[site]
		role.Origin, role.Offset = site, time.Duration(random.Int64N(int64(maxOffset)+1))
		if random.IntN(100) < delegatePercent {
			role.Origin = drawSite(random, live)
		}
		role.Requirement = drawRequirement(random, role.Origin, live, knowledge.GetMajority(siteCount))
	}
	return replica.Plan{Policy: drawn.Name, Scheme: drawn}
}

func drawRequirement(random *rand.Rand, origin knowledge.Site, live knowledge.SiteSet, majority int) knowledge.Requirement {
	drawAcceptorCount := func() int { return min(majority+drawElement(random, 0, 0, 0, 1, 2), live.Count()) }
	if random.IntN(4) == 0 {
		return knowledge.NewThresholdRequirement(origin, live, drawAcceptorCount())
	}
	requirement := make(knowledge.Requirement, 1+random.IntN(3))
	witnessPercent := drawElement(random, 0, 30, 80)
	for index := range requirement {
		alternative := &requirement[index]
		alternative.Acceptors = drawSuperset(random, knowledge.NewSiteSet(origin), live, drawAcceptorCount())
		for witness := range live.All() {
			if random.IntN(100) < witnessPercent {
				alternative.Witnesses[witness] = alternative.Acceptors.Without(witness) & knowledge.SiteSet(random.Uint32())
			}
		}
	}
	return requirement
}

// drawLimits returns limits with coarse intervals, which make a run cheap, and often tiny bounds.
func drawLimits(random *rand.Rand, siteCount int) replica.Limits {
	limits := replica.NewLimits(drawMilliseconds(random, 5, 20, 30, 40, 40))
	limits.ActiveInterval = limits.StatusInterval + drawMilliseconds(random, 20, 40)
	limits.IdleInterval = limits.ActiveInterval + drawMilliseconds(random, 10, 30)
	limits.SilenceTimeout = 2*limits.IdleInterval + drawMilliseconds(random, 30, 100, 300)
	limits.StallRounds = drawElement(random, 1.25, 2)
	limits.SwitchRounds = drawElement(random, 0, 0.4, 2)
	limits.RequestTimeout = drawMilliseconds(random, 1500, 3000)
	limits.StoreFlushInterval = drawMilliseconds(random, 20, 100, 400, 1500)
	limits.MaxRequests = drawElement(random, 8, limits.MaxRequests, limits.MaxRequests)
	limits.WindowBytes = drawElement(random, 4<<10, 32<<10, limits.WindowBytes)
	limits.RetainedBytes = drawElement(random, 1, siteCount*2<<10, siteCount*8<<10, limits.RetainedBytes)
	return limits
}

// drawOptions returns the options of a random cluster. Most are small, since cost grows with the cube
// of the site count.
func drawOptions(random *rand.Rand, minSiteCount int) Options {
	siteCount := 3
	switch percentile := random.IntN(100); {
	case percentile < 1:
		siteCount = 9
	case percentile < 7:
		siteCount = 7
	case percentile < 35:
		siteCount = 5
	}
	siteCount = max(siteCount, minSiteCount)
	options := Options{RoundTrips: GetRingRoundTrips(siteCount), Limits: drawLimits(random, siteCount), KeyCount: drawElement(random, 1, 2, 4, 8, manyKeyCount, manyKeyCount, manyKeyCount)}
	if limit := drawMilliseconds(random, 0, 2, 60, 240); limit > 0 {
		options.RoundTrips = buildRoundTrips(siteCount, func(int, int) time.Duration { return time.Duration(random.Int64N(int64(limit))) })
	}
	return options
}
