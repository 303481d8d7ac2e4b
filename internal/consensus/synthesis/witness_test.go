package synthesis

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/topologies"
)

// isKnownWithin reports whether origin learns within latency that witness knows of acceptor's acceptance.
func isKnownWithin(roundTrips [][]time.Duration, origin, acceptor, witness int, latency time.Duration) bool {
	return roundTrips[origin][acceptor] <= latency &&
		roundTrips[origin][acceptor]+roundTrips[acceptor][witness]+roundTrips[witness][origin] <= 2*latency
}

// areCompatible is the KCensus condition for origins p and q, written without package knowledge.
func areCompatible(roundTrips [][]time.Duration, latencies []time.Duration, p, q int) bool {
	witnessCount := 0
	for witness := range roundTrips {
		for acceptor := range roundTrips {
			isShared := roundTrips[p][acceptor] <= latencies[p] && roundTrips[q][acceptor] <= latencies[q]
			if isShared && (isKnownWithin(roundTrips, p, acceptor, witness, latencies[p]) || isKnownWithin(roundTrips, q, acceptor, witness, latencies[q])) {
				witnessCount++
				break
			}
		}
	}
	return 2*witnessCount > len(roundTrips)
}

// enumerateLowestSum returns the lowest weighted sum over every compatible completion of latencies.
func enumerateLowestSum(input Input, latencies []time.Duration) float64 {
	roundTrips, origin := input.RoundTrips, len(latencies)
	if origin == len(roundTrips) {
		return 0
	}
	var options []time.Duration
	for acceptor := range roundTrips {
		for witness := range roundTrips {
			options = append(options, (roundTrips[origin][acceptor]+roundTrips[acceptor][witness]+roundTrips[witness][origin])/2)
		}
	}
	slices.Sort(options)
	lowest := math.Inf(1)
	for _, latency := range slices.Compact(options) {
		extended := append(slices.Clip(latencies), latency)
		isValid := latency >= slices.Sorted(slices.Values(roundTrips[origin]))[len(roundTrips)/2]
		for other := range origin {
			isValid = isValid && areCompatible(roundTrips, extended, origin, other)
		}
		if isValid {
			lowest = min(lowest, input.Weights[origin]*float64(latency)+enumerateLowestSum(input, extended))
		}
	}
	return lowest
}

// addRelays returns roundTrips with the path over one other site wherever a replica takes that.
func addRelays(roundTrips [][]time.Duration) [][]time.Duration {
	return newMatrix(len(roundTrips), func(from, to int) time.Duration {
		direct, relayed := roundTrips[from][to], never
		for relay := range roundTrips {
			relayed = min(relayed, roundTrips[from][relay]+roundTrips[relay][to])
		}
		if direct-relayed > 2*scheme.MinRelayGain {
			return relayed
		}
		return direct
	})
}

func TestWitnessOptimumMatchesEnumeration(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(18) {
		for _, siteCount := range []int{3, 5} {
			input := generateInput(seed, siteCount)
			levels := newModel(input).findOptimalLevels(mustBuild(t, Witness, input))
			var actual float64
			for site, weight := range input.Weights {
				actual += weight * float64(levels[site].latency)
			}
			input.RoundTrips = addRelays(input.RoundTrips)
			if expected := enumerateLowestSum(input, nil); math.Abs(actual-expected) > 1 {
				t.Errorf("seed %d, %d sites: weighted sum = %v, expected %v", seed, siteCount, actual, expected)
			}
		}
	}
}

func TestWitnessSiteLatenciesOnRing7(t *testing.T) {
	input := parseInput(t, topologies.Ring7)
	latencies := Predict(mustBuild(t, Witness, input), input).SiteLatencies
	checkMilliseconds(t, "latencies", latencies, 128.5, 128.5, 152, 122.5, 126, 122.5, 117)
}

// The path from ireland through virginia to oregon is shorter than the direct link, which the engine uses.
func TestWitnessOnAtlantic7WithRelayedAcceptance(t *testing.T) {
	input := parseInput(t, topologies.Atlantic7)
	const oregon, virginia, ireland = 0, 1, 3
	relayed := (input.RoundTrips[oregon][ireland] + input.RoundTrips[ireland][virginia] + input.RoundTrips[virginia][oregon]) / 2
	input.RoundTrips[oregon][ireland], input.RoundTrips[ireland][oregon] = relayed, relayed
	checkMilliseconds(t, "mean", []time.Duration{Predict(mustBuild(t, Witness, input), input).Mean}, 125.1)
}

func TestPrunedWitnessSchemeNeedsOnlyEarlyVotes(t *testing.T) {
	for seed := range uint64(24) {
		input := generateInput(seed, 5+2*int(seed/8))
		m := newModel(input)
		built := mustBuild(t, Witness, input)
		levels := m.findOptimalLevels(built)
		for site := range m.live.All() {
			// An offset this high postpones the other streams' advance and deadline closes past any vote.
			built.Roles[site].Offset = time.Hour
			if actual := Predict(built, input).SiteLatencies[site]; actual > levels[site].latency {
				t.Errorf("seed %d: site %d takes %v, expected at most %v", seed, site, actual, levels[site].latency)
			}
			built.Roles[site].Offset = 0
		}
	}
}

func TestWitnessSchemeOnUniform7HasNoWitnesses(t *testing.T) {
	for site, role := range mustBuild(t, Witness, parseInput(t, topologies.Uniform7)).Roles {
		if alternative := role.Requirement[0]; alternative.Witnesses != (knowledge.Matrix{}) || alternative.Acceptors.Count() != 4 {
			t.Errorf("site %d requires %b, expected 4 acceptors and no witnesses", site, alternative)
		}
	}
}
