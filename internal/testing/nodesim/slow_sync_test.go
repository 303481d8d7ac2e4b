//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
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
		knownissue.ExpectFailure(t, func() error {
			for _, entry := range result.Timeline[settledStart/time.Second:] {
				if entry.FailureCount > entry.RefusalCount {
					return fmt.Errorf("second %d has %d failures other than refusals, including unsent commands; expected none from %v on", entry.Second, entry.FailureCount-entry.RefusalCount, settledStart)
				}
			}
			if counts.NoQuorum > maxCount {
				return fmt.Errorf("the errors are %+v; expected at most %d -NOQUORUM", counts, maxCount)
			}
			return nil
		})
	})
}
