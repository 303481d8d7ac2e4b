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

// A site's writes take about 1 MB/s of each of its links, which is twice limitedBandwidth.
const (
	limitedBandwidth = 500_000
	largeWriteBytes  = 10_000
	largeWriteGap    = 10 * time.Millisecond
)

func submitLargeWrites(t testing.TB, c *Cluster, sites knowledge.SiteSet, duration time.Duration) (writes []*Operation) {
	t.Helper()
	for range duration / largeWriteGap {
		for site := range sites.All() {
			key := Key(len(c.history.operations) % ringKeyCount)
			writes = append(writes, c.GetNode(site).Submit(Command{Keys: []Key{key}, PaddingBytes: largeWriteBytes}))
		}
		testutil.RequireNoError(t, c.RunFor(largeWriteGap))
	}
	return writes
}

func findThrottledSites(c *Cluster) (throttled knowledge.SiteSet) {
	for _, n := range c.nodes {
		if n.replica.GetLinkDelay() > 100*time.Millisecond {
			throttled = throttled.With(n.site)
		}
	}
	return throttled
}

func TestLinkDelayThrottlesOnlySitesWithSeveralSlowLinks(t *testing.T) {
	all, first := knowledge.NewFullSiteSet(ringSiteCount), knowledge.NewSiteSet(0)
	for name, test := range map[string]struct{ senders, receivers, expected knowledge.SiteSet }{
		"no link":          {},
		"one link":         {first, knowledge.NewSiteSet(1), 0},
		"a site's uplink":  {first, all, first},
		"a site's inbound": {all, first, first},
		"every link":       {all, all, all},
	} {
		c := startRing(t, synthesis.AdvanceClose)
		c.SetBandwidth(test.senders, test.receivers, limitedBandwidth)
		submitLargeWrites(t, c, all, 500*time.Millisecond)
		if throttled := findThrottledSites(c); throttled != test.expected {
			t.Errorf("%s: sites %b report a link delay; expected %b", name, throttled, test.expected)
		}
	}
}

func TestSlowLinksOfDelegateThrottleItsSites(t *testing.T) {
	c := startRing(t, synthesis.Leader)
	leader := BuildPreset(synthesis.Leader, ringSiteCount, c.GetSites()).Scheme.Roles[0].Origin
	c.SetBandwidth(knowledge.NewSiteSet(leader), c.GetSites(), limitedBandwidth)
	submitLargeWrites(t, c, c.GetSites(), 700*time.Millisecond)
	if throttled := findThrottledSites(c); throttled != c.GetSites() {
		t.Errorf("sites %b report a link delay; expected all", throttled)
	}
}

func TestSlowLinkToDelegateThrottlesItsSite(t *testing.T) {
	c := startRing(t, synthesis.Leader)
	leader := BuildPreset(synthesis.Leader, ringSiteCount, c.GetSites()).Scheme.Roles[0].Origin
	sender := knowledge.NewSiteSet((leader + 1) % ringSiteCount)
	c.SetBandwidth(sender, knowledge.NewSiteSet(leader), limitedBandwidth)
	submitLargeWrites(t, c, c.GetSites(), 700*time.Millisecond)
	if throttled := findThrottledSites(c); throttled != sender {
		t.Errorf("sites %b report a link delay; expected %b", throttled, sender)
	}
}

func TestBurstOnSlowLinksIsSentOnlyOnce(t *testing.T) {
	c := startRing(t, synthesis.AdvanceClose)
	c.SetBandwidth(c.GetSites(), c.GetSites(), limitedBandwidth/4)
	getLatencies(t, c, submitLargeWrites(t, c, c.GetSites(), 200*time.Millisecond))
	if counts := c.GetCounts(); counts["Exclusions"] != 0 || counts["Ballots"] != 0 {
		t.Errorf("%d exclusions and %d ballots; expected none", counts["Exclusions"], counts["Ballots"])
	}
}

func TestRelayBypassesOneSlowLink(t *testing.T) {
	testutil.SkipIfShort(t)
	c := startRing(t, synthesis.AdvanceClose)
	c.SetBandwidth(knowledge.NewSiteSet(0), knowledge.NewSiteSet(1), limitedBandwidth)
	_, highest := getLatencies(t, c, submitLargeWrites(t, c, c.GetSites(), 3*time.Second))
	if ballotCount := c.GetCounts()["Ballots"]; highest > 500*time.Millisecond || ballotCount != 0 {
		t.Errorf("the slowest write took %v, with %d ballots; expected at most 500ms and none", highest, ballotCount)
	}
}

func TestReplicaWithSlowInboundLinksBecomesLearnerAndReturns(t *testing.T) {
	testutil.SkipIfShort(t)
	const slowSite = knowledge.Site(4)
	c := startRing(t, synthesis.AdvanceClose)
	others := c.GetSites().Without(slowSite)
	c.SetBandwidth(others, knowledge.NewSiteSet(slowSite), limitedBandwidth)
	getLatencies(t, c, submitLargeWrites(t, c, others, 5*time.Second))
	if serving := c.GetServingSites(); serving != others {
		t.Errorf("sites %b serve; expected %b", serving, others)
	}
	c.SetBandwidth(others, knowledge.NewSiteSet(slowSite), 0)
	getLatencies(t, c, slices.Concat(submitWrites(t, c, others, 6*time.Second)...))
	if serving := c.GetServingSites(); serving != c.GetSites() {
		t.Errorf("sites %b serve after the links have recovered; expected all", serving)
	}
}

