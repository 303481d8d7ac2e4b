package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// pauseSiteTwice pauses site twice for duration, and returns once every site serves again.
func pauseSiteTwice(t *testing.T, c *Cluster, site knowledge.Site, duration time.Duration) {
	t.Helper()
	for range 2 {
		c.GetNode(site).Pause()
		c.Schedule(duration, c.GetNode(site).Resume)
		submitWrites(t, c, knowledge.NewSiteSet(0), duration+time.Second)
	}
	testutil.RequireNoError(t, c.RunUntil("every site serves", 10*time.Second, func() bool { return c.GetServingSites() == c.GetSites() }))
}

func TestMinorityRefusesWritesDespiteRecurringStallsOfPeer(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startRing(t, synthesis.AdvanceClose)
	pauseSiteTwice(t, c, 2, 1100*time.Millisecond)
	minority := knowledge.NewSiteSet(1).With(3).With(4)
	c.SetCut(minority, c.GetSites()&^minority, true)
	c.SetCut(c.GetSites()&^minority, minority, true)
	testutil.RequireNoError(t, c.RunFor(600*time.Millisecond))
	writes := submitWrites(t, c, minority, time.Second)
	testutil.RequireNoError(t, c.RunFor(c.options.Limits.GetMaxRequestTimeout()+time.Second))
	for site := range minority.All() {
		for index, write := range writes[site] {
			if !write.IsAnswered || write.Result.Outcome != replica.OutcomeNoQuorum {
				t.Fatalf("write %d of site %d: answered %t, outcome %v; expected OutcomeNoQuorum", index, site, write.IsAnswered, write.Result.Outcome)
			}
		}
	}
}

func TestPastOutagesDoNotExtendSilenceTimeout(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const site = 2
	c := startRing(t, synthesis.AdvanceClose)
	pauseSiteTwice(t, c, site, 2*time.Second)
	c.GetNode(site).Crash(false)
	testutil.RequireNoError(t, c.RunUntil("the crashed site is silent", 600*time.Millisecond, func() bool { return !c.GetNode(0).GetStatus().Connected.Has(site) }))
}

func TestPastOutagesDoNotDelayRecoveryFromThreeCrashes(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startRing(t, synthesis.AdvanceClose)
	pauseSiteTwice(t, c, 6, 2*time.Second)
	pauseSiteTwice(t, c, 2, 2*time.Second)
	survivors := c.GetSites()
	for _, site := range []knowledge.Site{3, 5, 2} {
		submitWrites(t, c, survivors, 250*time.Millisecond)
		c.GetNode(site).Crash(false)
		survivors = survivors.Without(site)
	}
	start := c.GetTime()
	for site := range survivors.All() {
		for isAcknowledged := false; !isAcknowledged && c.GetTime()-start < 10*time.Second; {
			write := c.GetNode(site).Submit(Command{Keys: []Key{0}})
			testutil.RequireNoError(t, c.RunFor(time.Millisecond))
			testutil.RequireNoError(t, c.RunUntil("the write is answered", 5*time.Second, func() bool { return write.IsAnswered }))
			isAcknowledged = write.IsAcknowledged()
		}
	}
	if elapsed := c.GetTime() - start; elapsed > 2100*time.Millisecond {
		t.Errorf("sequential writes at the four survivors take %v; expected at most 2.1s", elapsed)
	}
}
