package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// transactionCounts are the events that only seeds with several partitions can cover.
var transactionCounts = []string{
	"ExecutedPieces", "VoidPieces", "UnissuedPieces", "LatePieces", "InputQueries", "RelayedInputs", "CollectedInputs", "CollectedAnswers", "Suspensions", "LateWrites",
}

// verdictCounts adds those that need separable transactions.
var verdictCounts = append([]string{"EarlyVerdicts", "ForecastProposals", "ContinuedForecasts", "DeferredReplies", "LateAssemblies", "RowFallbacks"}, transactionCounts...)

func TestTransactionSeeds(t *testing.T) { checkSeeds(t, FirstTransactionSeed, 80, transactionCounts) }

func TestVerdictSeeds(t *testing.T) {
	checkSeeds(t, FirstVerdictSeed, 40, verdictCounts)
}

func checkSeeds(t *testing.T, firstSeed, seedCount uint64, expectedCounts []string) {
	testutil.SkipIfShort(t)
	report := RunSeeds(firstSeed, firstSeed+seedCount, runtime.GOMAXPROCS(0))
	for _, failure := range report.Failures {
		t.Errorf("go run ./cmd/onetrip-sim --seed %d: %v", failure.Seed, failure.Err)
	}
	for _, name := range expectedCounts {
		if report.Counts[name] == 0 {
			t.Errorf("no seed covers %s", name)
		}
	}
}

func TestTransactionsInFlightAreDecidedWithinASecondOfTheirSitesCrash(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const transactionCount, keyCount = 10_000, 1000
	p := NewPartitions(Options{RoundTrips: GetRingRoundTrips(7), Limits: replica.NewLimits(2 * time.Millisecond), KeyCount: keyCount}, 3)
	for _, c := range p.Clusters {
		testutil.RequireNoError(t, c.Bootstrap(BuildPreset(synthesis.AdvanceClose, 7, c.GetSites())))
	}
	first, last := p.Clusters[0], p.Clusters[2]
	testutil.RequireNoError(t, first.RunFor(time.Second))
	for index := range transactionCount {
		command := Command{Keys: []Key{Key(index % keyCount)}}
		p.Submit(0, 1, map[slotmap.PartitionID]Command{0: command, 1: command, 2: command})
		if testutil.RequireNoError(t, first.RunFor(5*time.Microsecond)); index == transactionCount/2 { // The later ones lose one piece.
			last.SetPartition(knowledge.NewSiteSet(0), true)
		}
	}
	testutil.RequireNoError(t, first.RunFor(5*time.Millisecond))
	for _, c := range p.Clusters {
		if count := c.GetNode(0).GetStatus().RequestCount; count != transactionCount {
			t.Fatalf("%d transactions are in flight; expected %d", count, transactionCount)
		}
		c.GetNode(0).Crash(false)
	}
	crashTime := first.GetTime()
	testutil.RequireNoError(t, first.RunUntil("every survivor has decided all transactions", time.Second, func() bool {
		return !slices.ContainsFunc(p.Clusters, func(c *Cluster) bool {
			return slices.ContainsFunc(c.nodes[1:], func(n *Node) bool { return n.replica.GetCompletePosition().Epoch == 1 })
		})
	}))
	effectCount := len(slices.Concat(first.history.lists...))
	if t.Logf("%d took effect, and all were decided after %v", effectCount, first.GetTime()-crashTime); effectCount == 0 || effectCount > transactionCount/2 {
		t.Error("expected some, but none of the second half")
	}
}
