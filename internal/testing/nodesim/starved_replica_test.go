//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"
)

// The first stall exceeds the silence timeout, so the replica loses its vote before it has been slow for long. It then falls further behind.
func TestStarvedReplicaThatHasLostItsVoteDelaysNoOtherSite(t *testing.T) {
	const duration, firstStall, stall, period, starvedSite = 7 * time.Second, 600 * time.Millisecond, 140 * time.Millisecond, 150 * time.Millisecond, 5
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result := runWithoutReplyLimit(t, Scenario{Seed: seed, Workload: newShareLoad(t, 0.1, duration), InjectFaults: func(ctx context.Context, c *Cluster) error {
			starved := c.Sites[starvedSite][0]
			c.SleepUntil(time.Second)
			starved.SetSlowdown(2)
			starved.StallProcessor(firstStall)
			for time.Sleep(firstStall); c.GetOffset() < duration; time.Sleep(period) {
				if starved.StallProcessor(stall); c.GetOffset() > 2*time.Second && c.countVoters(ctx) != siteCount-1 {
					t.Errorf("%d sites vote at %v; expected all but site %d", c.countVoters(ctx), c.GetOffset(), starvedSite)
				}
			}
			return nil
		}})
		result.requireNoErrors(starvedSite)
		result.requireWritesWithin(failoverWriteLimit, 0, starvedSite)
	})
}
