package partition

import (
	"testing"
	"testing/synctest"
	"time"
)

// The window has its highest limit and execution takes no time, so the duration is a lower bound.
func TestSweepWindowAdmitsTheDocumentedRate(t *testing.T) {
	const holdCount, holdsPerProposal, refundsPerHold, roundTrip = 200_000, 32, 2, 124 * time.Millisecond
	var elapsed time.Duration
	synctest.Test(t, func(t *testing.T) {
		const cost = holdsPerProposal * (1 + refundsPerHold)
		window, start := sweepWindow{answers: make(chan sweepAnswer, maxPendingSweeps), costLimit: maxSweepCost}, time.Now()
		for range holdCount / holdsPerProposal {
			window.acquireCost(t.Context(), cost)
			time.AfterFunc(roundTrip, func() { window.answers <- sweepAnswer{cost, maxSweepCost} })
		}
		time.Sleep(roundTrip)
		elapsed = time.Since(start)
	})
	if rate := holdCount / elapsed.Seconds(); rate < 80_000 {
		t.Errorf("the sweep of %d holds takes %v; expected a rate of at least 80,000 a second", holdCount, elapsed)
	}
}
