package replica

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

func TestOnlyABurstThatQueuesRaisesTheTimeBoundsMargin(t *testing.T) {
	for budget, isQueueExpected := range map[int]bool{1 << 10: true, 1 << 20: false} {
		a, b, c := startNodes(t, buildTestPlan(false))
		a.getSendBudget = func(knowledge.Site) int { return budget }
		exchangeMessages(a, b, c)
		for range busyRequestCount + 1 {
			a.submitRequest("payload")
		}
		if isDetected, margin := a.DetectBurst(a.getClock()), a.GetBurstMargin(); isDetected != isQueueExpected || (margin > 0) != isQueueExpected {
			t.Errorf("with a budget of %d bytes, DetectBurst is %t and the margin %v", budget, isDetected, margin)
		}
		a.monotonic += MaxLinkDelay
		a.sendTo()
		requireCondition(t, a.GetBurstMargin() == 0, "the margin has ended after MaxLinkDelay")
	}
}

func TestBurstIsProposedInFractionsOfTheSendBudget(t *testing.T) {
	const budget, payloadBytes, requestCount = 40_000, 1000, 30
	a, b, c := startNodes(t, buildTestPlan(false))
	a.getSendBudget = func(knowledge.Site) int { return budget }
	exchangeMessages(a, b, c)
	initialCount := a.counters.Proposals
	for range requestCount {
		a.submitRequest(strings.Repeat("x", payloadBytes))
	}
	a.sendTo(b, c)
	if count, limit := int(a.counters.Proposals-initialCount), budget/burstBudgetDivisor/payloadBytes; count == 0 || count > limit {
		t.Errorf("the first flush has %d proposals, expected 1 to %d", count, limit)
	}
	for range burstBudgetDivisor - 1 {
		a.sendTo(b, c)
	}
	if count := a.counters.Proposals - initialCount; count != requestCount {
		t.Errorf("%d flushes have %d proposals, expected %d", burstBudgetDivisor, count, requestCount)
	}
}

// A link's budget follows its recent rate. A quarter of it for each late flush would lower that rate to minIssueBudget a flush.
func TestLateFlushProposesTheWholeSendBudget(t *testing.T) {
	const budget, payloadBytes, requestCount = 40_000, 1000, 30
	a, b, c := startNodes(t, buildTestPlan(false))
	a.getSendBudget = func(knowledge.Site) int { return budget }
	exchangeMessages(a, b, c)
	initialCount := a.counters.Proposals
	for range requestCount {
		a.submitRequest(strings.Repeat("x", payloadBytes))
	}
	a.monotonic += burstBudgetDivisor * a.limits.ActiveInterval
	a.sendTo(b, c)
	if count := a.counters.Proposals - initialCount; count != requestCount {
		t.Errorf("the late flush has %d proposals, expected %d", count, requestCount)
	}
}

// A link's budget follows its recent rate, and only the link to the delegate carries the site's proposals.
func TestIdleLinksDoNotLimitTheRequestsForADelegate(t *testing.T) {
	const delegate, delegateBudget = 1, 1 << 20
	r := newSingaporeReplica(t, 7, 0)
	r.getSendBudget = func(knowledge.Site) int { return 0 } // The peers have the budgets of the last flush.
	for site := range r.peers {
		r.peers[site].linkBudget = minIssueBudget
	}
	r.peers[delegate].linkBudget = delegateBudget
	for origin, expected := range map[knowledge.Site]int{r.site: minIssueBudget, delegate: delegateBudget / burstBudgetDivisor} {
		r.epochs.getLatest().getStream(r.site, mainLane).origin = origin
		if budget := r.getIssueBudget(true); budget != expected {
			t.Errorf("with origin %d the budget is %d; expected %d", origin, budget, expected)
		}
	}
}
