package sim

import (
	"runtime"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// transactionCounts are the events that only seeds with several partitions can cover.
var transactionCounts = []string{
	"ExecutedPieces", "VoidPieces", "UnissuedPieces", "LatePieces", "InputQueries", "CollectedInputs", "CollectedAnswers", "Suspensions", "LateWrites",
}

func TestTransactionSeeds(t *testing.T) {
	testutil.SkipIfShort(t)
	report := RunSeeds(FirstTransactionSeed, FirstTransactionSeed+80, runtime.GOMAXPROCS(0))
	for _, failure := range report.Failures {
		t.Errorf("go run ./cmd/onetrip-sim --seed %d: %v", failure.Seed, failure.Err)
	}
	for _, name := range transactionCounts {
		if report.Counts[name] == 0 {
			t.Errorf("no seed covers %s", name)
		}
	}
}
