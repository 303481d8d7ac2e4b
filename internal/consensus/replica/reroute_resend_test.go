package replica

import (
	"slices"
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

// The router would have to refuse the returned write, since the read has overtaken it.
func TestSuccessorsOfReturnedRequestAreReturnedIfReplicaServesAgainBeforeItsFlush(t *testing.T) {
	a, _, _ := startNodes(t, buildTestPlan(false))
	a.SetReturningRequests(true)
	var outcomes []Outcome
	for _, isRead := range []bool{false, true, false} {
		a.Submit(a.getClock(), Request{
			Session: SessionID{1, 1}, IsReturnable: true, IsRead: isRead,
			Keys: []order.KeyHash{1}, Payload: []byte("x"), Done: func(answer Result) { outcomes = append(outcomes, answer.Outcome) },
		})
	}
	a.requests.unassigned[0].returnRequest() // as a partner's refusal does between flushes
	a.SetReturningRequests(false)
	a.sendTo()
	if expected := slices.Repeat([]Outcome{OutcomeReturned}, 3); !slices.Equal(outcomes, expected) {
		t.Errorf("the outcomes are %v; expected %v", outcomes, expected)
	}
}
