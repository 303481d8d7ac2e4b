package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// runPieceBacklog submits a burst of transactions on one key whose inputs each take exchangeDelay. From writeStart on, another site
// submits writes of the key. The results are those of the first partition.
func runPieceBacklog(t *testing.T, pieceCount int, exchangeDelay time.Duration) (pieces, writes []*Operation) {
	t.Helper()
	write := Command{Keys: []Key{0}}
	return runCommandsBehindPieces(t, pieceCount, exchangeDelay, write, write)
}

// runCommandsBehindPieces is runPieceBacklog with the given piece, and laterCommand in place of each write.
func runCommandsBehindPieces(t *testing.T, pieceCount int, exchangeDelay time.Duration, piece, laterCommand Command) (pieces, laterOperations []*Operation) {
	t.Helper()
	const negotiationDuration, writeStart, writeInterval = 20 * time.Millisecond, 700 * time.Millisecond, 10 * time.Millisecond
	p := NewPartitions(Options{RoundTrips: GetRingRoundTrips(loadSiteCount), Limits: replica.NewLimits(2 * time.Millisecond), KeyCount: 1}, 2)
	for _, c := range p.Clusters {
		testutil.RequireNoError(t, c.Bootstrap(BuildPreset(synthesis.AdvanceClose, loadSiteCount, c.GetSites())))
	}
	first := p.Clusters[0]
	testutil.RequireNoError(t, first.RunFor(time.Second))
	for range pieceCount {
		pieces = append(pieces, p.Submit(0, 1, map[slotmap.PartitionID]Command{0: piece, 1: piece})[0])
	}
	testutil.RequireNoError(t, first.RunFor(negotiationDuration))
	p.SiteLink = Link{Delay: exchangeDelay}
	testutil.RequireNoError(t, first.RunFor(writeStart))
	for elapsed := writeStart; elapsed < 5*time.Second; elapsed += writeInterval {
		laterOperations = append(laterOperations, first.GetNode(1).Submit(laterCommand))
		testutil.RequireNoError(t, first.RunFor(writeInterval))
	}
	testutil.RequireNoError(t, first.RunFor(5*time.Second))
	testutil.RequireNoError(t, p.CheckConvergence())
	return pieces, laterOperations
}

func checkExecutedOrOverloaded(operations []*Operation) error {
	counts := map[replica.Outcome]int{}
	for _, operation := range operations {
		counts[operation.Result.Outcome]++
	}
	if counts[replica.OutcomeExecuted] == 0 || counts[replica.OutcomeExecuted]+counts[replica.OutcomeOverloaded] != len(operations) {
		return fmt.Errorf("the outcomes are %v; expected OutcomeExecuted, and no other except OutcomeOverloaded", counts)
	}
	return nil
}

func TestWritesBehindABacklogOfTransactionsAreOnlyRefused(t *testing.T) {
	t.Parallel()
	_, writes := runPieceBacklog(t, 100, 40*time.Millisecond)
	testutil.RequireNoError(t, checkExecutedOrOverloaded(writes))
}

// The fourth piece is suspended after it has led its queue for only 50 ms.
func TestSuspensionOfAMovingQueueIsNoOutage(t *testing.T) {
	t.Parallel()
	_, writes := runPieceBacklog(t, 5, 300*time.Millisecond)
	testutil.RequireNoError(t, checkExecutedOrOverloaded(writes))
}

func TestBurstOfTransactionsOnSlowExchangesIsOnlyRefused(t *testing.T) {
	t.Parallel()
	pieces, _ := runPieceBacklog(t, 100, 40*time.Millisecond)
	knownissue.ExpectFailure(t, func() error { return checkExecutedOrOverloaded(pieces) })
}

// The last pieces execute after the replica's request timeout of 2.5 s.
func TestCommittedPiecesWaitUntilTheClientsDeadline(t *testing.T) {
	t.Parallel()
	write := Command{Keys: []Key{0}, Timeout: 3 * time.Second}
	pieces, _ := runCommandsBehindPieces(t, 65, 40*time.Millisecond, write, write)
	testutil.RequireNoError(t, checkExecutedOrOverloaded(pieces))
}

func TestReadsBehindABacklogOfTransactionsAreOnlyRefused(t *testing.T) {
	t.Parallel()
	_, reads := runCommandsBehindPieces(t, 100, 40*time.Millisecond, Command{Keys: []Key{0}}, Command{Keys: []Key{0}, IsRead: true})
	testutil.RequireNoError(t, checkExecutedOrOverloaded(reads))
}

// Each examination of a request calls IsAbandoned. Most of these writes wait for over 100 flushes.
func TestFlushesDoNotRescanTheWritesBehindABacklog(t *testing.T) {
	t.Parallel()
	const maxMeanCount = 3
	examinationCount := 0
	write := Command{Keys: []Key{0}, IsAbandoned: func() bool {
		examinationCount++
		return false
	}}
	if _, writes := runCommandsBehindPieces(t, 100, 40*time.Millisecond, Command{Keys: []Key{0}}, write); examinationCount > maxMeanCount*len(writes) {
		t.Errorf("%d writes were examined %d times, expected at most %d times each", len(writes), examinationCount, maxMeanCount)
	}
}
