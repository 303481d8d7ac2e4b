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

func TestDefaultLimitsFitAnyRoundTrip(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const siteCount = 5
	// Sites 0 to 2 are near each other, and every other round trip is far.
	for _, test := range []struct{ near, far time.Duration }{{1, 1}, {1, 600}, {300, 300}, {600, 600}} {
		near, far := test.near*time.Millisecond, test.far*time.Millisecond
		t.Run(near.String()+" and "+far.String(), func(t *testing.T) {
			t.Parallel()
			roundTrips := buildRoundTrips(siteCount, func(from, _ int) time.Duration { return map[bool]time.Duration{true: near, false: far}[from < 3] })
			c := NewCluster(Options{RoundTrips: roundTrips, Limits: replica.NewLimits(2 * time.Millisecond), KeyCount: ringKeyCount})
			built, err := synthesis.Build(synthesis.Auto, synthesis.Input{RoundTrips: roundTrips, Live: c.GetSites()})
			testutil.RequireNoError(t, err)
			plan := replica.Plan{Policy: synthesis.Auto, Scheme: built}
			testutil.RequireNoError(t, c.Bootstrap(plan))
			survivors := c.GetSites().Without(siteCount - 1)
			for _, phase := range []struct {
				name        string
				start       func()
				ballotCount uint64
			}{
				{"the founding", func() {}, 0},
				{"a planned switch", func() { c.GetNode(0).RequestSwitch(plan) }, 1},
				{"a crash", func() { c.GetNode(siteCount - 1).Crash(false) }, 2},
			} {
				phase.start()
				_, highest := getLatencies(t, c, slices.Concat(submitWrites(t, c, survivors, time.Second+6*far)...))
				t.Logf("after %s the slowest write takes %v", phase.name, highest)
				limit := 2*far + 100*time.Millisecond
				if counts := c.GetCounts(); highest > limit || counts["Ballots"] != phase.ballotCount || counts["Censuses"] != 0 {
					t.Errorf("after %s: %v, %d ballots and %d censuses; expected at most %v, %d and none",
						phase.name, highest, counts["Ballots"], counts["Censuses"], limit, phase.ballotCount)
				}
			}
		})
	}
}

// The last messages of the crashed site reach only one peer, and its proposals conflict with the survivors'.
func TestCrashWithWritesInFlightNeedsNoSeal(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const hotKeyCount, meanGap = 8, 4 * time.Millisecond
	for site := range knowledge.Site(ringSiteCount) {
		for _, lossDuration := range []time.Duration{0, 20 * time.Millisecond} {
			c := startRing(t, synthesis.Auto)
			for _, n := range c.nodes {
				n.SyncJitter = 5 * time.Millisecond
			}
			before, _ := submitReadsAndWrites(t, c, hotKeyCount, meanGap, 300*time.Millisecond)
			c.SetCut(knowledge.NewSiteSet(site), c.GetSites().Without((site+1)%ringSiteCount), true)
			during, _ := submitReadsAndWrites(t, c, hotKeyCount, meanGap/4, lossDuration)
			c.GetNode(site).Crash(false)
			after, _ := submitReadsAndWrites(t, c, hotKeyCount, meanGap, time.Second)
			_, highest := getLatencies(t, c, excludeSite(slices.Concat(before, during, after), site))
			t.Logf("site %d, loss for %v: the slowest write takes %v", site, lossDuration, highest)
			if censusCount := c.GetCounts()["Censuses"]; highest > 400*time.Millisecond || censusCount != 0 {
				t.Errorf("site %d, loss for %v: %v and %d censuses; expected at most 400ms and none", site, lossDuration, highest, censusCount)
			}
		}
	}
}

func TestOneSlowMessageDoesNotKeepItsSiteLive(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startRing(t, synthesis.AdvanceClose)
	c.SetBandwidth(knowledge.NewSiteSet(0), c.GetSites(), limitedBandwidth/10)
	c.GetNode(0).Submit(Command{Keys: []Key{0}, PaddingKeyCount: limitedBandwidth / 8}) // Key hashes are not sent in chunks.
	testutil.RequireNoError(t, c.RunFor(1500*time.Millisecond))
	if live := c.GetNode(1).GetStatus().Configuration.Scheme.Live; live != c.GetSites().Without(0) {
		t.Errorf("sites %b are live 1.5 s into a message of 10 s; expected all but its sender", live)
	}
}

func TestOneLargeWriteOnSlowLinksStopsNoOtherSite(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const valueBytes, bandwidth = 900_000, 125_000
	for name, senders := range map[string]knowledge.SiteSet{"its links": knowledge.NewSiteSet(0), "every link": knowledge.NewFullSiteSet(ringSiteCount)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRing(t, synthesis.AdvanceClose)
			c.SetBandwidth(senders, c.GetSites(), bandwidth)
			c.GetNode(0).Submit(Command{Keys: []Key{0}, PaddingBytes: valueBytes})
			writes, reads := submitReadsAndWrites(t, c, ringKeyCount, 50*time.Millisecond, 12*time.Second)
			_, highest := getLatencies(t, c, excludeSite(slices.Concat(writes, reads), 0))
			t.Logf("the slowest operation at another site takes %v", highest)
			if serving := c.GetServingSites(); highest > 800*time.Millisecond || serving != c.GetSites() {
				t.Errorf("%v, and sites %b serve afterwards; expected at most 800ms and all", highest, serving)
			}
		})
	}
}

