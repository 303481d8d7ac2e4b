//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

func TestPacketLossOnEveryLinkAddsLittleLatency(t *testing.T) {
	const lossRate, maxMeanMilliseconds = 0.01, 150
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, 14*time.Second), Warmup: 3 * time.Second,
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.ChangeLinks(func(_, _ int) bool { return true }, func(link *simnet.Condition) { link.LossRate = lossRate })
				return nil
			},
		})
		result.requireNoErrors()
		mean := result.Overall.Latency["all_writes"].Milliseconds.Mean
		if t.Logf("writes take %.1f ms on average", mean); mean > maxMeanMilliseconds {
			t.Errorf("expected at most %d ms", maxMeanMilliseconds)
		}
	})
}
