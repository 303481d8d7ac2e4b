package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const longRoundTrip = 500 * time.Millisecond

func synthesizePreset(c *Cluster, preset string) replica.Plan {
	current := buildScheme(len(c.nodes), c.options.RoundTrips[0][1]/2).Scheme
	if next, _, shouldSwitch := synthesis.Reconsider(preset, &current, synthesis.Input{RoundTrips: c.options.RoundTrips, Live: c.GetSites()}); shouldSwitch {
		current = next
	}
	return replica.Plan{Policy: preset, Scheme: current}
}

func startPreset(t *testing.T, preset string, roundTrips [][]time.Duration, seed uint64) *Cluster {
	t.Helper()
	c := NewCluster(Options{Seed: seed, RoundTrips: roundTrips, Limits: replica.NewLimits(2 * time.Millisecond), KeyCount: ringKeyCount})
	testutil.RequireNoError(t, c.Bootstrap(synthesizePreset(c, preset)))
	testutil.RequireNoError(t, c.RunFor(2*time.Second))
	return c
}

func startPresetOnEquidistantSites(t *testing.T, preset string, siteCount int, roundTrip time.Duration, seed uint64) *Cluster {
	t.Helper()
	return startPreset(t, preset, buildRoundTrips(siteCount, func(int, int) time.Duration { return roundTrip }), seed)
}

// setRetransmissionRate applies to both directions of every link of sites.
func setRetransmissionRate(c *Cluster, sites knowledge.SiteSet, rate float64) {
	for site := range sites.All() {
		for other := range c.GetSites().All() {
			c.GetLink(site, other).RetransmissionRate, c.GetLink(other, site).RetransmissionRate = rate, rate
		}
	}
}

// checkAcknowledgements returns an error unless all operations succeed within the request timeout.
func checkAcknowledgements(t *testing.T, c *Cluster, operations []*Operation) error {
	t.Helper()
	testutil.RequireNoError(t, c.RunFor(c.options.Limits.GetMaxRequestTimeout()))
	if failed := slices.DeleteFunc(slices.Clone(operations), (*Operation).IsAcknowledged); len(failed) > 0 {
		return fmt.Errorf("%d of %d operations failed", len(failed), len(operations))
	}
	return nil
}

func submitWritesWithLoss(t *testing.T, c *Cluster, duration time.Duration) []*Operation {
	t.Helper()
	setRetransmissionRate(c, c.GetSites(), 0.01)
	return slices.Concat(submitWrites(t, c, c.GetSites(), duration)...)
}

// Each retransmission exceeds the silence timeout.
func TestRetransmissionsOnLongLinksFailNoWrite(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startEquidistantSites(t, 5, longRoundTrip)
	testutil.RequireNoError(t, checkAcknowledgements(t, c, submitWritesWithLoss(t, c, 10*time.Second)))
}

func TestRetransmissionsStartNoEpoch(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(4) {
		c := startPresetOnEquidistantSites(t, synthesis.AdvanceClose, 5, 600*time.Millisecond, seed)
		submitWritesWithLoss(t, c, 3*time.Second)
		testutil.RequireNoError(t, checkAcknowledgements(t, c, submitWritesWithLoss(t, c, 5*time.Second)))
		if epoch := c.GetNode(0).GetStatus().Configuration.Epoch; epoch != 1 {
			t.Errorf("seed %d ends in epoch %d; expected 1", seed, epoch)
		}
	}
}

func TestOnsetOfLossOnLongLinksFailsNoWrite(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startPresetOnEquidistantSites(t, synthesis.AdvanceClose, 5, 600*time.Millisecond, 1)
	writes := submitWritesWithLoss(t, c, 3*time.Second)
	knownissue.ExpectIntermittentFailure(t, func() error { return checkAcknowledgements(t, c, writes) })
}

// checkOtherSitesDuringCrash crashes site under reads and writes of a few keys.
func checkOtherSitesDuringCrash(t *testing.T, c *Cluster, site knowledge.Site) error {
	t.Helper()
	earlierWrites, earlierReads := submitReadsAndWrites(t, c, 8, 30*time.Millisecond, time.Second)
	c.GetNode(site).Crash(false)
	writes, reads := submitReadsAndWrites(t, c, 8, 30*time.Millisecond, 3*time.Second)
	return checkAcknowledgements(t, c, excludeSite(slices.Concat(earlierWrites, earlierReads, writes, reads), site))
}

func startWithLossOnLongLinks(t *testing.T, preset string) *Cluster {
	t.Helper()
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startPresetOnEquidistantSites(t, preset, 5, 600*time.Millisecond, 1)
	submitWritesWithLoss(t, c, 5*time.Second)
	return c
}

func TestCrashDuringLossOnLongLinksFailsNoCommandElsewhere(t *testing.T) {
	testutil.RequireNoError(t, checkOtherSitesDuringCrash(t, startWithLossOnLongLinks(t, synthesis.Auto), 0))
}

