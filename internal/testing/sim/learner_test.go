package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// getLiveSites returns the voters of the latest epoch that the last site knows.
func getLiveSites(c *Cluster) knowledge.SiteSet {
	return c.GetNode(ringSiteCount - 1).GetStatus().Configuration.Scheme.Live
}

func TestSlowReplicaKeepsVotingAndDelaysNoOtherSite(t *testing.T) {
	const slowSite, slowSync = knowledge.Site(4), 120 * time.Millisecond
	c := startRing(t, synthesis.AdvanceClose)
	others := c.GetSites().Without(slowSite)
	c.GetNode(slowSite).SyncLatency = slowSync
	slowMean, _ := getLatencies(t, c, slices.Concat(submitWrites(t, c, others, time.Second)...))
	submitWrites(t, c, others, 3*time.Second)
	mean, _ := getLatencies(t, c, slices.Concat(submitWrites(t, c, others, time.Second)...))
	t.Logf("mean latency of the other sites: %v while site %d serves, then %v", slowMean, slowSite, mean)
	if serving := c.GetServingSites(); serving != others || mean > slowMean-slowSync/2 {
		t.Errorf("sites %b serve at a mean of %v; expected %b, and at least %v less than %v", serving, mean, others, slowSync/2, slowMean)
	}
	getLatencies(t, c, []*Operation{c.GetNode(slowSite).Submit(Command{Keys: []Key{0}})}) // A transaction may have no other site.
	c.GetNode(slowSite).SyncLatency = 0
	testutil.RequireNoError(t, c.RunUntil("all sites serve", 5*time.Second, func() bool { return c.GetServingSites() == c.GetSites() }))
	_, latency := getLatencies(t, c, []*Operation{c.GetNode(slowSite).Submit(Command{Keys: []Key{0}})})
	if epoch := c.GetNode(0).GetStatus().Configuration.Epoch; epoch != 1 || latency > GetRing7().GetFloor(slowSite)*3/2 {
		t.Errorf("the first write after the return takes %v, in epoch %d; expected 1.5 floors at most, in epoch 1", latency, epoch)
	}
}

func TestMajorityKeepsServing(t *testing.T) {
	for name, test := range map[string]struct{ slowCount, crashedCount, expectedServingCount int }{
		"all are slow":                 {ringSiteCount, 0, ringSiteCount},
		"three are slow":               {3, 0, 4},
		"three sites have failed":      {1, 3, 4},
		"one is slow, and two crashed": {1, 2, 4},
		"two are slow, and two failed": {2, 2, 4},
	} {
		c := startRing(t, synthesis.AdvanceClose)
		for site := range knowledge.Site(test.slowCount) {
			c.GetNode(site).SyncLatency = 60 * time.Millisecond
		}
		for site := range knowledge.Site(test.crashedCount) {
			c.GetNode(site + 3).Crash(false)
		}
		clients := knowledge.NewSiteSet(ringSiteCount - 1)
		submitWrites(t, c, clients, 4*time.Second)
		for range 8 {
			submitWrites(t, c, clients, 250*time.Millisecond)
			if count, liveCount := c.GetServingSites().Count(), getLiveSites(c).Count(); count != test.expectedServingCount || liveCount != ringSiteCount-test.crashedCount {
				t.Fatalf("%s: %d sites serve and %d vote; expected %d, and all that run", name, count, liveCount, test.expectedServingCount)
			}
		}
	}
}

// startRingWithClockAhead returns once the replicas of sites have had the time to become learners.
func startRingWithClockAhead(t *testing.T, sites knowledge.SiteSet) *Cluster {
	c := startRing(t, synthesis.AdvanceClose)
	for site := range sites.All() {
		c.GetNode(site).ClockSkew = clockError
	}
	submitWrites(t, c, knowledge.NewSiteSet(ringSiteCount-1), 5*time.Second)
	return c
}

func TestLearnerReplicaRefusesWritesAtOnce(t *testing.T) {
	c := startRingWithClockAhead(t, knowledge.NewSiteSet(0))
	write := c.GetNode(0).Submit(Command{Keys: []Key{0}})
	testutil.RequireNoError(t, c.RunUntil("the write is answered", 200*time.Millisecond, func() bool { return write.IsAnswered }))
	if write.Result.Outcome != replica.OutcomeOverloaded {
		t.Errorf("the outcome is %d; expected OutcomeOverloaded", write.Result.Outcome)
	}
}

func TestOneOfThreeLearnersReturnsAsTheSpare(t *testing.T) {
	c := startRingWithClockAhead(t, knowledge.NewSiteSet(0, 1, 2))
	for range 8 {
		submitWrites(t, c, knowledge.NewSiteSet(ringSiteCount-1), 500*time.Millisecond)
		if learners := c.selectSites(func(n *Node) bool { return n.replica.IsLearner() }); learners.Count() != 2 {
			t.Fatalf("sites %b stand by; expected two", learners)
		}
	}
}

func TestStallingLeaderBecomesLearner(t *testing.T) {
	c := startRing(t, synthesis.Leader)
	leader := c.GetNode(0).GetStatus().Configuration.Scheme.Roles[0].Origin
	c.GetNode(leader).SyncLatency = 120 * time.Millisecond
	submitWrites(t, c, c.GetSites().Without(leader), 6*time.Second)
	if live := getLiveSites(c); live != c.GetSites().Without(leader) {
		t.Errorf("sites %b vote; expected all but the leader %d", live, leader)
	}
}
