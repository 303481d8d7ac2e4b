//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

func TestRepeatedShortPausesRefuseNoCommand(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		const pauseCount, pauseInterval = 4, 4 * time.Second
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, pauseCount*pauseInterval-time.Second), ProbeSite: sites[1],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				for index := range time.Duration(pauseCount) { // Each pause exceeds the allowance for the previous ones.
					c.applyAt(index*pauseInterval, func(m *Machine) { m.SetPaused(true) }, sites[0])
					c.applyAt(index*pauseInterval+(index+2)*200*time.Millisecond, func(m *Machine) { m.SetPaused(false) }, sites[0])
				}
				return nil
			},
		})
		result.requireNoErrors()
	})
}

// The pauses begin at different times between two of the router's heartbeats.
func TestPauseOfNearestLeaderFailsNoCommandElsewhere(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const leader, pauseCount, pauseInterval = 0, 3, 9*time.Second + 170*time.Millisecond
		result := runScenario(t, Scenario{
			Seed: seed, Workload: keepFirstSites(newBookingLoad(t, pauseCount*pauseInterval+2*time.Second), 3), Scheme: "leader", ProbeSite: 1,
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.ChangeLinks(func(from, to int) bool { return from == leader || to == leader }, func(link *simnet.Condition) { link.Delay = 5 * time.Millisecond })
				for index := range time.Duration(pauseCount) {
					c.applyAt((index+1)*pauseInterval, func(m *Machine) { m.SetPaused(true) }, leader)
					c.applyAt((index+1)*pauseInterval+1500*time.Millisecond, func(m *Machine) { m.SetPaused(false) }, leader)
				}
				return nil
			},
		})
		result.requireNoErrors(leader)
	})
}

func TestSteppingClockFailsNoCommand(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		const duration, stepInterval = 6 * time.Second, 75 * time.Millisecond
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, duration), ProbeSite: sites[1],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				for index := range duration / stepInterval {
					c.applyAt(index*stepInterval, func(m *Machine) { m.SetClockSkew((1 - index%2) * 50 * time.Millisecond) }, sites[0])
				}
				return nil
			},
		})
		result.requireNoErrors()
		result.requireTimelyRefunds(0)
	})
}

func TestLeaderWithQueuedMessagesIsReplaced(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		const faultStart, duration = 4 * time.Second, 14 * time.Second
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, duration), Scheme: "leader", ProbeSite: sites[1],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				setOutboundDelay := func(delay time.Duration) {
					c.ChangeLinks(func(from, _ int) bool { return from == sites[0] }, func(link *simnet.Condition) { link.Delay = delay })
				}
				c.ChangeLinks(func(from, to int) bool { return from == sites[0] || to == sites[0] }, func(link *simnet.Condition) { link.Delay = 5 * time.Millisecond })
				// A queue in the network grows, which no send budget shows.
				for offset := faultStart; offset < duration; offset += 10 * time.Millisecond {
					c.SleepUntil(offset)
					setOutboundDelay(5*time.Millisecond + min(2*(offset-faultStart), 8*time.Second))
				}
				setOutboundDelay(5 * time.Millisecond)
				return nil
			},
		})
		result.requireWritesWithin(sealWriteLimit, faultStart+5*time.Second, sites[0])
		result.requireTimelyRefunds(faultStart + 5*time.Second)
	})
}
