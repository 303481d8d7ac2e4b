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

// flushTolerance covers the flushes and syncs on the path of one operation.
const flushTolerance = 10 * time.Millisecond

func getQuiescentSites(c *Cluster) knowledge.SiteSet {
	// Sampled over one quiescent interval, since the deadline is near just before a flush.
	var quiescent knowledge.SiteSet
	for end := c.now + c.options.Limits.QuiescentInterval; c.now < end && c.RunFor(c.options.Limits.IdleInterval) == nil; {
		quiescent |= c.selectSites(func(n *Node) bool { return n.IsRunning() && n.deadline > c.now+c.options.Limits.IdleInterval })
	}
	return quiescent
}

// waitForQuiescence returns at a random phase of the quiescent interval.
func waitForQuiescence(t *testing.T, c *Cluster) {
	t.Helper()
	limits := c.options.Limits
	testutil.RequireNoError(t, c.RunFor(limits.QuiescenceDelay+time.Second+c.drawDuration(limits.QuiescentInterval)))
	if quiescent := getQuiescentSites(c); quiescent != c.GetSites() {
		t.Fatalf("sites %07b are dormant; expected all", quiescent)
	}
}

// startQuiescentRing shortens only the delay, which saves simulated time.
func startQuiescentRing(t *testing.T, preset string, seed uint64) *Cluster {
	t.Helper()
	limits := replica.NewLimits(2 * time.Millisecond)
	limits.QuiescenceDelay = 3 * time.Second
	c := NewCluster(Options{Seed: seed, RoundTrips: GetRing7().RoundTrips, Limits: limits, KeyCount: ringKeyCount})
	testutil.RequireNoError(t, c.Bootstrap(BuildPreset(preset, ringSiteCount, c.GetSites())))
	waitForQuiescence(t, c)
	return c
}

func TestQuiescentPartitionStaysCurrentWithoutRecovery(t *testing.T) {
	for _, preset := range synthesis.Names {
		c := startQuiescentRing(t, preset, 0)
		for end := c.now + 10*time.Second; c.now < end; testutil.RequireNoError(t, c.RunFor(10*time.Millisecond)) {
			for _, n := range c.nodes {
				staleness := n.replica.GetStaleness(replica.Clock{Monotonic: c.now - n.startedAt})
				if !n.GetStatus().IsServing || staleness > c.options.Limits.QuiescentInterval+flushTolerance {
					t.Fatalf("%s: site %d has the staleness %v and the status %+v", preset, n.site, staleness, n.GetStatus())
				}
			}
		}
		// A comparison of digests waits for such a position.
		position := c.nodes[0].GetStatus().Stable
		position.Timestamp = position.Timestamp.Add(time.Second)
		testutil.RequireNoError(t, c.RunUntil("every store passes the position", 2*c.options.Limits.StoreFlushInterval, func() bool {
			return !slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.GetStatus().Durable.IsBefore(position) })
		}))
		if quiescent, ballotCount := getQuiescentSites(c), c.GetCounts()["Ballots"]; quiescent != c.GetSites() || ballotCount != 0 {
			t.Errorf("%s: sites %07b are dormant after %d ballots; expected all, and none", preset, quiescent, ballotCount)
		}
	}
}

func TestFirstOperationWakesEverySite(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, isRead := range []bool{false, true} {
		c := startQuiescentRing(t, synthesis.Auto, 0)
		for site := range c.GetSites().All() {
			limit := slices.Max(GetRing7().RoundTrips[site])
			if isRead {
				limit = GetRing7().GetFloor(site)
			}
			first := c.GetNode(site).Submit(Command{Keys: []Key{0}, IsRead: isRead})
			getLatencies(t, c, []*Operation{first})
			t.Logf("read %v at site %d: %v; the floor is %v", isRead, site, first.Latency, GetRing7().GetFloor(site))
			if quiescent := getQuiescentSites(c); first.Latency > limit+flushTolerance || quiescent != 0 {
				t.Errorf("site %d has the latency %v, and sites %07b stay dormant; expected at most %v, and none", site, first.Latency, quiescent, limit)
			}
			waitForQuiescence(t, c)
		}
		if counts := c.GetCounts(); counts["Exclusions"] != 0 || counts["Ballots"] != 0 {
			t.Errorf("%d exclusions and %d ballots; expected none", counts["Exclusions"], counts["Ballots"])
		}
	}
}

func TestSurvivorsCommitAfterCrashOfQuiescentSite(t *testing.T) {
	testutil.SkipIfShort(t)
	const limit = 600 * time.Millisecond
	for crashed := range knowledge.NewFullSiteSet(ringSiteCount).All() {
		for _, writeDelay := range []time.Duration{0, 300 * time.Millisecond} {
			c := startQuiescentRing(t, synthesis.Auto, uint64(crashed))
			c.GetNode(crashed).Crash(false)
			testutil.RequireNoError(t, c.RunFor(writeDelay))
			_, highest := getLatencies(t, c, slices.Concat(submitWrites(t, c, c.GetSites().Without(crashed), 500*time.Millisecond)...))
			t.Logf("site %d crashed %v before the first write: the highest latency is %v", crashed, writeDelay, highest)
			if highest > limit {
				t.Errorf("expected at most %v", limit)
			}
		}
	}
}

func TestUnusedPartitionReplacesEpochsAndReturnsToQuiescence(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, preset := range []string{synthesis.Leader, synthesis.Witness, synthesis.AdvanceClose} {
		c := startQuiescentRing(t, preset, 0)
		const crashed = 2
		c.GetNode(crashed).Crash(false)
		testutil.RequireNoError(t, c.RunUntil("the crashed site is not live", 1500*time.Millisecond, func() bool {
			return !c.GetNode(0).GetStatus().Configuration.Scheme.Live.Has(crashed)
		}))
		testutil.RequireNoError(t, c.RunFor(5*time.Second))
		c.GetNode(crashed).Start()
		testutil.RequireNoError(t, c.RunUntil("all sites serve", 3*time.Second, func() bool { return c.GetServingSites() == c.GetSites() }))
		waitForQuiescence(t, c)
		testutil.RequireNoError(t, c.CheckConvergence(c.GetSites(), 0))
	}
}

// TestRandomFaultsStartingInQuiescence runs the phases of RunSeed, with faults that precede the load.
func TestRandomFaultsStartingInQuiescence(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range uint64(40) {
		options := Options{Seed: seed, RoundTrips: GetRingRoundTrips(3 + 2*int(seed%2)), Limits: replica.NewLimits(20 * time.Millisecond), KeyCount: 4}
		options.Limits.QuiescenceDelay, options.Limits.StoreFlushInterval = 3*time.Second, 400*time.Millisecond
		s := &scenario{Cluster: NewCluster(options)}
		testutil.RequireNoError(t, s.Bootstrap(drawPlan(s.random, len(s.nodes), s.GetSites())))
		waitForQuiescence(t, s.Cluster)
		s.startFaults()
		s.repeatAction(time.Second, s.submitCommands)
		testutil.RequireNoError(t, s.RunFor(5*time.Second))
		s.isHealed = true
		s.Heal(s.GetSites())
		s.trustDisksIfNeeded(s.GetSites())
		if err := s.CheckConvergence(s.GetSites(), 700*time.Millisecond); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
