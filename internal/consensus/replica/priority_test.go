package replica

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestConflictingProposalsOvertakeABurst(t *testing.T) {
	const burstLength = 4 * minBatchQuota
	a, b, c := startNodes(t, buildTestPlan(false))
	b.takeBatches()
	for index := range burstLength + 2 { // The last two share a key.
		a.Submit(a.getClock(), Request{Keys: []order.KeyHash{order.KeyHash(2 + min(index, burstLength))}, Payload: []byte("x"), Done: func(Result) {}})
	}
	exchangeMessages(a, b, c)
	tasks := b.executor.batch.tasks
	requireCondition(t, len(tasks) == minBatchQuota+2 && slices.Contains(tasks[minBatchQuota].keys, 2+burstLength), "the first batch is short, and has both")
	b.finishBatches()
	requireCondition(t, len(b.state.value) == burstLength+2 && !b.scheduler.hasCandidates(), "the postponed proposals follow")
}
