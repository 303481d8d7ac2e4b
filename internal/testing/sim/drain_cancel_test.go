package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSiteVotesAgainAfterCanceledDrain(t *testing.T) {
	c := startRing(t, synthesis.AdvanceClose)
	n := c.GetNode(0)
	_, err := drainNode(n)
	testutil.RequireNoError(t, err)
	submitWrites(t, c, c.GetSites().Without(0), 3*time.Second)
	if n.replica.IsServing() {
		t.Fatal("site 0 serves 3 s after its drain began")
	}
	n.deliverInput(n.replica.CancelDrain)
	submitWrites(t, c, c.GetSites().Without(0), 3*time.Second)
	if !n.replica.IsServing() {
		t.Error("site 0 does not serve 3 s after its drain was canceled")
	}
}
