//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"
)

// The other sites leave it no capacity to execute its backlog, which its vote does not need.
func TestPausedSiteVotesAgainUnderOverload(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const pauseStart, pauseEnd, overloadEnd, minVotingSeconds, readinessLimit = 2 * time.Second, 10 * time.Second, 22 * time.Second, 3, 5 * time.Second
		load := addSurge(keepFirstSites(newBookingLoad(t, overloadEnd+readinessLimit), 5), 10, time.Second, overloadEnd)
		votingSeconds := 0
		runWithoutReplyLimit(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(ctx context.Context, c *Cluster) error {
			c.applyAt(0, func(m *Machine) { m.SetSlowdown(14) })
			lagging := c.Sites[1][0]
			c.SleepUntil(pauseStart)
			lagging.SetPaused(true)
			c.SleepUntil(pauseEnd)
			lagging.SetPaused(false)
			for ; c.GetOffset() < overloadEnd && votingSeconds < minVotingSeconds; time.Sleep(time.Second) {
				if votingSeconds++; c.countVoters(ctx) < len(c.Sites) {
					votingSeconds = 0
				}
			}
			c.applyAt(overloadEnd, func(m *Machine) { m.SetSlowdown(1) })
			c.SleepUntil(overloadEnd + readinessLimit)
			return lagging.GetAdminClient().CheckReadiness(ctx)
		}})
		if votingSeconds < minVotingSeconds {
			t.Errorf("the node does not vote %v after a pause of %v", overloadEnd-pauseEnd, pauseEnd-pauseStart)
		}
	})
}

// countVoters returns the live sites that the first node reports, or 0.
func (c *Cluster) countVoters(ctx context.Context) int {
	metrics, _ := c.Sites[0][0].GetAdminClient().GetMetrics(ctx)
	return int(metrics["onetrip_live_sites"])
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
		if t.Logf("the site serves %v after its start", catchUpDuration); catchUpDuration > votingLimit {
			t.Errorf("expected at most %v", votingLimit)
		}
	})
}
