package replica

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func (n *testNode) takeCostlyBatches() {
	n.executor.startBatch = func(cost int) bool { return cost >= MinOffloadedCost }
}

func (n *testNode) submitLargeRead(payload string) *Result {
	result, keys := &Result{}, make([]order.KeyHash, MinOffloadedCost*keysPerCostUnit)
	for index := range keys {
		keys[index] = order.KeyHash(index)
	}
	n.Submit(n.getClock(), Request{Session: SessionID{1, 1}, IsRead: true, Keys: keys, Payload: []byte(payload), Done: func(answer Result) { *result = answer }})
	return result
}

func TestLargeWriteIsOffloadedAlone(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.takeCostlyBatches()
	payload := strings.Repeat("y", MinOffloadedCost*bytesPerCostUnit)
	a.submitRequest(payload)
	exchangeMessages(a, b, c)
	requireCondition(t, b.executor.isBatchRunning && b.state.value == "", "the write does not execute inside Step")
	b.finishBatches()
	b.requireValue(payload)
}

func TestLargeReadIsOffloadedAlone(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.takeCostlyBatches()
	a.submitRequest("x")
	exchangeMessages(a, b, c)
	b.requireValue("x")
	read, successor := b.submitLargeRead(""), b.submitInSession(true, "")
	exchangeMessages(a, b, c)
	requireCondition(t, b.executor.isBatchRunning && read.Reply == nil && successor.Reply == nil, "neither read is evaluated inside Step")
	b.finishBatches()
	requireCondition(t, string(read.Reply) == "x" && string(successor.Reply) == "x", "both reads return x")
}

func TestLargeReadOfLongRowsIsOffloadedOnce(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest("x")
	exchangeMessages(a, b, c)
	b.useLongRowMachine()
	read := b.submitLargeRead("")
	exchangeMessages(a, b, c)
	for range 3 * MinOffloadedCost * keysPerCostUnit {
		b.StartExecution(b.getClock())
	}
	requireCondition(t, string(read.Reply) == "x", "the read returns x, although no batch can load its rows")
}

// expiryMachine has an expired key until it has executed "sweep".
type expiryMachine struct{ *logMachine }

func (m expiryMachine) Read([]byte) ([]byte, bool) { return []byte(m.value), m.value == "sweep" }

func TestLargeReadOfExpiredKeysWaitsForTheSweep(t *testing.T) {
	for _, hasSweep := range []bool{true, false} {
		a, b, c := startNodes(t, buildTestPlan(false))
		b.executor.machine = expiryMachine{b.state}
		read := b.submitLargeRead("read")
		exchangeMessages(a, b, c)
		requireCondition(t, read.Reply == nil && b.counters.ProposedReads == 0, "the read is not proposed at once")
		expected := "read"
		if hasSweep {
			expected = "sweep"
			a.submitRequest(expected)
		}
		for deadline := b.getClock().Monotonic + b.limits.RequestTimeout; read.Reply == nil && b.getClock().Monotonic < deadline; {
			exchangeMessages(a, b, c)
		}
		requireCondition(t, string(read.Reply) == expected && (b.counters.ProposedReads == 0) == hasSweep, "the read is proposed only without a sweep")
	}
}

func TestLargeReadOfExpiredKeysDuringABatchWaitsForTheSweep(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.executor.machine = expiryMachine{b.state}
	b.takeBatches()
	a.submitRequest("swe")
	exchangeMessages(a, b, c)
	read := b.submitLargeRead("read")
	exchangeMessages(a, b, c)
	requireCondition(t, len(b.executor.nextWork.reads) == 1, "the read is in the next batch")
	b.finishBatches()
	a.submitRequest("ep")
	exchangeMessages(a, b, c)
	if string(read.Reply) != "sweep" || b.counters.ProposedReads != 0 {
		t.Errorf("the read returns %q after %d proposals; expected \"sweep\" and 0", read.Reply, b.counters.ProposedReads)
	}
}

func TestRule8RepeatedReadPrecedesTheNextWriteOfItsSession(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.executor.machine = expiryMachine{b.state}
	read := b.submitLargeRead("read")
	exchangeMessages(a, b, c)
	write := b.submitInSession(false, "x")
	exchangeMessages(a, b, c)
	requireCondition(t, string(read.Reply) == "read" && string(write.Reply) == "readx" && b.requests.count == 0, "the read executes first, and each request finishes once")
}
