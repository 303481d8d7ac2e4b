package replica

import (
	"strings"
	"testing"
)

func TestBacklogOfASlowLearnerStaysAtItsPeers(t *testing.T) {
	const windowBytes, payloadBytes, writeCount = 1 << 20, 64 << 10, 120
	a, b, c := startNodes(t, buildTestPlan(false))
	for a.epochs.getLatest().configuration.Scheme.Live.Has(c.site) {
		exchangeMessages(a, b)
	}
	writtenEpoch := a.epochs.getLatestNumber()
	for range writeCount {
		a.submitRequest(strings.Repeat("x", payloadBytes))
		a.sendTo(b)
		b.sendTo(a)
	}
	for _, n := range []*testNode{a, b, c} {
		n.limits.WindowBytes = windowBytes
		n.dropMessagesTo(c)
	}
	machine := c.useLongRowMachine()
	machine.isStoreFull = true
	for range 20 {
		exchangeMessages(a, b, c)
	}
	if heldCount := c.epochs.getEpoch(writtenEpoch).getStream(a.site, mainLane).getCount(); heldCount == 0 || heldCount*payloadBytes > 2*windowBytes {
		t.Fatalf("the learner holds %d unexecuted proposals of %d bytes; expected at most twice WindowBytes=%d", heldCount, payloadBytes, windowBytes)
	}
	machine.isStoreFull = false
	for range 20 {
		exchangeMessages(a, b, c)
	}
	requireCondition(t, len(c.state.value) == writeCount*payloadBytes, "the learner executes every write once its store has room")
}
