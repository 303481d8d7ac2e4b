package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestPipelinedReadsOfAChangedKeyAreProposedTogether(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	pipeline := [][]order.KeyHash{{1, 2}, {1, 2}, {2}, {1, 2}, {2, 3}, {1, 3}}
	answerCount := 0
	for index, keys := range pipeline {
		a.Submit(a.getClock(), Request{Session: SessionID{Connection: 1}, IsRead: true, Keys: keys, Done: func(result Result) {
			answerCount++
			if string(result.Reply) != "x" || int(a.counters.ProposedReads) != len(pipeline) {
				t.Errorf("read %d returned %q after %d proposed reads, expected \"x\" after %d", index, result.Reply, a.counters.ProposedReads, len(pipeline))
			}
		}})
	}
	a.sendTo()
	b.submitRequest("x")
	commitWithoutSite(a, b, c)
	exchangeMessages(a, b, c)
	requireCondition(t, answerCount == len(pipeline), "every read is answered")
}

// commitWithoutSite commits the write "x" of origin with voter, and then lets observer execute it.
func commitWithoutSite(observer, origin, voter *testNode) {
	exchangeMessages(origin, voter)
	passCloseDeadline(origin, voter)
	origin.sendTo(observer)
	voter.sendTo(observer)
	observer.requireValue("x")
}
