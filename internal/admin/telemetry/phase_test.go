package telemetry

import (
	"math"
	"testing"
	"time"
)

func TestWritePhasesAddUpToTheLatencyIfAStepIsSkipped(t *testing.T) {
	const ms = time.Millisecond
	var recorder Recorder
	var totals Totals
	recorder.RecordWritePhases(100*ms, [...]time.Duration{101 * ms, 103 * ms, 0, 230 * ms, 234 * ms})
	recorder.Publish(&totals)
	for phase, expected := range [WritePhaseCount]float64{1, 2, 0, 127, 4} {
		if histogram := &totals.GetCounts().WritePhases[phase]; histogram.GetCount() != 1 || math.Abs(histogram.GetSum()-expected) > 1e-9 {
			t.Errorf("phase %v has %d values with the sum %v ms; expected one of %v ms", WritePhase(phase), histogram.GetCount(), histogram.GetSum(), expected)
		}
	}
}
