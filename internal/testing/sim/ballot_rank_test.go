package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSlowCoordinatorLeavesItsBallotToAnotherSite(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startRing(t, synthesis.AdvanceClose)
	c.GetNode(0).SyncLatency = 60 * time.Millisecond
	submitWrites(t, c, knowledge.NewSiteSet(1), 4*time.Second)
	if status := c.GetNode(0).GetStatus(); status.Configuration.Scheme.Live.Has(0) || status.Counters.Ballots != 0 {
		t.Errorf("sites %b are live after %d ballots of site 0; expected all others, and no ballot", status.Configuration.Scheme.Live, status.Counters.Ballots)
	}
}
