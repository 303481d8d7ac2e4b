//go:build linux

package nodesim

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// learnerCounter counts the log records with which node starts a learner period.
type learnerCounter struct {
	node  string
	count atomic.Int64
}

func (c *learnerCounter) Write(record []byte) (int, error) {
	if text := string(record); strings.Contains(text, "is_standing_by=true") && strings.Contains(text, c.node) {
		c.count.Add(1)
	}
	return len(record), nil
}

// The first stall exceeds the silence timeout, so the replica loses its vote before it has been slow for long. It then falls further behind.
func TestStarvedReplicaThatHasLostItsVoteBecomesLearner(t *testing.T) {
	const duration, firstStall, stall, period, starvedSite = 7 * time.Second, 600 * time.Millisecond, 140 * time.Millisecond, 150 * time.Millisecond, 5
	forEachSeed(t, func(t *testing.T, seed uint64) {
		load := newShareLoad(t, 0.1, duration)
		learners := &learnerCounter{node: load.Topology.Sites[starvedSite]}
		var learnerCount int64
		result := runWithoutReplyLimit(t, Scenario{Seed: seed, Workload: load, Log: learners, InjectFaults: func(_ context.Context, c *Cluster) error {
			starved := c.Sites[starvedSite][0]
			c.SleepUntil(time.Second)
			starved.SetSlowdown(2)
			starved.StallProcessor(firstStall)
			for time.Sleep(firstStall); c.GetOffset() < duration; time.Sleep(period) {
				starved.StallProcessor(stall)
			}
			learnerCount = learners.count.Load()
			return nil
		}})
		result.requireNoErrors(starvedSite)
		if learnerCount != 1 {
			t.Errorf("site %d has become a learner %d times; expected once", starvedSite, learnerCount)
		}
	})
}
