package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func requireCoordinator(t *testing.T, c *Cluster, expected knowledge.Site) {
	t.Helper()
	if coordinators := getCoordinators(c); coordinators != knowledge.NewSiteSet(expected) {
		t.Fatalf("at %v, sites %07b coordinate; expected only site %d", c.GetTime(), coordinators, expected)
	}
}

func TestCoordinatorSurvivesCutToItsSuccessor(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startRing(t, synthesis.Auto)
	c.SetCut(knowledge.NewSiteSet(0), knowledge.NewSiteSet(1), true)
	for range 20 {
		submitWrites(t, c, c.GetSites(), 100*time.Millisecond)
		requireCoordinator(t, c, 0)
	}
}

func TestSlowCoordinatorIsReplacedPermanently(t *testing.T) {
	testutil.SkipIfShort(t)
	others := knowledge.NewFullSiteSet(ringSiteCount).Without(0)
	addDelays := func(c *Cluster, outbound, inbound time.Duration) {
		for site := range others.All() {
			c.GetLink(0, site).Delay += outbound
			c.GetLink(site, 0).Delay += inbound
		}
	}
	// A step is below the silence timeout, so site 0 never counts as failed.
	const step, stepCount = 100 * time.Millisecond, 7
	for name, applyStep := range map[string]func(*Cluster){
		"outbound links":  func(c *Cluster) { addDelays(c, step, 0) },
		"inbound links":   func(c *Cluster) { addDelays(c, 0, step) },
		"both directions": func(c *Cluster) { addDelays(c, step, step) },
		"clock behind":    func(c *Cluster) { c.GetNode(0).ClockSkew -= step },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRing(t, synthesis.Auto)
			for range stepCount {
				applyStep(c)
				submitWrites(t, c, others, 2*step)
			}
			submitWrites(t, c, others, 4*time.Second)
			requireCoordinator(t, c, 1)
			for site := range others.All() {
				delay := c.options.RoundTrips[0][site] / 2
				c.GetLink(0, site).Delay, c.GetLink(site, 0).Delay = delay, delay
			}
			c.Heal(c.GetSites())
			submitWrites(t, c, others, 3*time.Second)
			requireCoordinator(t, c, 1)
		})
	}
}

func TestResignationsTryEveryLiveSite(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startRing(t, synthesis.Auto)
	c.GetNode(2).Crash(false)
	survivors, current := c.GetSites().Without(2), knowledge.Site(0)
	submitWrites(t, c, survivors, time.Second)
	for _, expected := range []knowledge.Site{1, 3, 4, 5, 6, 0} {
		n := c.GetNode(current)
		n.deliverInput(n.replica.ResignCoordination)
		submitWrites(t, c, survivors, time.Second)
		requireCoordinator(t, c, expected)
		current = expected
	}
}
