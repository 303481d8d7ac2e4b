//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// runSlowSyncs makes each sync take about 240 ms, from the first second of the load until two seconds before its end.
func runSlowSyncs(t *testing.T, seed uint64) (checkedResult, *workload.Workload) {
	const slowStart, slowEnd = time.Second, 14 * time.Second
	random, load := rand.New(rand.NewPCG(seed, 0)), keepFirstSites(newBookingLoad(t, slowEnd+2*time.Second), 3)
	return runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(_ context.Context, c *Cluster) error {
		for offset := slowStart; offset < slowEnd; offset += 200 * time.Millisecond {
			c.applyAt(offset, func(m *Machine) { m.SetSyncDuration(time.Duration(230+random.IntN(20)) * time.Millisecond) })
		}
		c.applyAt(slowEnd, func(m *Machine) { m.SetSyncDuration(defaultSyncDuration) })
		return nil
	}}), load
}

func TestOnsetOfSlowSyncsGivesOnlyOverloadRefusals(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result, _ := runSlowSyncs(t, seed)
		knownissue.ExpectFailure(t, func() error {
			if counts := result.Overall.Errors; counts.Unknown+counts.NoQuorum > 0 {
				return fmt.Errorf("the errors are %+v; expected no -UNKNOWN or -NOQUORUM while all sites are connected", counts)
			}
			return nil
		})
	})
}

func TestSyncsJustAboveTheSilenceTimeoutGiveNoLastingUnknownOutcome(t *testing.T) {
	const settledStart = 4 * time.Second
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result, load := runSlowSyncs(t, seed)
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
