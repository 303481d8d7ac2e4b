package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const loadSiteCount, loadTransactionCount, loadInterval = 3, 1000, 5 * time.Millisecond

// runTransactionLoad submits loadTransactionCount transactions over two partitions, one every interval, with the key in each that selectKeys returns.
// It returns the counts of the first partition, and the number of its pieces with each outcome.
func runTransactionLoad(t *testing.T, interval time.Duration, siteLink Link, selectKeys func(index int) (first, second Key)) (Counts, map[replica.Outcome]int) {
	t.Helper()
	testutil.SkipIfShort(t)
	p := NewPartitions(Options{RoundTrips: GetRingRoundTrips(loadSiteCount), Limits: replica.NewLimits(2 * time.Millisecond), KeyCount: loadTransactionCount}, 2)
	for _, c := range p.Clusters {
		testutil.RequireNoError(t, c.Bootstrap(BuildPreset(synthesis.AdvanceClose, loadSiteCount, c.GetSites())))
	}
	first := p.Clusters[0]
	p.SiteLink = siteLink
	testutil.RequireNoError(t, first.RunFor(time.Second))
	var operations []*Operation
	for index := range loadTransactionCount {
		firstKey, secondKey := selectKeys(index)
		operations = append(operations, p.Submit(0, 1, map[slotmap.PartitionID]Command{0: {Keys: []Key{firstKey}}, 1: {Keys: []Key{secondKey}}})[0])
		testutil.RequireNoError(t, first.RunFor(interval))
	}
	testutil.RequireNoError(t, first.RunFor(5*time.Second))
	counts, outcomeCounts := first.GetCounts(), map[replica.Outcome]int{}
	for _, operation := range operations {
		outcomeCounts[operation.Result.Outcome]++
	}
	t.Logf("outcomes %v, %d unissued pieces, %d queries, %d suspensions", outcomeCounts, counts["UnissuedPieces"], counts["InputQueries"], counts["Suspensions"])
	testutil.RequireNoError(t, p.CheckConvergence())
	return counts, outcomeCounts
}

// Each transaction shares one key with the previous one, alternately in each partition. So each waits for one exchange, but no key fills its window.
func TestChainOfTransactionsBeyondCapacityIsOnlyRefused(t *testing.T) {
	t.Parallel()
	const keyCount = 8
	counts, outcomeCounts := runTransactionLoad(t, loadInterval, Link{Delay: 2 * loadInterval}, func(index int) (Key, Key) { return Key(index / 2 % keyCount), Key((index + 1) / 2 % keyCount) })
	executedCount := outcomeCounts[replica.OutcomeExecuted]
	if counts["Suspensions"] > 0 || executedCount+outcomeCounts[replica.OutcomeOverloaded] != loadTransactionCount || executedCount < loadTransactionCount/2 {
		t.Errorf("the outcomes are %v with %d suspensions; expected none, at least half executed, and OutcomeOverloaded for the others", outcomeCounts, counts["Suspensions"])
	}
}

// The burst ends before its first piece is decided, so the key has no backlog yet.
func TestBurstOfTransactionsOnOneKeyIsLimitedToItsWindow(t *testing.T) {
	t.Parallel()
	const admittedCount = replica.InitialPieceWindow + 1
	_, outcomeCounts := runTransactionLoad(t, 5*time.Microsecond, Link{Delay: 100 * time.Microsecond}, func(int) (Key, Key) { return 0, 0 })
	if outcomeCounts[replica.OutcomeExecuted] != admittedCount || outcomeCounts[replica.OutcomeOverloaded] != loadTransactionCount-admittedCount {
		t.Errorf("expected %d executed transactions, and OutcomeOverloaded for the others", admittedCount)
	}
}

func TestDelayedOffersRarelyNeedASecondAttempt(t *testing.T) {
	t.Parallel()
	counts, outcomeCounts := runTransactionLoad(t, loadInterval, Link{Delay: time.Millisecond, Jitter: 3 * time.Millisecond}, func(index int) (Key, Key) { return Key(index), Key(index) })
	if counts["UnissuedPieces"] > loadTransactionCount/100 || outcomeCounts[replica.OutcomeExecuted] != loadTransactionCount {
		t.Errorf("expected %d executed transactions, and at most 1%% unissued pieces", loadTransactionCount)
	}
}
