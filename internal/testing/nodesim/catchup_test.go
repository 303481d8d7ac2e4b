//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"
)

func TestPausedSiteCatchesUpUnderOverload(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const pauseStart, pauseEnd, overloadEnd, minReadySeconds = 2 * time.Second, 10 * time.Second, 30 * time.Second, 3
		load := addSurge(keepFirstSites(newBookingLoad(t, overloadEnd+5*time.Second), 5), 10, time.Second, overloadEnd)
		readySeconds := 0
		runWithoutReplyLimit(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(ctx context.Context, c *Cluster) error {
			c.applyAt(0, func(m *Machine) { m.SetSlowdown(14) })
			lagging := c.Sites[1][0]
			c.SleepUntil(pauseStart)
			lagging.SetPaused(true)
			c.SleepUntil(pauseEnd)
			lagging.SetPaused(false)
			for ; c.GetOffset() < overloadEnd && readySeconds < minReadySeconds; time.Sleep(time.Second) {
				if readySeconds++; lagging.GetAdminClient().CheckReadiness(ctx) != nil {
					readySeconds = 0
				}
			}
			c.applyAt(overloadEnd, func(m *Machine) { m.SetSlowdown(1) })
			return nil
		}})
		if readySeconds < minReadySeconds {
			t.Errorf("the node is not ready %v after a pause of %v", overloadEnd-pauseEnd, pauseEnd-pauseStart)
		}
	})
}

// A replica that catches up within the duration of its outage needs twice its load's capacity. The costs leave it little more.
func TestSiteReturnsAtPeakWithoutAffectingOtherSites(t *testing.T) {
	const crashTime, outageDuration, votingLimit, slowdown = time.Second, 15 * time.Second, 15 * time.Second, 6
	const startTime = crashTime + outageDuration
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		var catchUpDuration time.Duration
		slowProcessor := func(m *Machine) { m.SetSlowdown(slowdown); m.SetExecutionCost(30 * time.Microsecond) }
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newShareLoad(t, 0.03, startTime+votingLimit), ProbeSite: sites[1],
			InjectFaults: func(ctx context.Context, c *Cluster) error {
				c.applyAt(0, slowProcessor)
				c.applyAt(crashTime, (*Machine).Kill, sites[0])
				c.applyAt(startTime, func(m *Machine) { m.Start(); slowProcessor(m) }, sites[0])
				err := WaitUntilReady(ctx, c.Sites[sites[0]]...)
				catchUpDuration = c.GetOffset() - startTime
				return err
			},
		})
		result.requireNoErrors(sites[0])
		result.requireWritesWithin(failoverWriteLimit, 0, sites[0])
		if t.Logf("the site votes %v after its start", catchUpDuration); catchUpDuration > votingLimit {
			t.Errorf("expected at most %v", votingLimit)
		}
	})
}
