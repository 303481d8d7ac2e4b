package replica

import (
	"testing"
	"time"
)

func TestOnlySyncsBeyondTheSilenceTimeoutCountAsSlow(t *testing.T) {
	const syncCount = 3
	for duration, expectedCount := range map[time.Duration]int{200 * time.Millisecond: 0, 250 * time.Millisecond: syncCount} {
		a, _, _ := startNodes(t, buildTestPlan(false))
		for range syncCount {
			a.startFlush()
			a.monotonic += duration
			a.Step(a.getClock())
			a.NotifySynced(a.getClock(), a.flush.syncedOffset+1)
		}
		if count := a.CountSlowSyncs(); count != expectedCount {
			t.Errorf("%d syncs of %v count as slow, expected %d", count, duration, expectedCount)
		}
	}
}

func TestSyncIsMeasuredUntilItsEndAndNotTheLastStep(t *testing.T) {
	a, _, _ := startNodes(t, buildTestPlan(false))
	a.startFlush()
	a.monotonic += 215 * time.Millisecond
	a.Step(a.getClock())
	a.monotonic += 20 * time.Millisecond
	a.NotifySynced(a.getClock(), a.flush.syncedOffset+1)
	if count := a.CountSlowSyncs(); count != 1 {
		t.Errorf("%d syncs of 235 ms count as slow, expected 1", count)
	}
}