func TestSealDuringLossOnLongLinksFailsNoCommandElsewhere(t *testing.T) {
	c := startWithLossOnLongLinks(t, synthesis.Leaderless)
	knownissue.ExpectIntermittentFailure(t, func() error { return checkOtherSitesDuringCrash(t, c, 0) })
}

func TestCrashOfNeededSiteOnLongLinksFailsNoCommandElsewhere(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, preset := range []string{synthesis.Leader, synthesis.Leaderless} {
		t.Run(preset, func(t *testing.T) {
			c := startPresetOnEquidistantSites(t, preset, 5, 600*time.Millisecond, 1)
			submitWrites(t, c, c.GetSites(), time.Second)
			testutil.RequireNoError(t, checkOtherSitesDuringCrash(t, c, 0))
		})
	}
}

func TestOnlyRecentLossOnItsOwnLinkExtendsSilenceTimeout(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const site = 4
	for name, applyFault := range map[string]func(*testing.T, *Cluster){
		"loss on other links": func(_ *testing.T, c *Cluster) { setRetransmissionRate(c, knowledge.NewSiteSet(1), 0.01) },
		"loss that has ended": func(t *testing.T, c *Cluster) {
			submitWritesWithLoss(t, c, 3*time.Second)
			setRetransmissionRate(c, c.GetSites(), 0)
			testutil.RequireNoError(t, c.RunFor(30*time.Second))
		},
		"pause of the sender":   func(t *testing.T, c *Cluster) { pauseSiteTwice(t, c, site, longRoundTrip) },
		"pause of the receiver": func(t *testing.T, c *Cluster) { pauseSiteTwice(t, c, 0, longRoundTrip) },
		"slow sync": func(t *testing.T, c *Cluster) {
			c.GetNode(site).SyncLatency = longRoundTrip
			submitWrites(t, c, c.GetSites(), longRoundTrip/2)
			c.GetNode(site).SyncLatency = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startEquidistantSites(t, 5, longRoundTrip)
			applyFault(t, c)
			submitWrites(t, c, c.GetSites(), 3*time.Second)
			c.GetNode(site).Crash(false)
			timeout := longRoundTrip/2 + c.options.Limits.SilenceTimeout + c.options.Limits.IdleInterval
			testutil.RequireNoError(t, c.RunFor(timeout))
			if c.GetNode(0).GetStatus().Connected.Has(site) {
				t.Errorf("site %d counts as connected %v after its crash", site, timeout)
			}
		})
	}
}

func TestLossyLinksStillExcludeFailedSite(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const site, timeout = 4, 5 * time.Second
	for name, applyFault := range map[string]func(*Cluster){
		"crash":       func(c *Cluster) { c.GetNode(site).Crash(false) },
		"inbound cut": func(c *Cluster) { c.SetCut(c.GetSites().Without(site), knowledge.NewSiteSet(site), true) },
	} {
		c := startEquidistantSites(t, 5, longRoundTrip)
		submitWritesWithLoss(t, c, 3*time.Second)
		applyFault(c)
		submitWrites(t, c, c.GetSites().Without(site), timeout)
		if c.GetNode(0).GetStatus().Configuration.Scheme.Live.Has(site) {
			t.Errorf("site %d is live %v after its %s", site, timeout, name)
		}
	}
}

// checkOtherSitesUnderJitter adds up to 900 ms to each message from or to site, which makes its round trips about 2 s.
func checkOtherSitesUnderJitter(t *testing.T, c *Cluster, site knowledge.Site) error {
	t.Helper()
	schedulePlanner(c, 0.05)
	for other := range c.GetSites().All() {
		c.GetLink(site, other).Jitter, c.GetLink(other, site).Jitter = 900*time.Millisecond, 900*time.Millisecond
	}
	writes, reads := submitReadsAndWrites(t, c, 8, 30*time.Millisecond, 12*time.Second)
	return checkAcknowledgements(t, c, excludeSite(append(writes, reads...), site))
}

// A request of the slow site times out, so that site freezes the epoch.
func TestSealOfFarSlowerSiteFailsNoCommandElsewhere(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, roundTrip := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond} {
		for seed := range uint64(4) {
			c := startPresetOnEquidistantSites(t, synthesis.Auto, 3, roundTrip, seed)
			if err := checkOtherSitesUnderJitter(t, c, 2); err != nil {
				t.Errorf("round trip %v, seed %d: %v", roundTrip, seed, err)
			}
		}
	}
}

func TestSuddenDelayOfLeaderFailsNoCommandElsewhere(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startPresetOnEquidistantSites(t, synthesis.Leader, 3, 300*time.Millisecond, 16)
	knownissue.ExpectIntermittentFailure(t, func() error { return checkOtherSitesUnderJitter(t, c, 0) })
}