func TestSiteIsNotSilentDuringItsLargeMessage(t *testing.T) {
	const messageBytes = limitedBandwidth * 3 / 10
	// A payload is sent in chunks, and key hashes are not.
	for _, large := range []Command{{Keys: []Key{0}, PaddingBytes: messageBytes}, {Keys: []Key{0}, PaddingKeyCount: messageBytes / 8}} {
		c := startRing(t, synthesis.AdvanceClose)
		c.SetBandwidth(c.GetSites(), c.GetSites(), limitedBandwidth)
		write := c.GetNode(0).Submit(large)
		for range 200 {
			testutil.RequireNoError(t, c.RunFor(10*time.Millisecond))
			if connected := c.GetNode(1).replica.GetStatus().Connected; connected != c.GetSites() {
				t.Fatalf("site 1 is connected to %b during %+v; expected all", connected, large)
			}
		}
		getLatencies(t, c, []*Operation{write})
	}
}

// The burst needs 8 s of each link, or 56 s of a leader's.
func TestBurstOnSlowLinksDoesNotBlockLaterWrites(t *testing.T) {
	for _, preset := range []string{synthesis.AdvanceClose, synthesis.Leader} {
		c := startRing(t, preset)
		c.SetBandwidth(c.GetSites(), c.GetSites(), limitedBandwidth/4)
		testutil.RequireNoError(t, c.RunFor(100*time.Millisecond)) // An unlimited link has had an unlimited budget.
		for index := range 1000 * ringSiteCount {
			c.GetNode(knowledge.Site(index % ringSiteCount)).Submit(Command{Keys: []Key{Key(index % ringKeyCount)}, PaddingBytes: 1000})
		}
		testutil.RequireNoError(t, c.RunFor(4*time.Second))
		if _, highest := getLatencies(t, c, slices.Concat(submitWrites(t, c, c.GetSites(), 100*time.Millisecond)...)); highest > time.Second {
			t.Errorf("%s: 4 s after the burst the slowest write took %v; expected at most 1s", preset, highest)
		}
	}
}

func TestReplicaThatStaysBehindBecomesLearner(t *testing.T) {
	testutil.SkipIfShort(t)
	const lateSite = knowledge.Site(4)
	c := startRing(t, synthesis.Leader)
	others := c.GetSites().Without(lateSite)
	leader := BuildPreset(synthesis.Leader, ringSiteCount, c.GetSites()).Scheme.Roles[0].Origin
	// Only the leader has a send delay, since the others merely relay.
	c.SetBandwidth(others, knowledge.NewSiteSet(lateSite), limitedBandwidth)
	getLatencies(t, c, submitLargeWrites(t, c, knowledge.NewSiteSet(leader), 5*time.Second))
	if serving := c.GetServingSites(); serving != others {
		t.Errorf("sites %b serve; expected %b", serving, others)
	}
}

func TestSlowLinksRefuseAnOldAbortedAttempt(t *testing.T) {
	c := startRing(t, synthesis.Leader)
	c.SetBandwidth(c.GetSites(), c.GetSites(), limitedBandwidth/4)
	writes := submitLargeWrites(t, c, c.GetSites(), 200*time.Millisecond)
	writes = append(writes, slices.Concat(submitWrites(t, c, c.GetSites(), 4*time.Second)...)...)
	isRefusedEarly := func(write *Operation) bool {
		return write.Result.Outcome == replica.OutcomeOverloaded && write.Latency < c.options.Limits.RequestTimeout
	}
	if !slices.ContainsFunc(writes, isRefusedEarly) {
		t.Errorf("none of %d writes was refused before its timeout; expected those that the seal aborted", len(writes))
	}
}

func TestSitesThatDelegateToEachOtherResumeAfterSlowLinks(t *testing.T) {
	plan := buildMajorityPlan(3)
	roles := plan.Scheme.Roles
	plan.Scheme.Roles = slices.Concat(roles[1:], roles[:1])
	s := startScript(t, plan, nil)
	s.SetBandwidth(s.GetSites(), s.GetSites(), limitedBandwidth)
	for index := range 3 * 100 {
		s.nodes[index%3].Submit(Command{Keys: []Key{Key(index % 3)}, PaddingBytes: largeWriteBytes})
		s.runFor(largeWriteGap / 3)
	}
	s.SetBandwidth(s.GetSites(), s.GetSites(), 0)
	s.runFor(time.Second)
	getLatencies(t, s.Cluster, []*Operation{s.nodes[0].Submit(Command{Keys: []Key{3}})})
	if ballotCount := s.GetCounts()["Ballots"]; ballotCount != 0 {
		t.Errorf("%d ballots ran; expected none", ballotCount)
	}
}

func TestExcludedLargeWriteIsRepeatedOnSlowLinks(t *testing.T) {
	c := startRing(t, synthesis.AdvanceClose)
	c.SetBandwidth(knowledge.NewSiteSet(0), c.GetSites(), limitedBandwidth)
	write := c.GetNode(0).Submit(Command{Keys: []Key{0}, PaddingKeyCount: limitedBandwidth / 2 / 8}) // Key hashes are not sent in chunks.
	submitWrites(t, c, c.GetSites(), 3*time.Second)
	if write.Result.AttemptCount < 2 {
		t.Errorf("the write has the result %+v; expected a second attempt", write.Result)
	}
}

func TestLargePayloadOnSlowLinksNeedsOneAttempt(t *testing.T) {
	c := startRing(t, synthesis.AdvanceClose)
	c.SetBandwidth(knowledge.NewSiteSet(0), c.GetSites(), limitedBandwidth)
	write := c.GetNode(0).Submit(Command{Keys: []Key{0}, PaddingBytes: limitedBandwidth / 2})
	submitWrites(t, c, c.GetSites(), 3*time.Second)
	if !write.IsAcknowledged() || write.Result.AttemptCount != 1 {
		t.Errorf("the write has the result %+v; expected a success at the first attempt", write.Result)
	}
}
