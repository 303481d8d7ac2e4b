package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/synthesis"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestSuddenBandwidthLossGivesNoUnknownOutcome(t *testing.T) {
	t.Parallel()
	c := startRing(t, synthesis.Leader)
	c.SetBandwidth(c.GetSites(), c.GetSites(), limitedBandwidth/10)
	writes := submitLargeWrites(t, c, c.GetSites(), time.Second)
	testutil.RequireNoError(t, c.RunFor(c.options.Limits.RequestTimeout))
	knownissue.ExpectFailure(t, func() error { return checkNoUnknownOutcome(writes) })
}

// The slow site's late votes keep the stable position moving, so no stall timeout ends the epoch before the writes time out.
func TestSuddenInboundBandwidthLossGivesNoUnknownOutcomeElsewhere(t *testing.T) {
	t.Parallel()
	const slowSite = knowledge.Site(4)
	c := startRing(t, synthesis.Leaderless)
	others := c.GetSites().Without(slowSite)
	c.SetBandwidth(others, knowledge.NewSiteSet(slowSite), limitedBandwidth/4)
	writes := submitLargeWrites(t, c, others, 2*time.Second)
	testutil.RequireNoError(t, c.RunFor(c.options.Limits.RequestTimeout))
	knownissue.ExpectFailure(t, func() error { return checkNoUnknownOutcome(writes) })
}

func checkNoUnknownOutcome(writes []*Operation) error {
	unknown := slices.DeleteFunc(slices.Clone(writes), func(write *Operation) bool { return write.Result.Outcome != replica.OutcomeUnknown })
	if len(unknown) > 0 {
		return fmt.Errorf("%d of %d writes have an unknown outcome; expected only successes and refusals", len(unknown), len(writes))
	}
	return nil
}
