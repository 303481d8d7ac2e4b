package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// history.checkRead fails each of these tests at a stale read.

const (
	scriptClockError = 20 * time.Millisecond
	// defaultLease outlasts a failover, and longLease a planned switch too.
	defaultLease, longLease = 450 * time.Millisecond, 1500 * time.Millisecond
)

// startLeasedScript gives site 0 a wall clock that is behind, and the others one that is ahead.
func startLeasedScript(t *testing.T, plan replica.Plan, visibilityDelay time.Duration) script {
	t.Helper()
	plan.Scheme.Leases = scheme.Leases{MaxClockError: scriptClockError, VisibilityDelay: visibilityDelay, Duration: cmp.Or(plan.Scheme.Leases.Duration, defaultLease)}
	roundTrips := buildRoundTrips(len(plan.Scheme.Roles), func(int, int) time.Duration { return 2 * linkDelay })
	s := script{NewCluster(Options{RoundTrips: roundTrips, Limits: replica.NewLimits(10 * time.Millisecond), KeyCount: 4, MaxClockError: scriptClockError}), t}
	for _, n := range s.nodes {
		n.wallClock.offset = scriptClockError
	}
	s.nodes[0].wallClock.offset = -scriptClockError
	testutil.RequireNoError(t, s.Bootstrap(plan))
	s.runFor(time.Second)
	s.onFirstExecution = func() { s.readAtEverySite(0) }
	return s
}

// buildDelegatePlan makes site 0 the only origin, so that it needs no close of another site.
func buildDelegatePlan(siteCount int) replica.Plan {
	plan := buildMajorityPlan(siteCount)
	for site := range plan.Scheme.Roles {
		plan.Scheme.Roles[site] = plan.Scheme.Roles[0]
	}
	return plan
}

func (s script) requireReadKind(site knowledge.Site, expected string) {
	s.t.Helper()
	before := s.GetCounts()[expected]
	if s.requireExecuted(s.submitRead(site)); s.GetCounts()[expected] == before {
		s.t.Fatalf("a read at site %d does not count among %s", site, expected)
	}
}

func TestLocalReadSeeds(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, firstSeed := range []uint64{0, FirstDiskCopySeed, FirstSlotMigrationSeed} {
		checkSeedRange(t, firstSeed+firstLocalReadSeed, "LocalReads")
	}
}

func TestLocalReadSeesWriteThatHasJustExecuted(t *testing.T) {
	for _, preset := range synthesis.Names {
		s := startLeasedScript(t, buildFullPreset(preset, 3), 300*time.Millisecond)
		s.requireExecuted(s.submitWrite(1))
		s.runFor(time.Second)
		s.requireReadKind(0, "LocalReads")
	}
}

func TestLocalReadWithLateClosesTakesBarrier(t *testing.T) {
	s := startLeasedScript(t, buildMajorityPlan(3), 0)
	s.GetLink(1, 0).Delay, s.GetLink(2, 0).Delay = 150*time.Millisecond, 150*time.Millisecond
	s.runFor(time.Second)
	s.requireExecuted(s.submitWrite(1))
	s.runFor(time.Second)

	s = startLeasedScript(t, buildMajorityPlan(3), 0)
	s.nodes[2].Pause()
	if read := s.requireOutcome(s.submitRead(0), replica.OutcomeExecuted); read.Latency > 2*linkDelay+40*time.Millisecond {
		t.Errorf("a read takes %v while another site is paused; expected about one round trip", read.Latency)
	}
}

func TestCutOffDelegateStopsReadingLocallyBeforeOthersWrite(t *testing.T) {
	for _, shouldRestart := range []bool{false, true} {
		s := startLeasedScript(t, buildDelegatePlan(3), 100*time.Millisecond)
		s.isolateSite(0)
		s.runUntil("the others change the epoch", func() bool { return s.nodes[1].GetStatus().Configuration.Epoch > 1 })
		s.requireReadKind(0, "LocalReads")
		if shouldRestart {
			s.runFor(100 * time.Millisecond)
			s.applyToNodes(knowledge.NewSiteSet(1, 2), func(n *Node) { n.Crash(true); n.Start() })
		}
		s.requireExecuted(s.submitWrite(1))
		s.runFor(time.Second)
	}
}

// Site 1 accepts the successor and does not learn that it was chosen, while site 2 completes its wait. Site 0 must then have no lease.
func TestAcceptorOfSuccessorGrantsNoLease(t *testing.T) {
	s := startLeasedScript(t, buildDelegatePlan(3), 100*time.Millisecond)
	s.isolateSite(0)
	s.nodes[1].RequestSwitch(buildMajorityPlan(3))
	s.runUntil("site 1 starts a ballot", func() bool { return s.nodes[1].GetStatus().Counters.Ballots > 0 })
	s.runFor(3 * linkDelay) // The promise has left, and the acceptance has not.
	s.GetLink(2, 1).IsCut = true
	s.runUntil("site 2 learns the successor", func() bool { return s.nodes[2].GetStatus().Configuration.Epoch > 1 })
	s.GetLink(1, 0).IsCut = false
	if s.runFor(defaultLease * 5 / 4); s.nodes[1].GetStatus().Configuration.Epoch != 1 {
		t.Fatal("site 1 has learned the successor")
	}
	s.requireOutcome(s.submitRead(0), replica.OutcomeNoQuorum)
}

func TestFenceSettlesOnlyAfterLeasesHaveEnded(t *testing.T) {
	plan := buildDelegatePlan(3)
	plan.Ownership, plan.Scheme.Leases.Duration = buildOwnership(4), longLease
	s := startLeasedScript(t, plan, 100*time.Millisecond)
	s.isolateSite(0)
	s.runUntil("the others change the epoch", func() bool { return s.nodes[1].GetStatus().Configuration.Epoch > 1 })
	s.nodes[1].RequestFence(0)
	s.runUntilDeparture(1, 0)
	s.requireOutcome(s.nodes[0].Submit(Command{Keys: []Key{0}, IsRead: true, Claims: buildClaims(0)}), replica.OutcomeNoQuorum)
}

