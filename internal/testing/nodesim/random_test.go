//go:build linux

package nodesim

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

type faultKind int

const (
	// The first three add their duration to a reply that is already late, which the node cannot prevent.
	faultPause faultKind = iota
	faultSlowProcessor
	faultPowerOff
	faultSlowDisk
	faultClockSkew
	faultPartition
	faultOneWayCut
	faultJitter
	faultSlowLinks
	faultKill
	faultWipe
	faultKindCount
)

// injectFault draws the details of a fault at site from random, and returns the function that ends it.
func injectFault(c *Cluster, random *rand.Rand, kind faultKind, site int) (endFault func()) {
	m := c.Sites[site][random.IntN(len(c.Sites[site]))]
	changeLinks := func(change func(*simnet.Condition)) func() {
		isOutbound := random.IntN(2) == 0
		isSelected := func(from, to int) bool { return isOutbound && from == site || !isOutbound && to == site }
		var changed simnet.Condition
		change(&changed)
		m.logAction("change the site's links", "is_outbound", isOutbound, "condition", changed)
		c.ChangeLinks(isSelected, change)
		return func() {
			m.logAction("restore the site's links")
			c.ChangeLinks(isSelected, func(link *simnet.Condition) { *link = simnet.Condition{Delay: link.Delay, MaxJitter: defaultJitter} })
		}
	}
	switch kind {
	case faultPause:
		m.SetPaused(true)
		return func() { m.SetPaused(false) }
	case faultSlowProcessor:
		m.SetSlowdown(10 + random.IntN(100))
		return func() { m.SetSlowdown(1) }
	case faultSlowDisk:
		m.SetSyncDuration(time.Duration(random.IntN(500)) * time.Millisecond)
		return func() { m.SetSyncDuration(defaultSyncDuration) }
	case faultClockSkew:
		m.SetClockSkew(time.Duration(random.NormFloat64() * float64(10*time.Second)))
		return func() { m.SetClockSkew(0) }
	case faultPartition:
		c.SetPartitioned(true, site)
		return func() { c.SetPartitioned(false, site) }
	case faultOneWayCut:
		return changeLinks(func(link *simnet.Condition) { link.IsCut = true })
	case faultJitter:
		return changeLinks(func(link *simnet.Condition) { link.MaxJitter = 100 * time.Millisecond })
	case faultSlowLinks:
		return changeLinks(func(link *simnet.Condition) { link.BytesPerSecond = 20_000 })
	case faultPowerOff:
		m.PowerOff()
	case faultWipe:
		m.Wipe()
	default:
		m.Kill()
	}
	return m.Start
}

func TestRandomFaults(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const faultEnd, maxRoundDuration = 9 * time.Second, 3 * time.Second
		random := rand.New(rand.NewPCG(seed, 1))
		size := []struct{ siteCount, nodesPerSite int }{{3, 2}, {5, 1}, {7, 1}}[seed%3]
		var stalledSites []int
		schemes := []string{"auto", "auto", "leader", "fast-quorum", "fixed-quorum", "leaderless", "witness", "advance-close"}
		result := runWithoutReplyLimit(t, Scenario{
			Seed: seed, Workload: keepFirstSites(newBookingLoad(t, faultEnd+6*time.Second), size.siteCount),
			NodesPerSite: size.nodesPerSite, Scheme: schemes[random.IntN(len(schemes))],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				for c.GetOffset() < faultEnd {
					var faultEnders []func()
					for _, site := range random.Perm(size.siteCount)[:1+random.IntN(size.siteCount/2)] {
						kind := faultKind(random.IntN(int(faultKindCount)))
						if kind == faultWipe && (site != 1 || size.siteCount == 3) { // Further wipes, or one with a reboot among three sites, need an operator.
							continue
						}
						if kind <= faultPowerOff {
							stalledSites = append(stalledSites, site)
						}
						faultEnders = append(faultEnders, injectFault(c, random, kind, site))
					}
					c.SleepUntil(min(c.GetOffset()+time.Duration(random.Int64N(int64(maxRoundDuration))), faultEnd))
					for _, endFault := range faultEnders {
						endFault()
					}
				}
				return nil
			},
		})
		result.requireTimelyReplies(stalledSites...)
		result.requireServiceFrom(faultEnd + resumptionLimit)
		result.requireTimelyRefunds(faultEnd + resumptionLimit)
	})
}

func TestLatencyRecoversFromTransientFault(t *testing.T) {
	forEachSiteOrder(t, func(t *testing.T, seed uint64, sites []int) {
		const faultEnd = 2 * time.Second
		result := runScenario(t, Scenario{
			Seed: seed, Workload: newBookingLoad(t, 9*time.Second), ProbeSite: sites[1],
			InjectFaults: func(_ context.Context, c *Cluster) error {
				defer injectFault(c, rand.New(rand.NewPCG(seed, 1)), faultKind(seed%uint64(faultKindCount)), sites[0])()
				c.SleepUntil(faultEnd)
				return nil
			},
		})
		result.requireNoErrors(sites[0])
		result.requireServiceFrom(faultEnd + resumptionLimit)
		result.requireWritesWithin(failoverWriteLimit, faultEnd+resumptionLimit)
		result.requireTimelyRefunds(0)
	})
}
