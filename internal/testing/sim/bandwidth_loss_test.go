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

func TestSuddenBandwidthLossGivesNoUnknownOutcome(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startRing(t, synthesis.Leader)
	c.SetBandwidth(c.GetSites(), c.GetSites(), limitedBandwidth/10)
	writes := submitLargeWrites(t, c, c.GetSites(), time.Second)
	testutil.RequireNoError(t, c.RunFor(c.options.Limits.GetMaxRequestTimeout()))
	testutil.RequireNoError(t, checkNoUnknownOutcome(writes))
}

// The leader's links need longer than the timeout for one write of each site.
func TestSevereBandwidthLossGivesNoUnknownOutcome(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startRing(t, synthesis.Leader)
	c.SetBandwidth(c.GetSites(), c.GetSites(), limitedBandwidth/20)
	writes := submitLargeWrites(t, c, c.GetSites(), time.Second)
	testutil.RequireNoError(t, c.RunFor(c.options.Limits.GetMaxRequestTimeout()))
	knownissue.ExpectFailure(t, func() error { return checkNoUnknownOutcome(writes) })
}

// The slow site's late votes keep the stable position moving, so no stall timeout ends the epoch before the writes time out.
func TestSuddenInboundBandwidthLossGivesNoUnknownOutcomeElsewhere(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const slowSite = knowledge.Site(4)
	c := startRing(t, synthesis.Leaderless)
	others := c.GetSites().Without(slowSite)
	c.SetBandwidth(others, knowledge.NewSiteSet(slowSite), limitedBandwidth/4)
	writes := submitLargeWrites(t, c, others, 2*time.Second)
	testutil.RequireNoError(t, c.RunFor(c.options.Limits.GetMaxRequestTimeout()))
	testutil.RequireNoError(t, checkNoUnknownOutcome(writes))
}

func TestLastingBandwidthLossGivesNoUnknownOutcome(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, preset := range []string{synthesis.Leader, synthesis.AdvanceClose} {
		for _, bandwidth := range []int{limitedBandwidth / 10, limitedBandwidth} {
			c := startRing(t, preset)
			c.SetBandwidth(c.GetSites(), c.GetSites(), bandwidth)
			writes := submitLargeWrites(t, c, c.GetSites(), 3*time.Second)
			testutil.RequireNoError(t, c.RunFor(c.options.Limits.GetMaxRequestTimeout()))
			if err := checkNoUnknownOutcome(writes); err != nil {
				t.Errorf("%s at %d bytes/s: %v", preset, bandwidth, err)
			}
		}
	}
}

func TestLeaderWithSlowInboundLinksIsReplacedWithoutAnError(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startRing(t, synthesis.Leader)
	leader := BuildPreset(synthesis.Leader, ringSiteCount, c.GetSites()).Scheme.Roles[0].Origin
	others := c.GetSites().Without(leader)
	c.SetBandwidth(others, knowledge.NewSiteSet(leader), limitedBandwidth)
	getLatencies(t, c, submitLargeWrites(t, c, others, 2*time.Second))
}

func checkNoUnknownOutcome(writes []*Operation) error {
	unknown := slices.DeleteFunc(slices.Clone(writes), func(write *Operation) bool { return write.Result.Outcome != replica.OutcomeUnknown })
	if len(unknown) > 0 {
		return fmt.Errorf("%d of %d writes have an unknown outcome; expected only successes and refusals", len(unknown), len(writes))
	}
	return nil
}
