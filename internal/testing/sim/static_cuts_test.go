package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var cutPatternCount = flag.Int("cut-patterns", 12, "random patterns for each site count in TestRandomStaticCutsSettle")

// cutPattern has, for each sender, the receivers that its messages do not reach.
type cutPattern []knowledge.SiteSet

// drawCutPattern cuts random links, in one direction or both, but none between two sites of majority.
func drawCutPattern(random *rand.Rand, siteCount int, majority knowledge.SiteSet) cutPattern {
	pattern, sites := make(cutPattern, siteCount), knowledge.NewFullSiteSet(siteCount)
	cutRate, twoWayRate := drawElement(random, 0.1, 0.2, 0.3, 0.5), drawElement(random, 0, 0.5, 1)
	for slices.Max(pattern) == 0 {
		for from := range sites.All() {
			for to := range sites.Without(from).All() {
				if majority.HasAll(knowledge.NewSiteSet(from, to)) || random.Float64() >= cutRate {
					continue
				}
				pattern[from] = pattern[from].With(to)
				if random.Float64() < twoWayRate {
					pattern[to] = pattern[to].With(from)
				}
			}
		}
	}
	return pattern
}

// submitRoutedCommands submits writes and reads for the clients of sites. As the router does, it passes
// those of a site that does not serve to one that does. It also submits writes at the other sites, and does not return those.
func submitRoutedCommands(t *testing.T, c *Cluster, sites knowledge.SiteSet, duration time.Duration) (operations []*Operation) {
	t.Helper()
	for end := c.GetTime() + duration; c.GetTime() < end; {
		site := drawSite(c.random, sites)
		if serving := c.GetServingSites() & sites; serving != 0 && !serving.Has(site) {
			site = drawSite(c.random, serving)
		}
		operations = append(operations, c.GetNode(site).Submit(Command{Keys: []Key{Key(c.random.IntN(c.options.KeyCount))}, IsRead: c.drawBool(0.25)}))
		if others := c.GetServingSites() &^ sites; others != 0 {
			c.GetNode(drawSite(c.random, others)).Submit(Command{Keys: []Key{Key(c.random.IntN(c.options.KeyCount))}})
		}
		testutil.RequireNoError(t, c.RunFor(c.drawDuration(40*time.Millisecond)))
	}
	return operations
}

// checkStaticCuts checks that majority answers every command from the cut on, and that the epochs settle on one coordinator.
func checkStaticCuts(t *testing.T, preset string, pattern cutPattern, majority knowledge.SiteSet) {
	t.Helper()
	const settlingTime, quietTime = 4 * time.Second, 6 * time.Second
	c := NewCluster(Options{RoundTrips: GetRingRoundTrips(len(pattern)), Limits: replica.NewLimits(5 * time.Millisecond), KeyCount: 16})
	plan := BuildPreset(preset, len(pattern), c.GetSites())
	testutil.RequireNoError(t, c.Bootstrap(plan))
	submitRoutedCommands(t, c, c.GetSites(), 500*time.Millisecond)
	for from := range c.GetSites().All() {
		c.SetCut(knowledge.NewSiteSet(from), pattern[from], true)
	}
	operations := submitRoutedCommands(t, c, majority, settlingTime)
	settledEpochCount := len(c.configurations)
	operations = append(operations, submitRoutedCommands(t, c, majority, quietTime)...)
	testutil.RequireNoError(t, c.RunFor(c.options.Limits.GetMaxRequestTimeout()))
	description := fmt.Sprintf("%s, majority %07b, cuts %07b", preset, majority, pattern)
	if failed := slices.DeleteFunc(operations, (*Operation).IsAcknowledged); len(failed) > 0 {
		t.Errorf("%s: %d commands failed, submitted from %v to %v; expected none", description, len(failed), failed[0].submittedAt, failed[len(failed)-1].submittedAt)
	}
	if len(c.configurations) != settledEpochCount {
		t.Errorf("%s: the epoch rose from %d to %d; expected no change after %v", description, settledEpochCount, len(c.configurations), settlingTime)
	}
	if coordinators := getCoordinators(c); coordinators.Count() != 1 || !c.GetServingSites().HasAll(coordinators) {
		t.Errorf("%s: sites %07b coordinate; expected one that serves", description, coordinators)
	}
}

func getCoordinators(c *Cluster) knowledge.SiteSet {
	return c.selectSites(func(n *Node) bool { return n.GetStatus().IsCoordinator })
}

func TestKnownStaticCutsSettle(t *testing.T) {
	testutil.SkipIfShort(t)
	const tokyo, mumbai, singapore, canada, milan, ireland, oregon = 0, 1, 2, 3, 4, 5, 6
	newSet := knowledge.NewSiteSet
	for name, pattern := range map[string]cutPattern{
		"four one-way cuts": {tokyo: newSet(milan), oregon: newSet(tokyo, mumbai, singapore)},
		// Tokyo is Oregon's nearest relay for Singapore, and gets the data of Mumbai through two relays.
		"nearest relay has no majority": {tokyo: newSet(mumbai, canada, milan, ireland), mumbai: newSet(singapore), oregon: newSet(mumbai, singapore)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkStaticCuts(t, synthesis.Auto, pattern, newSet(canada, milan, ireland, oregon))
		})
	}
}

func TestRandomStaticCutsSettle(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, siteCount := range []int{3, 5, 7} {
		for seed := range *cutPatternCount {
			t.Run(fmt.Sprintf("%d-sites-seed-%d", siteCount, seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(uint64(seed), uint64(siteCount)))
				majority := drawSuperset(random, 0, knowledge.NewFullSiteSet(siteCount), knowledge.GetMajority(siteCount))
				checkStaticCuts(t, drawElement(random, synthesis.Names...), drawCutPattern(random, siteCount, majority), majority)
			})
		}
	}
}
