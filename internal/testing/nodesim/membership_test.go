//go:build linux

package nodesim

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/bench"
)

func TestSiteRoutesAroundItsKilledNode(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		site := int(seed % 3)
		result := runScenario(t, Scenario{
			Seed: seed, Workload: keepFirstSites(newBookingLoad(t, 7*time.Second), 3), NodesPerSite: 2, ProbeSite: site,
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.SleepUntil(2 * time.Second)
				c.Sites[site][1].Kill()
				return nil
			},
		})
		result.requireNoErrors(site)
		result.requireWritesWithin(failoverWriteLimit, 0, site)
		result.requireServiceFrom(3 * time.Second)
		result.requireTimelyRefunds(0)
	})
}

func TestGrowthFailsNoCommand(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const duration = 14 * time.Second
		result := runScenario(t, Scenario{
			Seed: seed, Workload: keepFirstSites(newBookingLoad(t, duration), 3),
			InjectFaults: func(ctx context.Context, c *Cluster) error {
				for _, added := range []*Machine{c.AddMachine(0), c.AddMachine(1), c.AddMachine(2)} {
					added.Start()
				}
				client := c.Sites[0][0].GetAdminClient()
				var check sync.WaitGroup
				defer check.Wait()
				check.Go(func() {
					c.SleepUntil(duration)
					if slots, err := client.GetSlots(ctx); err != nil || len(slots.Partitions) != 2 || len(slots.Partitions[1].Owned) == 0 {
						t.Errorf("the slots are %+v with error %v, expected a handover during the load", slots, err)
					}
				})
				return c.Reconfigure(ctx)
			},
		})
		result.requireNoErrors()
		result.requireTimelyRefunds(0)
	})
}

func TestDeadNodeIsReplaced(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		site := int(seed % 5)
		result := runScenario(t, Scenario{
			Seed: seed, Workload: keepFirstSites(newBookingLoad(t, 10*time.Second), 5), ProbeSite: (site + 1) % 5,
			InjectFaults: func(ctx context.Context, c *Cluster) error {
				c.applyAt(time.Second, (*Machine).Kill, site)
				c.AddMachine(site).Start()
				return c.Reconfigure(ctx, c.Sites[site][0])
			},
		})
		result.requireNoErrors(site)
		result.requireWritesWithin(failoverWriteLimit, 0, site)
		result.requireTimelyRefunds(0)
	})
}

func TestPlannedRestartLosesNoReply(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, 7*time.Second), ProbeSite: sites[1],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.applyAt(time.Second, (*Machine).Stop, sites[0])
				c.Sites[sites[0]][0].Start()
				return nil
			},
		})
		counts := result.Sites[sites[0]].Errors
		if counts.NotSent, counts.Disconnected, counts.ClosedConnections = 0, 0, 0; counts != (bench.ErrorCounts{}) {
			t.Errorf("the restarted site has the error replies %+v, expected none", counts)
		}
		result.requireNoErrors(sites[0])
		result.requireWritesWithin(400*time.Millisecond, 0, sites[0])
		result.requireTimelyRefunds(0)
	})
}
