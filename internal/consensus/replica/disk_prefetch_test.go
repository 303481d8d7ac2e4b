package replica

import "testing"

func TestReadWaitsForItsRowsWhileOtherReadsAreAnswered(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest("x")
	exchangeMessages(a, b, c)
	cold, cached := b.submitInSession(true, unloadedPayload), b.submitRequest("")
	exchangeMessages(a, b, c)
	requireCondition(t, cold.Reply == nil && string(cached.Reply) == "x", "only the read of cached rows is answered")
	b.state.hasLoadedRows = true
	b.StartExecution(b.getClock())
	requireCondition(t, string(cold.Reply) == "x", "the read is answered in the step after its rows arrive")
}

// The next batch starts as the previous one ends, so no step finds the state machine idle.
func TestReadThatArrivesDuringABatchJoinsOneAfterItsRowsArrive(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.takeBatches()
	a.submitRequest("x")
	exchangeMessages(a, b, c)
	read := b.submitInSession(true, unloadedPayload)
	runNextBatch := func() {
		a.submitRequest("y")
		exchangeMessages(a, b, c)
		b.RunBatch()
		b.NotifyExecuted(true)
		requireCondition(t, b.executor.isBatchRunning, "another batch is running")
	}
	for range 3 {
		runNextBatch()
	}
	requireCondition(t, read.Reply == nil, "the read waits for its rows")
	b.state.hasLoadedRows = true
	for range 3 {
		runNextBatch()
	}
	requireCondition(t, read.Reply != nil, "the read is answered while batches follow each other")
}
