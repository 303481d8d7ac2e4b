package sim

import (
	"runtime"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// TestExploration runs one deviation anywhere in the writes and reads, and two in the first round.
func TestExploration(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, name := range ExploredSchemes {
		t.Run(name, func(t *testing.T) {
			total := Counts{}
			for _, bound := range []Bound{{RoundCount: 6, DeviationCount: 1}, {RoundCount: 1, DeviationCount: 2}} {
				counts, err := Explore(name, bound, runtime.GOMAXPROCS(0))
				testutil.RequireNoError(t, err)
				total.Add(counts)
			}
			requireCounts(t, total, "Rejections", "Resends", "RelayedRuns", "Ballots", "BarrierReads", "ConflictExecutions")
			for _, kind := range append(messageDeviations, flushDeviations...) {
				requireCounts(t, total, string(kind))
			}
		})
	}
}

// requireCounts fails unless each named event occurred.
func requireCounts(t *testing.T, counts Counts, names ...string) {
	t.Helper()
	for _, name := range names {
		if counts[name] == 0 {
			t.Errorf("the count of %s is 0; all counts: %v", name, counts)
		}
	}
}
