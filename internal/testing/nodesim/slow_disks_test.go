//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"
)

func TestSlowDisksAtAllSitesRefuseWithOverloaded(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		load := newBookingLoad(t, 10*time.Second)
		result := runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(_ context.Context, c *Cluster) error {
			c.applyAt(surgeStart, func(m *Machine) { m.SetSyncDuration(500 * time.Millisecond) })
			c.applyAt(surgeEnd, func(m *Machine) { m.SetSyncDuration(defaultSyncDuration) })
			return nil
		}})
		// The writes in flight at the onset get -UNKNOWN, and the commands behind them on their keys -NOQUORUM.
		if counts, maxCount := result.Overall.Errors, int64(load.WritesPerSecond/2); counts.Overloaded == 0 || counts.NoQuorum+counts.Unknown > maxCount {
			t.Errorf("the errors are %+v; expected some -OVERLOADED, and at most %d -NOQUORUM and -UNKNOWN", counts, maxCount)
		}
		result.requireServiceFrom(surgeEnd + resumptionLimit)
	})
}
