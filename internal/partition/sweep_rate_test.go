package partition

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// The window has its highest limit and execution takes no time, so the result is a lower bound.
func TestMassExpiryIsSweptWithinASecond(t *testing.T) {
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
	knownissue.ExpectFailure(t, func() error {
		if elapsed > time.Second {
			return fmt.Errorf("the sweep of %d holds takes %v, expected at most 1s", holdCount, elapsed)
		}
		return nil
	})
}