func TestClosesAllowForMeasuredJitter(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startRing(t, synthesis.AdvanceClose)
	for to := range c.GetSites().All() {
		c.GetLink(0, to).Jitter = 150 * time.Millisecond
	}
	getLatencies(t, c, slices.Concat(submitWrites(t, c, c.GetSites(), 500*time.Millisecond)...))
	exclusionCount := c.GetCounts()["Exclusions"]
	getLatencies(t, c, slices.Concat(submitWrites(t, c, c.GetSites(), 2*time.Second)...))
	if added := c.GetCounts()["Exclusions"] - exclusionCount; added != 0 {
		t.Errorf("%d exclusions under a jitter of three times the close slack; expected none", added)
	}
}

func TestRelayShortensLinkThatViolatesTriangleInequality(t *testing.T) {
	t.Parallel()
	const near, far, tolerance = 40 * time.Millisecond, 400 * time.Millisecond, 12 * time.Millisecond
	input := synthesis.Input{RoundTrips: [][]time.Duration{{0, near, far}, {near, 0, near}, {far, near, 0}}, Live: 0b111}
	built, err := synthesis.Build(synthesis.Auto, input)
	testutil.RequireNoError(t, err)
	c := NewCluster(Options{RoundTrips: input.RoundTrips, Limits: replica.NewLimits(2 * time.Millisecond), KeyCount: ringKeyCount})
	testutil.RequireNoError(t, c.Bootstrap(replica.Plan{Scheme: built}))
	submitWrites(t, c, c.GetSites(), time.Second)
	mean, _ := getLatencies(t, c, slices.Concat(submitWrites(t, c, c.GetSites(), time.Second)...))
	t.Logf("mean %v", mean)
	if predicted := synthesis.Predict(&built, input).Mean; predicted != near || mean > near+tolerance {
		t.Errorf("the mean is %v, and its prediction %v; expected at most %v above %v", mean, predicted, tolerance, near)
	}
}

func TestReturningSiteDelaysNoReadUntilItsSwitchTime(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const site = 5
	c := startRing(t, synthesis.Auto)
	c.GetNode(site).Crash(false)
	testutil.RequireNoError(t, c.RunFor(2*time.Second))
	c.GetNode(site).Start()
	_, reads := submitReadsAndWrites(t, c, ringKeyCount, 10*time.Millisecond, 3*time.Second)
	if _, highest := getLatencies(t, c, excludeSite(reads, site)); highest > 250*time.Millisecond || c.GetServingSites() != c.GetSites() {
		t.Errorf("the slowest read takes %v, and sites %b serve; expected at most 250ms and all", highest, c.GetServingSites())
	}
}

func TestOwnStallIsNoSilenceOfPeers(t *testing.T) {
	t.Parallel()
	c := startRing(t, synthesis.AdvanceClose)
	n := c.GetNode(0)
	c.SetCut(c.GetSites(), knowledge.NewSiteSet(n.site), true) // As if the messages stayed in its sockets.
	c.Schedule(120*time.Millisecond, n.Pause)
	c.Schedule(time.Second, n.Resume)
	testutil.RequireNoError(t, c.RunFor(time.Second+50*time.Millisecond))
	if connected := n.GetStatus().Connected; connected != c.GetSites() {
		t.Errorf("50 ms after its pause the replica is connected to %b; expected all", connected)
	}
	testutil.RequireNoError(t, c.RunUntil("every peer is silent", 250*time.Millisecond, func() bool { return n.GetStatus().Connected.Count() == 1 }))
}

// The write is older than its epoch, and no later write of its site reports the clock error.
func TestProposalFarAheadOfTheClockDoesNotBlockReadsOfItsKey(t *testing.T) {
	s := startScript(t, buildMajorityPlan(3), nil)
	returning := s.nodes[1]
	returning.Crash(false)
	s.runFor(2 * time.Second)
	returning.Start()
	s.runUntil("site 1 is connected", func() bool { return returning.GetStatus().Connected == s.GetSites() })
	returning.ClockSkew = time.Hour
	write := s.submitWrite(1)
	s.runUntil("site 1 serves", func() bool { return returning.GetStatus().IsServing })
	s.runFor(2 * linkDelay)
	returning.ClockSkew = 0
	s.requireOutcome(write, replica.OutcomeUnknown)
	s.runUntil("the write is finished", func() bool { return returning.GetStatus().RequestCount == 0 })
	s.requireConvergence()
}

// Site 1 is a joining member in the last epoch that the survivors know, so they can form no successor but the accepted one.
func TestSurvivorsLearnTheEpochThatOnlyAWipedSiteKnew(t *testing.T) {
	s := startScript(t, buildMajorityPlan(3), nil)
	s.nodes[1].Crash(false)
	s.nodes[1].DamageDisk(Wipe)
	s.nodes[1].Start()
	isLive := func() bool { return s.nodes[2].GetStatus().Configuration.Scheme.Live.Has(1) }
	s.runUntil("site 2 knows that site 1 has left", func() bool { return !isLive() })
	s.runUntil("site 2 knows that site 1 votes again", isLive)
	for _, n := range s.nodes {
		n.Crash(false)
	}
	s.nodes[2].DamageDisk(Wipe)
	s.requireConvergence("AdoptedVotes")
}
