package synthesis

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
	"github.com/vurelia/onetrip/topologies"
)

// addNoise returns input with 0 to 2 ms added to each round trip.
func addNoise(random *rand.Rand, input Input) Input {
	original := input.RoundTrips
	input.RoundTrips = newMatrix(len(original), func(from, to int) time.Duration {
		return original[from][to] + time.Duration(random.Int64N(int64(2*time.Millisecond)))
	})
	return input
}

func TestMeasurementNoiseCausesNoSwitch(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	inputs := []Input{parseInput(t, topologies.Ring7), parseInput(t, topologies.Atlantic7), parseInput(t, topologies.Uniform7)}
	for seed := range uint64(9) {
		inputs = append(inputs, generateInput(seed, 7))
	}
	for index, input := range inputs {
		input.ConflictRate = 0.05 * float64(index%2)
		for _, policy := range Names {
			current := mustBuild(t, policy, addNoise(random, input))
			for range 4 {
				if next, reason, shouldSwitch := Reconsider(policy, current, addNoise(random, input)); shouldSwitch || !reflect.DeepEqual(&next, current) {
					t.Errorf("input %d, policy %s: %s", index, policy, reason)
				}
			}
		}
	}
}

func TestAutoConvergesAfterChange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		input := generateInput(seed, 7)
		current := mustBuild(t, Auto, input)
		input = scaleSiteDelays(input, int(seed%7), 2)
		input.ConflictRate = 0.05 * float64(seed/6)
		next, reason, _ := Reconsider(Auto, current, input)
		if ratio := getRatio(Predict(&next, input).Cost, Predict(mustBuild(t, Auto, input), input).Cost); ratio > 1.03 {
			t.Errorf("seed %d: %.3f of the best cost: %s", seed, ratio, reason)
		}
		if _, reason, shouldSwitch := Reconsider(Auto, &next, input); shouldSwitch {
			t.Errorf("seed %d: second switch: %s", seed, reason)
		}
	}
}

func TestReconsiderReportsCause(t *testing.T) {
	t.Parallel()
	ring := parseInput(t, topologies.Ring7)
	degraded, noisy, contended, invalid := ring, ring, ring, ring
	degraded.Live, noisy.Jitter, contended.ConflictRate, invalid.Live = 0b0111111, newSiteJitter(7, 0, 80*time.Millisecond), 0.05, 1
	stalling := ring
	stalling.Stalls[2] = 190 * time.Millisecond
	deriveFallback := func(name string) *scheme.Scheme {
		fallback := mustBuild(t, name, degraded).DeriveFallback(ring.Live)
		return &fallback
	}
	for _, test := range []struct {
		policy         string
		current        *scheme.Scheme
		input          Input
		expectedReason string
	}{
		{Auto, mustBuild(t, Auto, ring), ring, "kept advance-close: predicted cost 124.3 ms"},
		{Auto, mustBuild(t, Auto, ring), degraded, "chose advance-close: the set of live sites changed (6 live, previously 7)"},
		{Auto, mustBuild(t, Witness, ring), ring, "chose advance-close: witness can need a further site"},
		{Auto, mustBuild(t, Leaderless, ring), contended, "chose advance-close: predicted cost at 5.0% conflicts"},
		{Auto, mustBuild(t, Auto, ring), invalid, "kept advance-close: live sites 1 must be a majority"},
		{Witness, mustBuild(t, Witness, ring), noisy, "kept witness"},
		{Auto, mustBuild(t, Auto, ring), stalling, "chose mixture: predicted cost at 0.0% conflicts and stalls of 190.0 ms"},
		{Auto, mustBuild(t, Auto, stalling), ring, "chose advance-close: predicted cost"},
		{Witness, mustBuild(t, Witness, ring), contended, "kept witness"},
		{Witness, deriveFallback(Witness), ring, "chose witness: the scheme is pinned"},
		{Leader, deriveFallback(Leader), ring, "chose leader: the scheme is pinned"},
		{Leader, mustBuild(t, Auto, ring), ring, "chose leader: the scheme is pinned"},
		{Leader, mustBuild(t, Leader, ring), scaleSiteDelays(ring, 5, 2), "chose leader: predicted mean"},
	} {
		next, reason, shouldSwitch := Reconsider(test.policy, test.current, test.input)
		if !strings.HasPrefix(reason, test.expectedReason) || shouldSwitch != strings.HasPrefix(reason, "chose") {
			t.Errorf("reason = %q with switch %v, expected the prefix %q", reason, shouldSwitch, test.expectedReason)
		}
		if err := next.Validate(); err != nil {
			t.Errorf("%s: %v", reason, err)
		}
	}
}

func BenchmarkReconsiderWithoutConflicts(b *testing.B) {
	input := parseInput(b, topologies.Ring7)
	current := mustBuild(b, Auto, input)
	for b.Loop() {
		Reconsider(Auto, current, input)
	}
}

func TestIsCloseTo(t *testing.T) {
	buildInput := func() Input {
		const far = 100 * time.Millisecond
		return Input{
			RoundTrips: [][]time.Duration{{0, far, far}, {far, 0, far}, {far, far, 0}},
			Jitter:     [][]time.Duration{{0, 0, 0}, {0, 0, 0}, {0, 0, 0}},
			Weights:    []float64{1, 1, 1},
			Live:       knowledge.NewFullSiteSet(3),
		}
	}
	for name, test := range map[string]struct {
		change   func(*Input)
		expected bool
	}{
		"measurement noise":   {func(i *Input) { i.RoundTrips[0][1] += time.Millisecond }, true},
		"proportional growth": {func(i *Input) { i.Weights = []float64{500, 510, 490} }, true},
		"slower link":         {func(i *Input) { i.RoundTrips[0][1] += 5 * time.Millisecond }, false},
		"jitter":              {func(i *Input) { i.Jitter[0][1] = 20 * time.Millisecond }, false},
		"shifted traffic":     {func(i *Input) { i.Weights[0] = 2 }, false},
		"conflicts":           {func(i *Input) { i.ConflictRate = 0.01 }, false},
		"failed site":         {func(i *Input) { i.Live = i.Live.Without(0) }, false},
	} {
		original, changed := buildInput(), buildInput()
		test.change(&changed)
		if actual := changed.IsCloseTo(&original); actual != test.expected {
			t.Errorf("%s: IsCloseTo = %t, expected %t", name, actual, test.expected)
		}
	}
}
