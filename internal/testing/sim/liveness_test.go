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

// See journal/reviews/liveness-findings.md for the failures that these tests reproduce.

const (
	// Each site offers twice saturatedBandwidth, unless its link delay has reached maxAdmittedLinkDelay.
	saturatedBandwidth, saturatingWriteGap = 250_000, 20 * time.Millisecond
	maxAdmittedLinkDelay                   = 100 * time.Millisecond

	faultySite = knowledge.Site(3)
	clockError = 5 * time.Second
)

// startSaturatedRing returns a ring7 cluster whose links have been saturated for 2 s.
func startSaturatedRing(t *testing.T, preset string) *Cluster {
	t.Helper()
	c := startRing(t, preset)
	c.SetBandwidth(c.GetSites(), c.GetSites(), saturatedBandwidth)
	saturateLinks(t, c, 2*time.Second)
	return c
}

// saturateLinks submits large writes for duration, and returns them by site.
func saturateLinks(t *testing.T, c *Cluster, duration time.Duration) [][]*Operation {
	t.Helper()
	writes := make([][]*Operation, ringSiteCount)
	for range duration / saturatingWriteGap {
		for _, n := range c.nodes {
			if n.replica.GetLinkDelay() < maxAdmittedLinkDelay {
				key := Key(len(c.history.operations) % ringKeyCount)
				writes[n.site] = append(writes[n.site], n.Submit(Command{Keys: []Key{key}, PaddingBytes: largeWriteBytes}))
			}
		}
		testutil.RequireNoError(t, c.RunFor(saturatingWriteGap))
	}
	return writes
}

// checkMostWritesCommit checks that each of sites acknowledges more than half of its writes of the next 10 s.
func checkMostWritesCommit(t *testing.T, c *Cluster, sites knowledge.SiteSet) {
	t.Helper()
	writes := saturateLinks(t, c, 10*time.Second)
	testutil.RequireNoError(t, c.RunFor(c.options.Limits.GetMaxRequestTimeout()))
	for site := range sites.All() {
		submittedCount := len(writes[site])
		acknowledgedCount := len(slices.DeleteFunc(writes[site], func(write *Operation) bool { return !write.IsAcknowledged() }))
		if 2*acknowledgedCount <= submittedCount {
			t.Errorf("site %d acknowledges %d of %d writes; expected more than half", site, acknowledgedCount, submittedCount)
		}
	}
}

func TestTimeoutSealsEpochOnSaturatedLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	// Every write waits for the closes of the origin whose clock is behind, and only a seal decides it sooner.
	t.Parallel()
	c := startSaturatedRing(t, synthesis.AdvanceClose)
	c.GetNode(faultySite).ClockSkew = -clockError
	checkMostWritesCommit(t, c, c.GetSites().Without(faultySite))
}

func TestAcceptorWithClockAheadBlocksNoOtherSite(t *testing.T) {
	testutil.SkipIfShort(t)
	// Under these schemes some sites have no alternative without faultySite.
	for _, preset := range []string{synthesis.FixedQuorum, synthesis.Leaderless, synthesis.Witness} {
		t.Run(preset, func(t *testing.T) {
			t.Parallel()
			c := startSaturatedRing(t, preset)
			c.GetNode(faultySite).ClockSkew = clockError
			saturateLinks(t, c, clockError) // The closes of the first second are ahead, until a seal.
			checkMostWritesCommit(t, c, c.GetSites().Without(faultySite))
		})
	}
}

func TestBareMajorityCommitsWithOneClockAhead(t *testing.T) {
	s := startScript(t, buildMajorityPlan(3), nil)
	s.nodes[1].ClockSkew = time.Hour
	s.runFor(2 * time.Second)
	s.nodes[2].Crash(false)
	s.runFor(2 * time.Second)
	s.requireExecuted(s.runLoad(0b001, 5*time.Second)...)
}

