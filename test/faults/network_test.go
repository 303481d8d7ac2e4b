package faults

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

func TestFault11WritesRefusedInPartitionNeverAppear(t *testing.T) {
	c := startCluster(t, 7, localcluster.Options{})
	c.runUnderLoad(9*time.Second, func() {
		c.ApplyFault("partition", c.sites[:3]...)
		c.checkRefusals(c.sites[:3]...)
		c.waitForCommits(c.sites[3:]...)
		c.ApplyFault("heal")
	})
}

func TestFault18OneWayCutsKeepMajorityCommitting(t *testing.T) {
	c := startCluster(t, 5, localcluster.Options{})
	c.runUnderLoad(6*time.Second, func() {
		// The first site is not heard by anyone, and the second hears nobody.
		for _, site := range c.getOtherSites("tokyo") {
			c.ApplyFault("cut", "tokyo", site)
		}
		for _, site := range c.getOtherSites("mumbai") {
			c.ApplyFault("cut", site, "mumbai")
		}
		time.Sleep(time.Second)
		c.waitForCommits(c.sites[2:]...)
		c.checkDigests(c.sites[2:]...)
		c.ApplyFault("heal")
	})
}

func TestFault18CutBetweenTwoSitesKeepsAllCommitting(t *testing.T) {
	c := startCluster(t, 5, localcluster.Options{})
	c.runUnderLoad(5*time.Second, func() {
		for _, link := range [][]string{{"tokyo", "singapore"}, {"singapore", "tokyo"}} {
			c.ApplyFault("cut", link...)
			time.Sleep(time.Second)
			c.waitForCommits(c.sites...)
		}
		c.ApplyFault("heal")
	})
}

func TestFault18FlappingSiteCausesFewEpochs(t *testing.T) {
	const flapCount = 10
	c := startCluster(t, 5, localcluster.Options{Scheme: "witness"})
	c.runUnderLoad(12*time.Second, func() {
		firstEpoch := c.getStatus("mumbai").Epoch
		for range flapCount {
			c.ApplyFault("partition", "tokyo")
			time.Sleep(500 * time.Millisecond)
			c.waitForCommits(c.sites[1:]...)
			c.ApplyFault("heal")
			time.Sleep(500 * time.Millisecond)
		}
		// Following every flap would take at least two epochs each: an eviction and an admission.
		epochCount := c.getStatus("mumbai").Epoch - firstEpoch
		t.Logf("%d flaps caused %d epochs", flapCount, epochCount)
		if epochCount >= 2*flapCount {
			t.Errorf("expected fewer than %d epochs", 2*flapCount)
		}
	})
}
