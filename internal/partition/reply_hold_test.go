package partition

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// A relay can deliver the request of a cut after its release. That hold would withhold replies until its timeout.
func TestRepeatedRequestDoesNotRenewReleasedHold(t *testing.T) {
	p := runWithoutPeers(t)
	for id, expectedCount := range []int{0, 1} {
		testutil.RequireNoError(t, p.HoldReplies(t.Context(), 1, order.Position{Timestamp: 1}))
		p.ReleaseReplies(1)
		testutil.RequireNoError(t, p.HoldReplies(t.Context(), PinID(1+id), order.Position{Timestamp: 1}))
		var holdCount int
		testutil.RequireNoError(t, p.callOnLoop(t.Context(), func() error { holdCount = len(p.replyHolds.holds); return nil }))
		if holdCount != expectedCount {
			t.Errorf("the request of cut %d leaves %d holds; expected %d", 1+id, holdCount, expectedCount)
		}
	}
}
