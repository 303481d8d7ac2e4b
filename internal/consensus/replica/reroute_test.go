package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestRule7AbandonedRequestIsNotProposed(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	var outcome Outcome
	isAbandoned := false
	a.Submit(a.getClock(), Request{
		Keys: []order.KeyHash{1}, Payload: []byte("x"), IsReturnable: true,
		IsAbandoned: func() bool { return isAbandoned }, Done: func(result Result) { outcome = result.Outcome },
	})
	isAbandoned = true
	b.submitRequest("y")
	exchangeMessages(b, c)
	passCloseDeadline(a, b, c)
	a.requireValue("y")
	requireCondition(t, outcome == OutcomeReturned, "the abandoned request is returned")
}
