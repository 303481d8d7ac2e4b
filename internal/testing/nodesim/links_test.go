//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

func TestCoordinatorWithSlowOutboundLinksDelaysNoRefund(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const coordinator, duration = 0, 6 * time.Second
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, duration), ProbeSite: 1 + int(seed%(siteCount-1)),
			InjectFaults: func(_ context.Context, c *Cluster) error {
				isOutbound := func(from, _ int) bool { return from == coordinator }
				c.ChangeLinks(isOutbound, func(link *simnet.Condition) { link.BytesPerSecond = 20_000 })
				c.SleepUntil(duration)
				c.ChangeLinks(isOutbound, func(link *simnet.Condition) { link.BytesPerSecond = 0 })
				return nil
			},
		})
		result.requireNoErrors(coordinator)
		result.requireTimelyRefunds(0)
		result.requireWritesWithin(failoverWriteLimit, duration-time.Second, coordinator)
	})
}

func TestLongerRouteToLeaderRefusesNoCommand(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		leader := shuffleSites(seed)[0]
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, 8*time.Second), Scheme: "leader",
			InjectFaults: func(_ context.Context, c *Cluster) error {
				isLeaderLink := func(from, to int) bool { return from == leader || to == leader }
				c.ChangeLinks(isLeaderLink, func(link *simnet.Condition) { link.Delay = 5 * time.Millisecond })
				c.SleepUntil(5 * time.Second)
				c.ChangeLinks(isLeaderLink, func(link *simnet.Condition) { link.Delay = 130 * time.Millisecond })
				return nil
			},
		})
		result.requireNoErrors()
	})
}
