//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

// The second site pauses before the others notice the silence of the leader, so its last advertisement says that it serves.
func TestPausesOfLeaderAndNearestSiteFailNoCommandElsewhere(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const leader, nearest, pauseStart, pauseGap, pauseEnd = 0, 2, 9 * time.Second, 150 * time.Millisecond, 12500 * time.Millisecond
		result := runScenario(t, Scenario{
			Seed: seed, Workload: keepFirstSites(newBookingLoad(t, pauseEnd), 5), Scheme: "leader", ProbeSite: 1,
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.ChangeLinks(func(from, to int) bool { return from == nearest || to == nearest }, func(link *simnet.Condition) { link.Delay = 20 * time.Millisecond })
				c.ChangeLinks(func(from, to int) bool { return from == leader || to == leader }, func(link *simnet.Condition) { link.Delay = 5 * time.Millisecond })
				c.applyAt(pauseStart, func(m *Machine) { m.SetPaused(true) }, leader)
				c.applyAt(pauseStart+pauseGap, func(m *Machine) { m.SetPaused(true) }, nearest)
				c.applyAt(pauseEnd, func(m *Machine) { m.SetPaused(false) }, leader, nearest)
				return nil
			},
		})
		result.requireNoErrors(leader, nearest)
	})
}
