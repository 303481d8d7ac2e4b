package partition

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestUnansweredSweepsAreBoundedByTheirKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 32 * 17
		p, scans := &Partition{}, make(chan []command.Operation, 1)
		p.inbox.wakeLoop = func() {}
		operations := make([]command.Operation, maxPendingSweeps)
		for index := range operations {
			operations[index].Keys = make([]order.KeyHash, keyCount)
		}
		scans <- operations
		close(scans)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		p.proposeSweeps(ctx, scans, newWatchdog("sweep", time.Second))
		if actual, expected := len(p.inbox.queued.sweeps), maxSweepCost/keyCount; actual != expected {
			t.Errorf("%d proposals of %d keys are unanswered; expected %d", actual, keyCount, expected)
		}
	})
}

func TestSweepWindowFollowsTheLimitOfItsAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		window := sweepWindow{answers: make(chan sweepAnswer, maxPendingSweeps), costLimit: maxSweepCost}
		window.acquireCost(ctx, 500)
		window.answers <- sweepAnswer{cost: 500, costLimit: 100}
		if hasFirst, hasSecond := window.acquireCost(ctx, 500), window.acquireCost(ctx, 1); !hasFirst || hasSecond {
			t.Errorf("two proposals beyond the limit start: %t and %t; expected only the first", hasFirst, hasSecond)
		}
	})
}

func TestSlowSweepProposesEachScanWithinASecond(t *testing.T) {
	const rowTime = 500 * time.Microsecond
	// A scan waits for the proposals of the previous one.
	previousLimit, rowLimit := sweepRowLimit, sweepRowLimit
	for index := range 100 {
		waitTime := time.Duration(previousLimit) * rowTime
		if index >= 2 && waitTime > time.Second {
			t.Fatalf("scan %d waits %v", index, waitTime)
		}
		previousLimit, rowLimit = rowLimit, adjustRowLimit(previousLimit, waitTime)
	}
	for range 6 {
		rowLimit = adjustRowLimit(rowLimit, 0)
	}
	if rowLimit != sweepRowLimit {
		t.Errorf("rowLimit is %d without a backlog; expected %d", rowLimit, sweepRowLimit)
	}
}
