package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRecurringStallsDoNotExtendSilenceTimeout(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const site, silence = 2, 600 * time.Millisecond
	c := startRing(t, synthesis.AdvanceClose)
	pauseSiteTwice(t, c, site, 1100*time.Millisecond)
	c.GetNode(site).Crash(false)
	testutil.RequireNoError(t, c.RunFor(silence))
	if c.GetNode(0).GetStatus().Connected.Has(site) {
		t.Errorf("site %d counts as connected %v after its crash", site, silence)
	}
}

func TestLongRoundTripDoesNotExtendSilenceTimeout(t *testing.T) {
	t.Parallel()
	const siteCount, site, roundTrip = 3, 2, 600 * time.Millisecond
	limits := replica.NewLimits(2 * time.Millisecond)
	c := NewCluster(Options{RoundTrips: buildRoundTrips(siteCount, func(int, int) time.Duration { return roundTrip }), Limits: limits, KeyCount: 1})
	testutil.RequireNoError(t, c.Bootstrap(buildScheme(siteCount, roundTrip/2)))
	testutil.RequireNoError(t, c.RunFor(2*time.Second))
	c.GetNode(site).Crash(false)
	timeout := roundTrip/2 + limits.SilenceTimeout + limits.IdleInterval
	testutil.RequireNoError(t, c.RunFor(timeout))
	if c.GetNode(0).GetStatus().Connected.Has(site) {
		t.Errorf("site %d counts as connected %v after its crash", site, timeout)
	}
}

func TestStallingReplicaRedirectsUnderAuto(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const duration = 4 * time.Second
	for _, policy := range []string{synthesis.AdvanceClose, synthesis.Auto} {
		c, s := startRing(t, policy), stutter{4, 120 * time.Millisecond, 300 * time.Millisecond}
		s.schedulePauses(c)
		submitWrites(t, c, knowledge.NewSiteSet(0), duration)
		if c.GetServingSites().Has(s.site) {
			t.Errorf("%v, and still serves after %v under %s", s, duration, policy)
		}
	}
}

// These pauses reach the silence timeout, or the threshold for a redirection. maxLatency is that of a crash.
func TestSiteWithLongPausesLeavesAndCostsNoMoreThanCrash(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const millisecond, maxLatency = time.Millisecond, 400 * time.Millisecond
	for s, limits := range map[stutter]struct{ mean, p99 float64 }{
		{0, 500 * millisecond, 2 * time.Second}:   {1.14, 2.25},
		{2, 100 * millisecond, 300 * millisecond}: {1.09, 1.41},
		{5, 200 * millisecond, time.Second}:       {1.09, 1.92},
		{6, time.Second, 4 * time.Second}:         {1.17, 2.41},
	} {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			c := startRing(t, synthesis.Auto)
			schedulePlanner(c, 0.05)
			s.schedulePauses(c)
			var operations []*Operation
			hasLeft := false
			for end := c.GetTime() + 14*time.Second; c.GetTime() < end; {
				writes, reads := submitReadsAndWrites(t, c, ringKeyCount, 20*millisecond, 100*millisecond)
				operations = append(operations, excludeSite(append(writes, reads...), s.site)...)
				live := c.GetNode(1).GetStatus().Configuration.Scheme.Live
				if hasLeft = hasLeft || !live.Has(s.site) || c.GetNode(s.site).replica.IsRedirecting(); live.With(s.site) != c.GetSites() {
					t.Fatalf("sites %b are live; expected every other site", live)
				}
			}
			_, highest := getLatencies(t, c, operations)
			mean, p99 := computeFloors(operations, func(operation *Operation) time.Duration { return operation.Latency })
			t.Logf("the other sites take %.3f / %.2f floors, and at most %v", mean, p99, highest)
			if mean > limits.mean || p99 > limits.p99 {
				t.Errorf("expected at most %.2f / %.2f floors", limits.mean, limits.p99)
			}
			if !hasLeft && s.pause != c.options.Limits.SilenceTimeout || highest > maxLatency {
				t.Errorf("hasLeft is %t, and the slowest operation elsewhere takes %v; expected true and at most %v", hasLeft, highest, maxLatency)
			}
		})
	}
}

func startEquidistantSites(t *testing.T, siteCount int, roundTrip time.Duration) *Cluster {
	roundTrips := buildRoundTrips(siteCount, func(int, int) time.Duration { return roundTrip })
	c := NewCluster(Options{RoundTrips: roundTrips, Limits: replica.NewLimits(2 * time.Millisecond), KeyCount: ringKeyCount})
	testutil.RequireNoError(t, c.Bootstrap(buildScheme(siteCount, roundTrip/2)))
	testutil.RequireNoError(t, c.RunFor(2*time.Second))
	return c
}

func TestBareMajorityOutlastsRetransmissionWithoutProposing(t *testing.T) {
	t.Parallel()
	const roundTrip = 600 * time.Millisecond
	c := startEquidistantSites(t, 3, roundTrip)
	c.GetNode(2).Crash(false)
	testutil.RequireNoError(t, c.RunFor(5*time.Second))
	c.GetLink(1, 0).IsCut = true
	testutil.RequireNoError(t, c.RunFor(roundTrip/2+roundTrip*3/4))
	if !c.GetServingSites().Has(0) {
		t.Error("site 0 has stopped serving after a silence of less than a round trip")
	}
	write := c.GetNode(0).Submit(Command{Keys: []Key{0}})
	testutil.RequireNoError(t, c.RunFor(roundTrip/2))
	if c.GetServingSites().Has(0) {
		t.Error("site 0 still serves after a silence of more than a round trip")
	}
	testutil.RequireNoError(t, c.RunFor(c.options.Limits.GetMaxRequestTimeout()))
	if write.Result.Outcome != replica.OutcomeNoQuorum {
		t.Errorf("the write during the silence has outcome %v; expected OutcomeNoQuorum", write.Result.Outcome)
	}
}
