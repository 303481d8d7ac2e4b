package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestProposalWaitsForItsRowsWhileOtherKeysProceed(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest(unloadedPayload)
	a.submitRequest("x")
	a.Submit(a.getClock(), Request{Keys: []order.KeyHash{99}, Payload: []byte("other"), Done: func(Result) {}})
	exchangeMessages(a, b, c)
	b.requireValue("other")
	b.state.hasLoadedRows = true
	exchangeMessages(a, b, c)
	b.requireValue("other" + unloadedPayload + "x")
	c.requireValue("other")
	c.ExecuteLog(c.getClock())
	c.requireValue("other" + unloadedPayload + "x")
}

func TestBackgroundRequestsAreNoTrafficOfTheirSite(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	for range 3 {
		a.Submit(a.getClock(), Request{IsBackground: true, Keys: []order.KeyHash{99}, Payload: []byte("sweep"), Done: func(Result) {}})
	}
	a.submitRequest("x")
	exchangeMessages(a, b, c)
	status := a.GetStatus()
	requireCondition(t, status.Counters.Executions == 4 && status.SiteWrites[0] == 1 && status.ClientConflicts == 0, "only the client's write counts")
}