func TestRestartedReplicaRevealsNoWriteEarly(t *testing.T) {
	for _, clockDelay := range []time.Duration{time.Millisecond, 300 * time.Millisecond} {
		plan := buildDelegatePlan(5)
		plan.Scheme.Leases.Duration = longLease
		s := startLeasedScript(t, plan, 2*time.Second)
		write := s.submitWrite(2)
		s.runFor(200 * time.Millisecond)
		s.isolateSite(0)
		s.nodes[1].Crash(true)
		s.nodes[1].ClockDelay = clockDelay
		if s.nodes[1].Start(); !write.HasTakenEffect() {
			t.Fatal("the restarted replica has not executed its log")
		}
		s.requireWriteCount(1, 1)
		s.requireOutcome(s.submitRead(0), replica.OutcomeNoQuorum)
	}
}

func TestLocalReadOfSeveralKeysIsSnapshotWhileTheyAreWritten(t *testing.T) {
	s := startLeasedScript(t, buildMajorityPlan(5), 130*time.Millisecond)
	for from := range s.GetSites().All() {
		for to := range s.GetSites().All() {
			s.GetLink(from, to).Delay = s.drawDuration(6 * linkDelay)
		}
	}
	s.runFor(2 * time.Second)
	for range 300 {
		if s.drawBool(0.25) {
			drawElement(s.random, s.nodes...).Submit(Command{Keys: []Key{Key(s.random.IntN(2))}})
		}
		s.readAtEverySite(0, 1)
		s.runFor(9 * time.Millisecond)
	}
	testutil.RequireNoError(t, s.recheckSnapshots())
	if counts := s.GetCounts(); counts["LocalReads"] < counts["ProposedReads"]/2 {
		t.Errorf("%d reads are local and %d proposed; expected over a third to be local", counts["LocalReads"], counts["ProposedReads"])
	}
}

// The read waits for the first write. Meanwhile the third executes at the reader, and the second does not.
func TestLocalReadOfSeveralKeysRestartsAfterChange(t *testing.T) {
	s := startLeasedScript(t, buildMajorityPlan(5), 60*time.Millisecond)
	for to := range knowledge.NewSiteSet(2, 3, 4).All() {
		s.GetLink(0, to).Delay, s.GetLink(1, to).Delay = 170*time.Millisecond, 170*time.Millisecond
	}
	s.runFor(500 * time.Millisecond)
	s.submitWrite(1)
	s.runFor(40 * time.Millisecond)
	s.submitWrite(1)
	s.runFor(20 * time.Millisecond)
	s.nodes[2].Submit(Command{Keys: []Key{1}})
	for range 10 {
		s.runFor(10 * time.Millisecond)
		s.readAtEverySite(0, 1)
	}
	s.requireConvergence("LocalReads")
	testutil.RequireNoError(t, s.recheckSnapshots())
}

func TestLeasesEndWhenMostClocksAreDoubtedOrOneIsUnbounded(t *testing.T) {
	for _, change := range []func(*Node){
		func(n *Node) { n.wallClock.isDoubted = true },
		func(n *Node) { n.Crash(true); n.wallClock.lacksSetting = true; n.Start() },
	} {
		s := startLeasedScript(t, buildMajorityPlan(3), 100*time.Millisecond)
		s.nodes[1].wallClock.isDoubted = true
		s.runFor(time.Second)
		s.requireReadKind(0, "LocalReads")
		s.requireReadKind(1, "BarrierReads")
		change(s.nodes[2])
		s.runFor(3 * longLease)
		s.requireReadKind(0, "BarrierReads")
		s.requireExecuted(s.submitWrite(2))
	}
}

func TestGrantFromTheFutureShowsFrozenClock(t *testing.T) {
	s := startLeasedScript(t, buildMajorityPlan(3), 100*time.Millisecond)
	s.nodes[0].wallClock.offset = -200 * time.Millisecond
	s.requireExecuted(s.submitWrite(1))
	s.runFor(time.Second)
	s.requireReadKind(0, "BarrierReads")
}

// The longer visibility delay is well beyond the margin that every write keeps to its deadline.
func TestTimedOutWriteDoesNotFollowLaterLocalRead(t *testing.T) {
	checkLocalReadAfterTimeout(t, 300*time.Millisecond)
	checkLocalReadAfterTimeout(t, 600*time.Millisecond)
}

func checkLocalReadAfterTimeout(t *testing.T, visibilityDelay time.Duration) {
	for name, test := range map[string]struct {
		plan    replica.Plan
		timeout time.Duration
	}{
		"issued":    {buildMajorityPlan(3), visibilityDelay - 3*linkDelay},
		"forwarded": {buildDelegatePlan(3), visibilityDelay + 3*linkDelay},
	} {
		s := startLeasedScript(t, test.plan, visibilityDelay)
		s.GetLink(1, 0).Delay = 7 * linkDelay
		s.runFor(time.Second)
		write := s.nodes[1].Submit(Command{Keys: []Key{0}, Timeout: test.timeout})
		s.runUntil("the write has timed out", func() bool { return write.IsAnswered })
		read := s.requireOutcome(s.submitRead(0), replica.OutcomeExecuted)
		if s.requireConvergence("LocalReads"); write.HasTakenEffect() && read.Lengths[0] == 0 {
			t.Errorf("the %s write has taken effect after a read that followed its outcome %d", name, write.Result.Outcome)
		}
	}
}
