//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"testing"
	"time"
)

func TestBulkLoadOfOneSlotSucceedsAfterAProcessorStall(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		load := keepFirstSites(newBookingLoad(t, 4*time.Second), 3)
		runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(ctx context.Context, c *Cluster) error {
			c.applyAt(500*time.Millisecond, func(m *Machine) { m.SetSlowdown(300) }, 0)
			c.applyAt(1500*time.Millisecond, func(m *Machine) { m.SetSlowdown(1) }, 0)
			c.SleepUntil(2 * time.Second)
			client := c.newSiteClient(0)
			defer func() { _ = client.Close() }()
			pipeline := client.Pipeline()
			for index := range 10_000 {
				pipeline.Set(ctx, fmt.Sprint("{bulk}:", index), "v", 0)
			}
			_, err := pipeline.Exec(ctx)
			return err
		}})
	})
}
