//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

// One site comes within 5 ms of every other, so a write takes about 25 ms once that site is the leader.
func TestPlannerMovesLeaderToNearestSite(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		nearest := shuffleSites(seed)[0]
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, 7*time.Second), Scheme: "leader",
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.ChangeLinks(func(from, to int) bool { return from == nearest || to == nearest }, func(link *simnet.Condition) { link.Delay = 5 * time.Millisecond })
				return nil
			},
		})
		result.requireNoErrors()
		result.requireWritesWithin(80*time.Millisecond, 5*time.Second)
		result.requireTimelyRefunds(0)
	})
}

// Ring7's longest round trip becomes 600 ms.
func TestCrashOnLongDelaysFailsNoCommandElsewhere(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const factor = 2.6
		load, sites := newBookingLoad(t, 7*time.Second), shuffleSites(seed)
		for _, roundTrips := range load.Topology.RoundTrips {
			for peer := range roundTrips {
				roundTrips[peer] = time.Duration(factor * float64(roundTrips[peer]))
			}
		}
		result := runScenario(t, Scenario{Seed: seed, Workload: load, ProbeSite: sites[1], InjectFaults: func(_ context.Context, c *Cluster) error {
			c.applyAt(2*time.Second, (*Machine).Kill, sites[0])
			c.applyAt(5*time.Second, (*Machine).Start, sites[0])
			return nil
		}})
		result.requireNoErrors(sites[0])
		result.requireWritesWithin(time.Duration(factor*float64(failoverWriteLimit)), 0, sites[0])
	})
}
