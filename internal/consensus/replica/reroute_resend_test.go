package replica

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A router resends a returned request to a replica that serves, so that replica must not return it again.
func TestServingReplicaRunsRequestThatItHasReturned(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	submitWrite := func(payload string, timeout time.Duration) *Result {
		result := &Result{}
		a.Submit(a.getClock(), Request{
			Session: SessionID{1, 1}, IsReturnable: true, Deadline: a.monotonic + timeout,
			Keys: []order.KeyHash{1}, Payload: []byte(payload), Done: func(answer Result) { *result = answer },
		})
		return result
	}
	first := submitWrite("x", deadlineMargin+2*flushInterval)
	a.sendTo()
	a.monotonic += deadlineMargin
	a.SetReturningRequests(true)
	second := submitWrite("y", time.Second)
	a.requests.unassigned[0].returnRequest() // as when it cannot start
	a.sendTo()
	a.sendTo()
	requireCondition(t, first.Outcome == OutcomeUnknown && second.Outcome == OutcomeReturned, "a returned write follows an undecided one")

	a.SetReturningRequests(false)
	resent := submitWrite("y", time.Second)
	a.sendTo()
	requireCondition(t, resent.Outcome != OutcomeReturned, "the resent write is not returned")
	exchangeMessages(a, b, c)
	passCloseDeadline(a, b, c)
	passCloseDeadline(a, b, c)
	a.requireValue("xy")
}
