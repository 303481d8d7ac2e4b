package synthesis

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/topologies"
)

// getExpectedMean returns the mean over cold and contended writes. It omits collisions, which
// favors the presets with early votes.
func getExpectedMean(prediction Prediction, conflictRate float64) time.Duration {
	return time.Duration((1-conflictRate)*float64(prediction.Mean) + conflictRate*float64(prediction.ContendedMean))
}

func TestAutoIsWithinTwoPercentOfEveryPreset(t *testing.T) {
	t.Parallel()
	var worstMeanRatio, worstCostRatio float64
	for seed := range uint64(30) {
		input := generateInput(seed, []int{7, 7, 7, 5, 3}[seed/6])
		for _, input.ConflictRate = range []float64{0, 0.05, 1} {
			auto := Predict(mustBuild(t, Auto, input), input)
			presetSchemes := []*scheme.Scheme{new(newModel(input).buildRobustWitness())}
			for _, name := range Names[1:] {
				presetSchemes = append(presetSchemes, mustBuild(t, name, input))
			}
			for _, presetScheme := range presetSchemes {
				preset := Predict(presetScheme, input)
				meanRatio := getRatio(getExpectedMean(auto, input.ConflictRate), getExpectedMean(preset, input.ConflictRate))
				costRatio := getRatio(auto.Cost, preset.Cost)
				if meanRatio > 1.02 || costRatio > 1.01 {
					t.Errorf("seed %d, conflict rate %v: auto has %.3f of the mean and %.3f of the cost of %s",
						seed, input.ConflictRate, meanRatio, costRatio, presetScheme.Name)
				}
				worstMeanRatio, worstCostRatio = max(worstMeanRatio, meanRatio), max(worstCostRatio, costRatio)
			}
		}
	}
	t.Logf("worst ratio to a preset: mean %.4f, cost %.4f", worstMeanRatio, worstCostRatio)
}

func TestAutoAvoidsEarlyVotesUnderConflict(t *testing.T) {
	t.Parallel()
	for _, content := range [][]byte{topologies.Ring7, topologies.Atlantic7} {
		input := parseInput(t, content)
		optimum := Predict(mustBuild(t, AdvanceClose, input), input).ContendedMean
		for _, input.ConflictRate = range []float64{0, 0.01, 0.05, 0.5, 1} {
			built := mustBuild(t, Auto, input)
			if actual := Predict(built, input).ContendedMean; built.EarlyVotes || getRatio(actual, optimum) > 1.005 {
				t.Errorf("conflict rate %v: %s has early votes %v and contended mean %v, expected none and %v",
					input.ConflictRate, built.Name, built.EarlyVotes, actual, optimum)
			}
		}
	}
}

func TestAutoIsolatesNoisySite(t *testing.T) {
	t.Parallel()
	const noisySite = 1
	input := parseInput(t, topologies.Ring7)
	input.Jitter = newSiteJitter(7, noisySite, 400*time.Millisecond)
	built := mustBuild(t, Auto, input)
	actual := Predict(built, input).Cost
	for _, name := range Names[1:] {
		if preset := Predict(mustBuild(t, name, input), input).Cost; actual >= preset {
			t.Errorf("%s costs %v, expected less than the %v of %s", built.Name, actual, preset, name)
		}
	}
	tailLatencies, _ := newModel(input).tail.getLatencies(built)
	for site, latency := range tailLatencies[:7] {
		if site != noisySite && latency > 200*time.Millisecond {
			t.Errorf("site %d has a tail latency of %v, expected at most 200 ms", site, latency)
		}
	}
}

func TestAutoRelaysDistantSiteForLessThanAnyDelegate(t *testing.T) {
	t.Parallel()
	const distantSite = 6
	input := scaleSiteDelays(parseInput(t, topologies.Atlantic7), distantSite, 3)
	input.ConflictRate = 0.5
	direct := newModel(input)
	direct.delays, direct.tail.delays = direct.linkDelays, direct.linkDelays
	delegating := direct.buildAuto()
	if delegating.Name != Mixture || delegating.Roles[distantSite].Origin == distantSite {
		t.Errorf("without relays %s gives site %d the origin %d, expected a delegate", delegating.Name, distantSite, delegating.Roles[distantSite].Origin)
	}
	relayed := Predict(mustBuild(t, Auto, input), input).Cost
	delegated, preset := direct.predictLatency(&delegating).Cost, direct.predictLatency(new(direct.buildAdvanceClose())).Cost
	if relayed >= delegated || delegated >= preset {
		t.Errorf("the costs are %v with relays, %v with a delegate and %v with neither, expected them to ascend", relayed, delegated, preset)
	}
}

func TestAutoIsolatesStallingSiteByTheCheapestMeans(t *testing.T) {
	t.Parallel()
	const mumbai, singapore = 1, 2
	type means struct{ hasDelegate, hasEarlyVotes, hasWitnesses bool }
	for _, test := range []struct {
		site                 knowledge.Site
		stall                time.Duration
		weight, conflictRate float64
		expected             means
	}{
		{singapore, 20 * time.Millisecond, 1, 0.05, means{}},
		{singapore, 190 * time.Millisecond, 1, 0, means{hasDelegate: true}},
		{singapore, 190 * time.Millisecond, 1, 0.8, means{hasDelegate: true}},
		{mumbai, 190 * time.Millisecond, 6, 0, means{hasEarlyVotes: true, hasWitnesses: true}},
		{mumbai, 900 * time.Millisecond, 1, 0.05, means{hasDelegate: true}},
	} {
		input := parseInput(t, topologies.Ring7)
		input.Weights = slices.Repeat([]float64{1}, 7)
		input.Stalls[test.site], input.Weights[test.site], input.ConflictRate = test.stall, test.weight, test.conflictRate
		built := mustBuild(t, Auto, input)
		role := built.Roles[test.site]
		if actual := (means{role.Origin != test.site, built.EarlyVotes, role.Requirement.HasWitnesses()}); actual != test.expected {
			t.Errorf("%+v: got %+v", test, actual)
		}
	}
}

func TestEqualStallsCauseNoSwitch(t *testing.T) {
	t.Parallel()
	input := parseInput(t, topologies.Ring7)
	for _, input.ConflictRate = range []float64{0, 0.8} {
		input.Stalls = siteTimes{}
		current := mustBuild(t, Auto, input)
		for site := range input.RoundTrips {
			input.Stalls[site] = time.Duration(60+site) * time.Millisecond
		}
		if _, reason, shouldSwitch := Reconsider(Auto, current, input); shouldSwitch {
			t.Error(reason)
		}
	}
}

func TestAutoUsesWitnessesOnlyWithRobustExclusion(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	witnessSchemeCount := 0
	for index := range uint64(2 * 30) {
		seed := index / 2
		input := generateInput(seed, []int{7, 7, 7, 5, 3}[seed/6])
		input.Stalls[0] = time.Duration(index%2) * 200 * time.Millisecond
		built := mustBuild(t, Auto, input)
		reconsidered, _, _ := Reconsider(Auto, mustBuild(t, Witness, input), input)
		if built.AllowsNonRobustExclusion() || reconsidered.AllowsNonRobustExclusion() {
			t.Errorf("seed %d: built %+v and reconsidered %+v, expected only robust exclusions", seed, built, reconsidered)
		}
		if slices.ContainsFunc(built.Roles, func(role scheme.Role) bool { return role.Requirement.HasWitnesses() }) {
			witnessSchemeCount++
		}
	}
	if witnessSchemeCount == 0 {
		t.Error("auto chose witnesses on no topology, expected at least one")
	}
}