func TestSiteCutOffFromDelegateKeepsServing(t *testing.T) {
	testutil.SkipIfShort(t)
	plan := BuildPreset(synthesis.Leader, ringSiteCount, knowledge.NewFullSiteSet(ringSiteCount))
	first, leader := knowledge.NewSiteSet(0), knowledge.NewSiteSet(plan.Scheme.Roles[0].Origin)
	for name, test := range map[string]struct{ senders, receivers knowledge.SiteSet }{
		"to the delegate":   {first, leader},
		"from the delegate": {leader, first},
		"both directions":   {first | leader, first | leader},
	} {
		c := startRing(t, synthesis.Leader)
		c.SetCut(test.senders, test.receivers, true)
		getLatencies(t, c, slices.Concat(submitWrites(t, c, c.GetSites(), 2*time.Second)...))
		if coordinators, serving := getCoordinators(c), c.GetServingSites(); coordinators.Count() != 1 || serving != c.GetSites() {
			t.Errorf("%s: sites %b coordinate and %b serve; expected one and all", name, coordinators, serving)
		}
		// The planner asks for the pinned scheme again, and gets it only once the link works.
		for _, isCut := range []bool{true, false} {
			c.SetCut(test.senders, test.receivers, isCut)
			submitWrites(t, c, c.GetSites(), time.Second)
			before := c.GetNode(1).GetStatus().Configuration
			c.GetNode(1).RequestSwitch(plan)
			submitWrites(t, c, c.GetSites(), time.Second)
			if after := c.GetNode(1).GetStatus().Configuration; after.IsFallback != isCut || isCut && after != before {
				t.Errorf("%s, isCut %t: epoch %d follows %d, with IsFallback %t", name, isCut, after.Epoch, before.Epoch, after.IsFallback)
			}
		}
	}
}

func TestVoteLogDrainsThroughFullWindow(t *testing.T) {
	// Reads make site 0 add an entry to its vote log every 5 ms, and a round trip has more of them than the window holds.
	// If a full window made messages rarer, the backlog would grow, and the restarted site would never become ready.
	limits := replica.NewLimits(5 * time.Millisecond)
	limits.WindowBytes = 2 << 10
	roundTrips := buildRoundTrips(3, func(int, int) time.Duration { return 240 * time.Millisecond })
	s := script{NewCluster(Options{RoundTrips: roundTrips, Limits: limits, KeyCount: 1}), t}
	testutil.RequireNoError(t, s.Bootstrap(buildMajorityPlan(3)))
	s.nodes[2].Crash(false)
	s.Schedule(2*time.Second, s.nodes[2].Start)
	for range 15 * time.Second / limits.StatusInterval {
		s.submitRead(0)
		s.runFor(limits.StatusInterval)
	}
	if serving := s.GetServingSites(); serving != s.GetSites() {
		t.Errorf("sites %b serve; expected all", serving)
	}
}

func TestDroppedSiteRejoinsOnSaturatedLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startSaturatedRing(t, synthesis.AdvanceClose)
	c.GetNode(faultySite).Pause()
	saturateLinks(t, c, 400*time.Millisecond)
	c.GetNode(faultySite).Resume()
	saturateLinks(t, c, 8*time.Second)
	if serving := c.GetServingSites(); serving != c.GetSites() {
		t.Errorf("sites %b serve; expected all", serving)
	}
}

func TestReplicaWithStarvedRelayBecomesLearner(t *testing.T) {
	testutil.SkipIfShort(t)
	// The peers' own proposals fill every link, so the relays around the cut get almost none of the send budget.
	t.Parallel()
	c, ends := startSaturatedRing(t, synthesis.Leaderless), knowledge.NewSiteSet(faultySite, 5)
	c.SetCut(ends, ends, true)
	saturateLinks(t, c, 5*time.Second)
	if learners := c.selectSites(func(n *Node) bool { return n.replica.IsLearner() }); learners == 0 || !ends.HasAll(learners) {
		t.Errorf("sites %b stand by; expected one or both of %b", learners, ends)
	}
}

func TestReplicaWithClockAheadBecomesLearnerAndReturns(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startRing(t, synthesis.AdvanceClose)
	others := c.GetSites().Without(faultySite)
	c.GetNode(faultySite).ClockSkew = clockError
	getLatencies(t, c, slices.Concat(submitWrites(t, c, others, 5*time.Second)...))
	if serving := c.GetServingSites(); serving != others {
		t.Errorf("sites %b serve; expected %b", serving, others)
	}
	c.GetNode(faultySite).ClockSkew = 0
	submitWrites(t, c, others, 5*time.Second)
	getLatencies(t, c, slices.Concat(submitWrites(t, c, c.GetSites(), time.Second)...))
}
