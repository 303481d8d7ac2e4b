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

func TestSlowReplicaBecomesLearnerAndReturns(t *testing.T) {
	const slowSite, slowSync = knowledge.Site(4), 120 * time.Millisecond
	c := startRing(t, synthesis.AdvanceClose)
	others := c.GetSites().Without(slowSite)
	c.GetNode(slowSite).SyncLatency = slowSync
	slowMean, _ := getLatencies(t, c, slices.Concat(submitWrites(t, c, others, time.Second)...))
	submitWrites(t, c, others, 3*time.Second)
	mean, _ := getLatencies(t, c, slices.Concat(submitWrites(t, c, others, time.Second)...))
	t.Logf("mean latency of the other sites: %v while site %d votes, then %v", slowMean, slowSite, mean)
	if serving := c.GetServingSites(); serving != others || mean > slowMean-slowSync/2 {
		t.Errorf("sites %b serve at a mean of %v; expected %b, and at least %v less than %v", serving, mean, others, slowSync/2, slowMean)
	}
	c.GetNode(slowSite).SyncLatency = 0
	submitWrites(t, c, others, 5*time.Second)
	if serving := c.GetServingSites(); serving != c.GetSites() {
		t.Errorf("sites %b serve after the disk has recovered; expected all", serving)
	}
}

func TestSlowReplicasKeepOneSpareSite(t *testing.T) {
	for name, test := range map[string]struct{ slowCount, crashedCount, expectedServingCount int }{
		"all are slow":          {ringSiteCount, 0, ringSiteCount},
		"two sites have failed": {1, 2, 5},
		"one site has failed":   {1, 1, 5},
	} {
		c := startRing(t, synthesis.AdvanceClose)
		for site := range knowledge.Site(test.slowCount) {
			c.GetNode(site).SyncLatency = 60 * time.Millisecond
		}
		for site := range knowledge.Site(test.crashedCount) {
			c.GetNode(site + 1).Crash(false)
		}
		submitWrites(t, c, knowledge.NewSiteSet(ringSiteCount-1), 5*time.Second)
		if count := c.GetServingSites().Count(); count != test.expectedServingCount {
			t.Errorf("%s: %d sites serve; expected %d", name, count, test.expectedServingCount)
		}
	}
}

func TestLearnerReplicaRefusesWritesAtOnce(t *testing.T) {
	c := startRing(t, synthesis.AdvanceClose)
	c.GetNode(0).SyncLatency = 60 * time.Millisecond
	submitWrites(t, c, c.GetSites().Without(0), 4*time.Second)
	write := c.GetNode(0).Submit(Command{Keys: []Key{0}})
	testutil.RequireNoError(t, c.RunUntil("the write is answered", 200*time.Millisecond, func() bool { return write.IsAnswered }))
	if write.Result.Outcome != replica.OutcomeOverloaded {
		t.Errorf("the outcome is %d; expected OutcomeOverloaded", write.Result.Outcome)
	}
}

func TestOneOfThreeSlowReplicasReturnsAsTheSpare(t *testing.T) {
	c, clients := startRing(t, synthesis.AdvanceClose), knowledge.NewSiteSet(ringSiteCount-1)
	for site := range knowledge.Site(3) {
		c.GetNode(site).SyncLatency = 120 * time.Millisecond
	}
	submitWrites(t, c, clients, 4*time.Second)
	for range 8 {
		submitWrites(t, c, clients, 500*time.Millisecond)
		if learners := c.selectSites(func(n *Node) bool { return n.replica.IsLearner() }); learners.Count() != 2 {
			t.Fatalf("sites %b stand by; expected two", learners)
		}
	}
}
