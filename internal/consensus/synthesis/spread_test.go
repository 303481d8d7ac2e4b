package synthesis

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// The steps of a Spread must explain the latency that Predict gives, under every scheme.
func TestSpreadStepsAddUpToThePrediction(t *testing.T) {
	witnessCount, delegateCount := 0, 0
	for seed := range uint64(6) {
		siteCount := 3 + 2*int(seed%3)
		input := generateInput(seed, siteCount)
		if seed >= 3 {
			input.Live = input.Live.Without(1)
		}
		for _, name := range []string{"leader", "fast-quorum", "fixed-quorum", "leaderless", "witness", "advance-close"} {
			built := mustBuild(t, name, input)
			spreads, prediction := TraceWrites(built, input), Predict(built, input)
			if len(spreads) != input.Live.Count() {
				t.Fatalf("seed %d, %s: %d spreads; expected %d", seed, name, len(spreads), input.Live.Count())
			}
			for _, spread := range spreads {
				var facts knowledge.Matrix
				var commit, lastClose float64
				for _, step := range spread.Steps {
					if step.IsAcceptor {
						facts[step.Site], commit = facts[step.Site].With(step.Site), max(commit, step.Vote)
					}
					for _, subject := range step.Witnessed {
						facts[step.Site] = facts[step.Site].With(knowledge.Site(subject))
						witnessCount++
					}
					commit, lastClose = max(commit, step.Confirmation), max(lastClose, step.Close)
				}
				if spread.Origin != spread.Site {
					delegateCount++
				}
				actual := []float64{commit, max(commit, lastClose), spread.Floor}
				expected := []float64{spread.Commit, convertToMilliseconds(prediction.SiteLatencies[spread.Site]), convertToMilliseconds(GetFloor(input, spread.Site))}
				if !slices.Equal(actual, expected) || !built.Roles[spread.Site].Requirement.IsCommitted(&facts) {
					t.Errorf("seed %d, %s: the steps of %+v give commit, answer and floor %v; expected %v, and facts that commit", seed, name, spread, actual, expected)
				}
			}
		}
	}
	if witnessCount == 0 || delegateCount == 0 {
		t.Errorf("the schemes have %d witnessed facts and %d delegates; expected some of each", witnessCount, delegateCount)
	}
}
