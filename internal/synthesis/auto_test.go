package synthesis

import (
	"testing"
	"time"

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
			for _, name := range Names[1:] {
				presetScheme := mustBuild(t, name, input)
				preset := Predict(presetScheme, input)
				meanRatio := getRatio(getExpectedMean(auto, input.ConflictRate), getExpectedMean(preset, input.ConflictRate))
				costRatio := getRatio(auto.Cost, preset.Cost)
				// One topology violates the triangle inequality so much that early votes have the lowest mean
				// even with conflicts. They exclude over 1% of the writes, so auto prefers the lower tail.
				maxMeanRatio := 1.02
				if presetScheme.EarlyVotes && input.ConflictRate == 0.05 && seed == 20 {
					maxMeanRatio = 1.2
				}
				if meanRatio > maxMeanRatio || costRatio > 1.01 {
					t.Errorf("seed %d, conflict rate %v: auto has %.3f of the mean and %.3f of the cost of %s",
						seed, input.ConflictRate, meanRatio, costRatio, name)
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

func TestAutoDelegatesDistantSite(t *testing.T) {
	t.Parallel()
	const distantSite = 6
	input := scaleSiteDelays(parseInput(t, topologies.Atlantic7), distantSite, 3)
	input.ConflictRate = 0.5
	built := mustBuild(t, Auto, input)
	if built.Name != Mixture || built.Roles[distantSite].Origin == distantSite {
		t.Errorf("%s gives site %d the origin %d, expected a delegate", built.Name, distantSite, built.Roles[distantSite].Origin)
	}
	if actual, preset := Predict(built, input).Cost, Predict(mustBuild(t, AdvanceClose, input), input).Cost; actual >= preset {
		t.Errorf("cost = %v, expected less than the %v of %s", actual, preset, AdvanceClose)
	}
}
