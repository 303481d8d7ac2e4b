package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The failover's epoch follows the planned one, which cannot commit without the failed sites.
func TestPlannedEpochOfFailedVotersIsSealedEarly(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const latencyLimit = 900 * time.Millisecond
	leaderless := startRing(t, synthesis.Leaderless).nodes[0].replica.GetStatus().Configuration.Plan
	for _, crashDelay := range []time.Duration{150, 250, 350, 450, 550} {
		s, failed := script{startRing(t, synthesis.AdvanceClose), t}, knowledge.NewSiteSet(0, 1, 2)
		coordinator := s.nodes[0].replica
		if err := coordinator.RequestSwitch(coordinator.GetStatus().Configuration.Epoch, leaderless); err != nil {
			t.Fatal(err)
		}
		operations := s.runLoad(s.GetSites()&^failed, crashDelay*time.Millisecond)
		for site := range failed.All() {
			s.nodes[site].Crash(false)
		}
		operations = append(operations, s.runLoad(s.GetSites()&^failed, 2*time.Second)...)
		s.requireExecuted(operations...)
		slowest := slices.MaxFunc(operations, func(a, b *Operation) int { return int(a.Latency - b.Latency) })
		if slowest.Latency > latencyLimit {
			t.Errorf("%v takes %v; expected at most %v", slowest, slowest.Latency, latencyLimit)
		}
	}
}

// Without a switch, the failure of the leader delays operations by up to 1.68 s.
func TestFailureDuringSwitchSealsBothEpochsTogether(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const latencyLimit = 1800 * time.Millisecond
	for _, test := range []struct {
		first, second string
		crashDelay    time.Duration
	}{
		{synthesis.Leaderless, synthesis.Leader, 1150 * time.Millisecond},
		{synthesis.Leader, synthesis.AdvanceClose, 600 * time.Millisecond},
	} {
		c := startPresetOnEquidistantSites(t, test.first, ringSiteCount, 330*time.Millisecond, 0)
		if latency := measureFailureDuringSwitch(t, c, test.second, test.crashDelay); latency > latencyLimit {
			t.Errorf("in a switch to %s, the slowest operation takes %v; expected at most %v", test.second, latency, latencyLimit)
		}
	}
}

// The leader survives, but its epoch has undecided proposals.
func TestEarlierEpochJoinsTheSealOfAPlannedOne(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const latencyLimit = 600 * time.Millisecond
	c := startPreset(t, synthesis.Leader, GetRing7().RoundTrips, 0)
	if latency := measureFailureDuringSwitch(t, c, synthesis.Leaderless, 200*time.Millisecond); latency > latencyLimit {
		t.Errorf("the slowest operation takes %v; expected at most %v", latency, latencyLimit)
	}
}

// measureFailureDuringSwitch crashes three sites crashDelay after the request for preset, and returns the others' highest latency.
func measureFailureDuringSwitch(t *testing.T, c *Cluster, preset string, crashDelay time.Duration) time.Duration {
	t.Helper()
	s, failed := script{c, t}, knowledge.NewSiteSet(0, 1, 2)
	s.runLoad(s.GetSites(), 500*time.Millisecond)
	s.nodes[0].RequestSwitch(synthesizePreset(c, preset))
	operations := s.runLoad(s.GetSites()&^failed, crashDelay)
	for site := range failed.All() {
		s.nodes[site].Crash(false)
	}
	_, highest := getLatencies(t, c, append(operations, s.runLoad(s.GetSites()&^failed, 2*time.Second)...))
	return highest
}

func TestCrashDuringAPlannedSwitchDelaysWritesNoLonger(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const crashedSite, latencyLimit = 3, 350 * time.Millisecond
	for _, crashDelay := range []time.Duration{100, 450, 530, 560, 590, 620} { // The switch is at about 600 ms.
		c := startRing(t, synthesis.AdvanceClose)
		others := c.GetSites().Without(crashedSite)
		c.GetNode(0).RequestSwitch(c.GetNode(0).GetStatus().Configuration.Plan)
		writes := submitWrites(t, c, others, crashDelay*time.Millisecond)
		c.GetNode(crashedSite).Crash(false)
		_, highest := getLatencies(t, c, slices.Concat(append(writes, submitWrites(t, c, others, 1500*time.Millisecond)...)...))
		if t.Logf("after a crash at %d ms, the slowest write takes %v", crashDelay, highest); highest > latencyLimit {
			t.Errorf("expected at most %v", latencyLimit)
		}
	}
}

// The crashed site is the coordinator, so the next epoch takes longest.
func TestWritesAfterTheSilenceTimeoutDoNotWaitForACrashedSite(t *testing.T) {
	t.Parallel()
	c := startRing(t, synthesis.AdvanceClose)
	others := c.GetSites().Without(0)
	submitWrites(t, c, others, 500*time.Millisecond)
	c.GetNode(0).Crash(false)
	submitWrites(t, c, others, 400*time.Millisecond)
	early := slices.Concat(submitWrites(t, c, others, 100*time.Millisecond)...)
	submitWrites(t, c, others, 2*time.Second)
	earlyMean, _ := getLatencies(t, c, early)
	mean, _ := getLatencies(t, c, slices.Concat(submitWrites(t, c, others, 200*time.Millisecond)...))
	if t.Logf("writes take %v directly after the silence timeout, and %v in the next epoch", earlyMean, mean); earlyMean > mean*5/4 {
		t.Error("expected at most a quarter more")
	}
}
