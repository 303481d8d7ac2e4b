//go:build linux

package nodesim

import (
	"context"
	"flag"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

var shareFraction = flag.Float64("share", 0.05, "load of the scenarios with slow start; 1 is 30,000 writes and 80,000 reads a second")

const (
	shareScale = 0.2
	// In bytes a second, these are about twice what a link needs for headers and votes, and for the proposals of a share.
	baseLinkRate, shareLinkRate = 250_000, 5_000_000
)

// newShareLoad returns newBookingLoad at a fraction of the rates of one partition's share.
func newShareLoad(t *testing.T, fraction float64, duration time.Duration) *workload.Workload {
	load, factor := newBookingLoad(t, duration), fraction*shareScale/defaultScale
	load.WritesPerSecond, load.ReadsPerSecond = factor*load.WritesPerSecond, factor*load.ReadsPerSecond
	load.Hot.KeyCount *= shareScale / defaultScale
	return load
}

// enableSlowStart makes the links the only limit, since one simulated core cannot run a share.
func (c *Cluster) enableSlowStart(bytesPerSecond int) {
	c.applyAt(0, func(m *Machine) { m.SetSlowdown(0) })
	c.ChangeLinks(func(_, _ int) bool { return true }, func(link *simnet.Condition) { link.HasSlowStart, link.BytesPerSecond = true, bytesPerSecond })
}

func TestReturningSiteServesClientsWhileItOpensAndCatchesUp(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		const startTime, openDuration = 4 * time.Second, 3 * time.Second
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newShareLoad(t, *shareFraction, 12*time.Second), ProbeSite: sites[1],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.enableSlowStart(baseLinkRate + int(*shareFraction*shareLinkRate))
				c.applyAt(time.Second, (*Machine).Kill, sites[0])
				c.applyAt(startTime, func(m *Machine) { m.SetStoreOpenDuration(openDuration); m.Start(); m.SetSlowdown(0) }, sites[0])
				return nil
			},
		})
		result.requireNoRefusalsFrom(startTime)
		result.requireServiceFrom(startTime + time.Second)
		result.requireWritesWithin(500*time.Millisecond, startTime, sites[0])
		result.requireWritesWithin(2*time.Second, startTime)
	})
}

func TestStepFromATwentiethOfTheLoadIsAnsweredPromptly(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const factor, stepTime = 20, 3 * time.Second
		load := addSurge(newShareLoad(t, *shareFraction/factor, 5*time.Second), factor, stepTime, stepTime+1300*time.Millisecond)
		result := runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(_ context.Context, c *Cluster) error {
			c.enableSlowStart(0)
			return nil
		}})
		result.requireNoErrors()
		var meanFloor time.Duration
		for site := range siteCount {
			meanFloor += load.Topology.GetFloor(knowledge.Site(site)) / siteCount
		}
		entry := result.Timeline[stepTime/time.Second]
		mean, p99 := entry.MeanWriteMilliseconds/1000/meanFloor.Seconds(), entry.P99WriteMilliseconds/1000/meanFloor.Seconds()
		t.Logf("%d writes of the first second take %.3f / %.3f mean floors of %v", entry.WriteCount, mean, p99, meanFloor)
		if mean > 1.3 || p99 > 2 {
			t.Error("expected at most 1.3 / 2.0 floors")
		}
	})
}
