//go:build linux

package nodesim

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

const (
	// failoverWriteLimit bounds the writes at the other sites while a minority fails or returns.
	failoverWriteLimit = 400 * time.Millisecond
	// sealWriteLimit replaces it for faults that can need a seal.
	sealWriteLimit  = 600 * time.Millisecond
	resumptionLimit = 2 * time.Second
)

// shuffleSites returns the sites in an order that depends on seed. Seed 1 starts with the first coordinator.
func shuffleSites(seed uint64) []int {
	sites := []int{int((seed + siteCount - 1) % siteCount)}
	for _, distance := range rand.New(rand.NewPCG(seed, 0)).Perm(siteCount - 1) {
		sites = append(sites, (sites[0]+1+distance)%siteCount)
	}
	return sites
}

// forEachSiteOrder is forEachSeed, and also passes shuffleSites(seed) to body.
func forEachSiteOrder(t *testing.T, body func(t *testing.T, seed uint64, sites []int)) {
	forEachSeed(t, func(t *testing.T, seed uint64) { body(t, seed, shuffleSites(seed)) })
}

// applyAt calls action for each machine of sites, at offset from the start of the load.
func (c *Cluster) applyAt(offset time.Duration, action func(*Machine), sites ...int) {
	c.SleepUntil(offset)
	for _, m := range c.ListMachines(sites...) {
		action(m)
	}
}

func TestHealthyClusterAnswersInOneRoundTrip(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result := runScenario(t, Scenario{Seed: seed, Workload: newBookingLoad(t, 6*time.Second)})
		result.requireNoErrors()
		result.requireLatency("all_writes", 1.07, 1.35)
		result.requireLatency("show_reads", 1.07, 1.35)
		result.requireTimelyRefunds(0)
	})
}

func TestSiteCrashDelaysOtherSitesBriefly(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) { runSiteCrashes(t, seed, 1) })
}

func TestTwoSiteCrashesDelayOtherSitesBriefly(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) { runSiteCrashes(t, seed, 2) })
}

func runSiteCrashes(t *testing.T, seed uint64, crashCount int) {
	sites := shuffleSites(seed)
	crashed := sites[:crashCount]
	result := runScenario(t, Scenario{
		Seed: seed, Workload: newBookingLoad(t, 9*time.Second), ProbeSite: sites[crashCount],
		InjectFaults: func(_ context.Context, c *Cluster) error {
			c.applyAt(2*time.Second, (*Machine).PowerOff, crashed...)
			c.applyAt(4*time.Second, (*Machine).Start, crashed...)
			return nil
		},
	})
	result.requireNoErrors(crashed...)
	result.requireWritesWithin(failoverWriteLimit, 0, crashed...)
	result.requireServiceFrom(4*time.Second + resumptionLimit)
	result.requireTimelyRefunds(0)
}

func TestWritesResumeWhenBareMajorityReturns(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		const returnTime = 6 * time.Second
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, 11*time.Second), ProbeSite: sites[4],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.applyAt(time.Second, (*Machine).Kill, sites[:4]...)
				c.applyAt(returnTime, (*Machine).Start, sites[3])
				c.applyAt(11*time.Second, (*Machine).Start, sites[:3]...)
				return nil
			},
		})
		if entry := result.Timeline[2]; entry.WriteCount > 0 || entry.RefusalCount == 0 {
			t.Errorf("second 2 has no majority, but %d answered writes and %d refusals", entry.WriteCount, entry.RefusalCount)
		}
		result.requireNoRefusalsFrom(returnTime + resumptionLimit)
		result.requireWritesWithin(failoverWriteLimit, returnTime+resumptionLimit, sites[:3]...)
		result.requireTimelyRefunds(returnTime + resumptionLimit)
	})
}

func TestFault03PowerLossAtAllSitesLosesNoSale(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, 9*time.Second),
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.applyAt(3*time.Second, (*Machine).PowerOff)
				c.applyAt(4*time.Second, (*Machine).Start)
				return nil
			},
		})
		result.requireServiceFrom(4*time.Second + resumptionLimit)
		result.requireTimelyRefunds(4*time.Second + resumptionLimit)
	})
}

func TestFault11MinorityRefusesUntilPartitionHeals(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		const healTime = 6 * time.Second
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, 10*time.Second), ProbeSite: sites[2],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.SleepUntil(time.Second)
				c.SetPartitioned(true, sites[:2]...)
				c.SleepUntil(healTime)
				c.SetPartitioned(false, sites[:2]...)
				return nil
			},
		})
		if isolated := result.Sites[sites[0]]; isolated.Errors.NoQuorum == 0 {
			t.Errorf("%s was cut off, but has no -NOQUORUM", isolated.Name)
		}
		result.requireNoErrors(sites[:2]...)
		result.requireWritesWithin(sealWriteLimit, 0, sites[:2]...)
		result.requireServiceFrom(healTime + resumptionLimit)
		result.requireTimelyRefunds(0)
	})
}

func TestFault14WrongClocksDoNotMoveRefunds(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, 6*time.Second), ProbeSite: sites[0],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.applyAt(time.Second, func(m *Machine) { m.SetClockSkew(time.Hour) }, sites[:3]...)
				c.applyAt(3*time.Second, func(m *Machine) { m.SetClockSkew(-time.Hour) }, sites[:3]...)
				return nil
			},
		})
		result.requireNoErrors()
		result.requireTimelyRefunds(0)
	})
}

func TestFault18CutLinkAndSlowDiskFailNoCommand(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, 7*time.Second), ProbeSite: sites[3],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				c.applyAt(time.Second, func(m *Machine) { m.SetSyncDuration(100 * time.Millisecond) }, sites[0])
				c.ChangeLinks(func(from, to int) bool { return from == sites[1] && to == sites[2] }, func(link *simnet.Condition) { link.IsCut = true })
				c.applyAt(7*time.Second, func(m *Machine) { m.SetSyncDuration(defaultSyncDuration) }, sites[0])
				c.SetPartitioned(false, sites[1])
				return nil
			},
		})
		result.requireNoErrors(sites[0])
		result.requireWritesWithin(failoverWriteLimit, 0, sites[0])
		result.requireTimelyRefunds(0)
	})
}

func TestStutteringSiteFailsNoCommand(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		const duration = 8 * time.Second
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, duration), ProbeSite: sites[1],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				for start := time.Duration(0); start < duration; start += time.Second {
					c.applyAt(start, func(m *Machine) { m.SetPaused(true) }, sites[0])
					c.applyAt(start+200*time.Millisecond, func(m *Machine) { m.SetPaused(false) }, sites[0])
				}
				return nil
			},
		})
		result.requireNoErrors()
		result.requireWritesWithin(failoverWriteLimit, 0, sites[0])
		result.requireTimelyRefunds(0)
	})
}
