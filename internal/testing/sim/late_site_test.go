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

func TestSiteWithQueuedMessagesIsExcludedAndReturns(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, preset := range []string{synthesis.Leader, synthesis.Leaderless, synthesis.AdvanceClose} {
		t.Run(preset, func(t *testing.T) {
			t.Parallel()
			c := startRing(t, preset)
			lateSite := BuildPreset(preset, ringSiteCount, c.GetSites()).Scheme.Roles[0].Origin
			others, writer := c.GetSites().Without(lateSite), knowledge.NewSiteSet((lateSite+1)%ringSiteCount)
			addOutboundDelay := func(delay time.Duration) {
				for site := range others.All() {
					c.GetLink(lateSite, site).Delay += delay
				}
			}
			// A queue in the network grows, which no send budget shows. The messages never pause for the silence timeout.
			const stepCount, stepDuration, stepDelay = 300, 10 * time.Millisecond, 15 * time.Millisecond
			for step := range time.Duration(stepCount) {
				c.Schedule(step*stepDuration, func() { addOutboundDelay(stepDelay) })
			}
			submitWrites(t, c, writer, 5*time.Second)
			_, highest := getLatencies(t, c, slices.Concat(submitWrites(t, c, others, 2*time.Second)...))
			if serving, coordinators := c.GetServingSites(), getCoordinators(c); serving != others || coordinators.Count() != 1 || highest > 400*time.Millisecond {
				t.Errorf("sites %b serve and %b coordinate, and a write takes %v; expected %b, one, and at most 400ms", serving, coordinators, highest, others)
			}
			addOutboundDelay(-stepCount * stepDelay)
			testutil.RequireNoError(t, c.RunUntil("every site serves", 10*time.Second, func() bool { return c.GetServingSites() == c.GetSites() }))
		})
	}
}

func TestReplicaThatFetchesASnapshotIsNoRelay(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const receiver, nearestPeer, source = 0, 2, 5
	limits := replica.NewLimits(2 * time.Millisecond)
	limits.RetainedBytes, limits.StoreFlushInterval = 1<<20, time.Second
	c := NewCluster(Options{RoundTrips: GetRing7().RoundTrips, Limits: limits, KeyCount: ringKeyCount})
	testutil.RequireNoError(t, c.Bootstrap(BuildPreset(synthesis.AdvanceClose, ringSiteCount, c.GetSites())))
	returning, others, ends := c.GetNode(nearestPeer), c.GetSites().Without(nearestPeer), knowledge.NewSiteSet(receiver, source)
	returning.Crash(false)
	submitLargeWrites(t, c, ends, time.Second)
	testutil.RequireNoError(t, c.RunFor(3*time.Second))
	c.SetCut(ends, ends, true)
	submitWrites(t, c, ends, time.Second)
	returning.TransferLatency = time.Minute
	returning.Start()
	_, highest := getLatencies(t, c, slices.Concat(submitWrites(t, c, others, 3*time.Second)...))
	if !returning.isFetchingSnapshot || highest > 500*time.Millisecond {
		t.Errorf("isFetchingSnapshot is %t, and a write takes %v; expected true, and at most 500ms", returning.isFetchingSnapshot, highest)
	}
}

func TestNeededVoterReportsThatItsClockIsAhead(t *testing.T) {
	s := startScript(t, buildMajorityPlan(3), nil)
	for _, step := range []struct {
		skew     time.Duration
		expected knowledge.SiteSet
	}{{0, 0}, {-clockError, 0}, {clockError, knowledge.NewSiteSet(1)}, {0, 0}} {
		s.nodes[1].ClockSkew = step.skew
		s.runFor(2 * time.Second)
		if ahead := s.selectSites(func(n *Node) bool { return n.replica.IsClockAhead() }); ahead != step.expected {
			t.Errorf("with a skew of %v at site 1, sites %b report a clock that is ahead; expected %b", step.skew, ahead, step.expected)
		}
	}
}

func TestReplicaThatIsFarBehindIsNotMadeAVoter(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const inboundDelay = 3 * time.Second
	c := startRing(t, synthesis.AdvanceClose)
	others := c.GetSites().Without(faultySite)
	addInboundDelay := func(delay time.Duration) {
		for site := range others.All() {
			c.GetLink(site, faultySite).Delay += delay
		}
	}
	c.GetNode(faultySite).Crash(false)
	addInboundDelay(inboundDelay) // No peer has a backlog, since its data waits in the network.
	c.GetNode(1).Crash(false)     // With only four other voters the replica cannot become a learner.
	c.GetNode(2).Crash(false)
	submitWrites(t, c, knowledge.NewSiteSet(0), inboundDelay)
	c.GetNode(faultySite).Start()
	for range 24 {
		submitWrites(t, c, knowledge.NewSiteSet(0), 250*time.Millisecond)
		if c.GetNode(0).GetStatus().Configuration.Scheme.Live.Has(faultySite) {
			t.Fatalf("site %d is a voter at %v, while it is %v behind", faultySite, c.GetTime(), inboundDelay)
		}
	}
	addInboundDelay(-inboundDelay)
	testutil.RequireNoError(t, c.RunUntil("the site serves", 10*time.Second, func() bool { return c.GetServingSites().Has(faultySite) }))
}
