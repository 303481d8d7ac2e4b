//go:build linux

package nodesim

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"
)

func TestSyncsJustAboveTheSilenceTimeoutGiveNoLastingUnknownOutcome(t *testing.T) {
	const slowStart, settledStart, slowEnd = time.Second, 4 * time.Second, 14 * time.Second
	forEachSeed(t, func(t *testing.T, seed uint64) {
		random, load := rand.New(rand.NewPCG(seed, 0)), keepFirstSites(newBookingLoad(t, slowEnd+2*time.Second), 3)
		result := runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(_ context.Context, c *Cluster) error {
			for offset := slowStart; offset < slowEnd; offset += 200 * time.Millisecond {
				c.applyAt(offset, func(m *Machine) { m.SetSyncDuration(time.Duration(230+random.IntN(20)) * time.Millisecond) })
			}
			c.applyAt(slowEnd, func(m *Machine) { m.SetSyncDuration(defaultSyncDuration) })
			return nil
		}})
		// maxCount is the number of writes in flight at one time.
		counts, maxCount := result.Overall.Errors, int64(load.WritesPerSecond/2)
		if counts.Unknown > maxCount {
			t.Errorf("the errors are %+v; expected at most %d -UNKNOWN", counts, maxCount)
		}
		if counts.NoQuorum > maxCount {
			t.Errorf("the errors are %+v; expected at most %d -NOQUORUM", counts, maxCount)
		}
		// The timeline counts unsent commands as failures. The load has none before its first sales end, which is after settledStart.
		lateCount := -counts.NotSent
		for _, entry := range result.Timeline[settledStart/time.Second:] {
			lateCount += entry.FailureCount - entry.RefusalCount
		}
		if lateCount != 0 {
			t.Errorf("%d sent commands have failed without a refusal; expected none from %v on", lateCount, settledStart)
		}
	})
}
