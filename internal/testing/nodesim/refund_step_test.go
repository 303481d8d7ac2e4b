//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkRefundOfUnreadHold accepts a step of all clocks, unless step is 0, and returns an error unless a hold with
// an absolute deadline is refunded stepSettlingDuration after that deadline.
func (p procedure) checkRefundOfUnreadHold(step time.Duration) error {
	const holdDuration = 2 * stepSettlingDuration
	m, endTime := p.Sites[0][0], time.Now().Add(holdDuration)
	p.requireFirstReply(m, "OK", "SET", "{s}stock", 8)
	p.requireFirstReply(m, "OK", "SET", "{s}hold", "held", "PXAT", endTime.Add(step).UnixMilli())
	p.requireFirstReply(m, "OK", "ONEXPIRE", "{s}hold", "{s}stock", 2)
	if step != 0 {
		stepClocks(step, p.ListMachines()...)
		p.acceptTime(step)
	}
	time.Sleep(time.Until(endTime) + stepSettlingDuration)
	return p.checkReply("10", "8", "GET", "{s}stock")
}

func TestUnreadHoldIsRefundedAtItsUnixTimeAfterAcceptedStepAhead(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkRefundOfUnreadHold(clockStep))
	})
}

func TestUnreadHoldIsRefundedAtItsUnixTimeWithoutStep(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkRefundOfUnreadHold(0))
	})
}

func TestUnreadHoldIsRefundedAfterAcceptedStepsWhoseSumIsZero(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		stepClocks(-clockStep, p.ListMachines()...)
		p.acceptTime(-clockStep)
		time.Sleep(stepSettlingDuration)
		m := p.Sites[0][0]
		p.requireFirstReply(m, "OK", "SET", "{s}stock", 8)
		p.requireFirstReply(m, "OK", "SET", "{s}hold", "held", "PXAT", time.Now().UnixMilli())
		p.requireFirstReply(m, "OK", "ONEXPIRE", "{s}hold", "{s}stock", 2)
		stepClocks(0, p.ListMachines()...)
		p.acceptTime(clockStep)
		time.Sleep(stepSettlingDuration)
		p.requireFirstReply(m, "10", "GET", "{s}stock")
	})
}
