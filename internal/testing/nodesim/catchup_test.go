//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"
)

func TestPausedSiteCatchesUpUnderOverload(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const pauseStart, pauseEnd, overloadEnd, minReadySeconds = 2 * time.Second, 10 * time.Second, 30 * time.Second, 3
		load := addSurge(keepFirstSites(newBookingLoad(t, overloadEnd+5*time.Second), 5), 10, time.Second, overloadEnd)
		readySeconds := 0
		runWithoutReplyLimit(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(ctx context.Context, c *Cluster) error {
			c.applyAt(0, func(m *Machine) { m.SetSlowdown(14) })
			lagging := c.Sites[1][0]
			c.SleepUntil(pauseStart)
			lagging.SetPaused(true)
			c.SleepUntil(pauseEnd)
			lagging.SetPaused(false)
			for ; c.GetOffset() < overloadEnd && readySeconds < minReadySeconds; time.Sleep(time.Second) {
				if readySeconds++; lagging.GetAdminClient().CheckReadiness(ctx) != nil {
					readySeconds = 0
				}
			}
			c.applyAt(overloadEnd, func(m *Machine) { m.SetSlowdown(1) })
			return nil
		}})
		if readySeconds < minReadySeconds {
			t.Errorf("the node is not ready %v after a pause of %v", overloadEnd-pauseEnd, pauseEnd-pauseStart)
		}
	})
}
