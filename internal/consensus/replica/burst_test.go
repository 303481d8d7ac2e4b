package replica

import (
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
