package statuspage

import (
	"context"
	"errors"
	"testing"

	"github.com/vurelia/onetrip/internal/admin/health"
)

func TestBaselineIsTheLowestThatANodeHasReported(t *testing.T) {
	newMatrix := func(roundTrip float64) [][]float64 {
		return [][]float64{{0, roundTrip, roundTrip}, {roundTrip, 0, roundTrip}, {roundTrip, roundTrip, 0}}
	}
	input := health.Input{Layout: health.Layout{Sites: []string{"a", "b", "c"}, Nodes: [][]string{{"a"}, {"b"}, {"c"}}}, Delays: health.Delays{Baseline: newMatrix(120)}}
	var poller Poller
	poller.FetchReport = func(_ context.Context, node string) (Report, error) {
		if poller.round > 1 {
			return Report{}, errors.New("the call timed out")
		}
		return Report{Baseline: map[string][][]float64{"a": newMatrix(120), "b": newMatrix(60)}[node]}, nil
	}
	for range 2 {
		if baseline := poller.GetSummary(t.Context(), input).BaselineRoundTrips[0][1]; baseline != 60 {
			t.Errorf("round %d has the baseline %v, expected 60", poller.round, baseline)
		}
		poller.roundTime = poller.roundTime.Add(-roundInterval)
	}
}
