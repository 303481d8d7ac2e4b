//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkBulkLoadAfterStall returns the first error of a pipeline on one slot that starts 0.5 s after a processor stall.
func checkBulkLoadAfterStall(t *testing.T, seed uint64) (pipelineError error) {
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
		if _, pipelineError = pipeline.Exec(ctx); redis.HasErrorPrefix(pipelineError, "OVERLOADED") {
			return nil
		}
		return pipelineError
	}})
	return pipelineError
}

func TestBulkLoadOfOneSlotSucceedsAfterAProcessorStall(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		testutil.RequireNoError(t, checkBulkLoadAfterStall(t, seed))
	})
}
