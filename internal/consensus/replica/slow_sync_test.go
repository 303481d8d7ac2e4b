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
			a.NotifySynced(a.flush.syncedOffset + 1)
		}
		if count := a.CountSlowSyncs(); count != expectedCount {
			t.Errorf("%d syncs of %v count as slow, expected %d", count, duration, expectedCount)
		}
	}
}
