package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

func TestFault03KillAndRestartOfEveryProcess(t *testing.T) {
	c := startCluster(t, 7, localcluster.Options{})
	c.runUnderLoad(8*time.Second, func() {
		// The longest interval spans a store flush, so that recovery starts from a checkpoint.
		for _, interval := range []time.Duration{0, 4 * time.Second, 100 * time.Millisecond} {
			c.waitForCommits(c.sites...)
			time.Sleep(interval)
			c.ApplyFault("kill", c.sites...)
			c.ApplyFault("start", c.sites...)
		}
	})
}

func TestFault01RepeatedKillsWhileApplyingAndCheckpointing(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{})
	c.runUnderLoad(6*time.Second, func() {
		for round := range 12 {
			site := c.sites[round%2]
			c.ApplyFault("kill", site)
			c.ApplyFault("start", site)
			time.Sleep(time.Duration(round) * 60 * time.Millisecond)
		}
	})
}

func TestTwoThenThreeSitesDownKeepCommitting(t *testing.T) {
	c := startCluster(t, 7, localcluster.Options{})
	c.runUnderLoad(6*time.Second, func() {
		c.waitForCommits(c.sites...)
		c.ApplyFault("kill", c.sites[:2]...)
		c.waitForCommits(c.sites[2:]...)
		c.checkWrites(c.sites[2:]...)
		c.ApplyFault("kill", c.sites[2])
		c.waitForCommits(c.sites[3:]...)
		c.checkDigests(c.sites[3:]...)
		c.ApplyFault("start", c.sites[:3]...)
	})
}

func TestFault11FourSitesDownRefuseWritesThenResume(t *testing.T) {
	c := startCluster(t, 7, localcluster.Options{})
	c.runUnderLoad(9*time.Second, func() {
		c.ApplyFault("kill", c.sites[:4]...)
		c.checkRefusals(c.sites[4:]...)
		c.ApplyFault("start", c.sites[3])
		c.waitForCommits(c.sites[3:]...)
		c.ApplyFault("start", c.sites[:3]...)
	})
}

func TestFault03CrashOfOneSiteWhileAnotherIsPaused(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{})
	c.runUnderLoad(4*time.Second, func() {
		c.ApplyFault("pause", "tokyo")
		c.waitForCommits("mumbai", "singapore")
		c.ApplyFault("kill", "mumbai", "singapore")
		c.ApplyFault("resume", "tokyo")
		c.ApplyFault("start", "mumbai")
		c.checkWrites("tokyo", "mumbai")
		c.ApplyFault("start", "singapore")
	})
}

func TestFault16OriginCrashWithProposalsSpreadUnevenly(t *testing.T) {
	c := startCluster(t, 7, localcluster.Options{Scheme: "witness"})
	c.runUnderLoad(5*time.Second, func() {
		// Its links now take 140 to 430 ms each way, so the kill finds another prefix at each site.
		c.ApplyFault("scale-rtt", "20", "tokyo")
		_, unansweredCount := c.killWithWritesInFlight("tokyo", 12_000, func() { time.Sleep(350 * time.Millisecond) })
		if unansweredCount == 0 {
			t.Error("no write was in flight at the crash")
		}
		c.waitForCommits(c.sites[1:]...)
		c.checkDigests(c.sites[1:]...)
		c.ApplyFault("scale-rtt", "1", "tokyo")
		c.ApplyFault("start", "tokyo")
	})
}

// The writes are pipelined, and the workload checks that each reply belongs to its own request.
func TestFault12SlotsOfKilledNodeAreServedFromAnotherSite(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 2})
	c.runUnderLoad(4*time.Second, func() {
		c.waitForCommits("tokyo/0")
		c.ApplyFault("kill", "tokyo/0")
		c.waitForCommits("tokyo/1")
		c.checkWrites("tokyo/1")
		c.ApplyFault("start", "tokyo/0")
	})
}

func TestFault02PausedNodeReturnsNoStaleRead(t *testing.T) {
	c := startCluster(t, 5, localcluster.Options{})
	c.runUnderLoad(5*time.Second, func() {
		paused, writer := c.connectClient("tokyo"), c.connectClient("mumbai")
		for round := range 3 {
			expected := fmt.Sprint(round)
			c.waitUntil("a read before the pause", func(ctx context.Context) error { return paused.Exists(ctx, "register").Err() })
			c.ApplyFault("pause", "tokyo")
			c.waitUntil("a write elsewhere", func(ctx context.Context) error { return writer.Set(ctx, "register", expected, 0).Err() })
			// The read is in the socket's buffer, beside the old barrier replies, when the node resumes.
			read := make(chan []any)
			go func() { read <- paused.MGet(t.Context(), "register").Val() }()
			time.Sleep(300 * time.Millisecond)
			c.ApplyFault("resume", "tokyo")
			for _, actual := range append(<-read, c.readKeys("tokyo", "register")...) {
				if actual != expected {
					t.Fatalf("the resumed node read %v, expected %s", actual, expected)
				}
			}
		}
	})
}
