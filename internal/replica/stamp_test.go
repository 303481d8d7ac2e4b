package replica

import (
	"slices"
	"testing"
)

// stampingMachine appends stamp to each proposed payload, and defers it while stamp is empty.
type stampingMachine struct {
	StateMachine
	stamp string
}

func (m *stampingMachine) StampPayload(payload []byte) ([]byte, bool) {
	return slices.Concat(payload, []byte(m.stamp)), m.stamp != ""
}

func TestEachAttemptWaitsForItsOwnStamp(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	machine := &stampingMachine{StateMachine: a.machine}
	a.machine = machine
	a.submitRequest("x")
	exchangeMessages(a, b, c)
	b.requireValue("")

	machine.stamp = "1"
	a.sendTo()
	passCloseDeadline(b, c)
	machine.stamp = "2"
	exchangeMessages(a, b, c)
	passCloseDeadline(a, b, c)
	b.requireValue("x2")
}
