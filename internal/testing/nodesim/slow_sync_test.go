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
		random := rand.New(rand.NewPCG(seed, 0))
		result := runScenario(t, Scenario{Seed: seed, Workload: keepFirstSites(newBookingLoad(t, slowEnd+2*time.Second), 3), InjectFaults: func(_ context.Context, c *Cluster) error {
			for offset := slowStart; offset < slowEnd; offset += 200 * time.Millisecond {
				c.applyAt(offset, func(m *Machine) { m.SetSyncDuration(time.Duration(230+random.IntN(20)) * time.Millisecond) })
			}
			c.applyAt(slowEnd, func(m *Machine) { m.SetSyncDuration(defaultSyncDuration) })
			return nil
		}})
		knownissue.ExpectFailure(t, func() error {
			for _, entry := range result.Timeline[settledStart/time.Second:] {
				if entry.FailureCount > entry.RefusalCount {
					return fmt.Errorf("second %d has %d unknown outcomes, expected none from %v on", entry.Second, entry.FailureCount-entry.RefusalCount, settledStart)
				}
			}
			return nil
		})
	})
}
