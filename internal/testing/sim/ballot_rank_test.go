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
	if status := c.GetNode(0).GetStatus(); status.Configuration.Coordinator == 0 || status.Counters.Ballots != 0 {
		t.Errorf("site %d coordinates after %d ballots of site 0; expected another site, and no ballot", status.Configuration.Coordinator, status.Counters.Ballots)
	}
}
