package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestRandomReadsShareNoEvaluation(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	machine := &echoMachine{logMachine: a.state}
	a.executor.machine = machine
	for _, payload := range []string{"p", "p", "random", "random", "random"} {
		a.Submit(a.getClock(), Request{Session: SessionID{1, 1}, IsRead: true, Keys: []order.KeyHash{1}, Payload: []byte(payload), Done: func(Result) {}})
	}
	if exchangeMessages(a, b, c); machine.readCount != 4 {
		t.Errorf("%d evaluations, expected 4", machine.readCount)
	}
}

func TestScriptsOfOneStepHaveDistinctMicroseconds(t *testing.T) {
	const scriptCount = 20
	a, b, c := startNodes(t, buildTestPlan(false))
	machine := &positionMachine{logMachine: a.state, microseconds: map[order.Timestamp]bool{}}
	a.executor.machine = machine
	for index := range uint64(scriptCount) {
		a.Submit(a.getClock(), Request{Session: SessionID{1, index + 1}, MayBecomeSlotWide: true, Keys: []order.KeyHash{1}, Payload: []byte("x"), Done: func(Result) {}})
	}
	exchangeMessages(a, b, c)
	passCloseDeadline(a, b, c)
	if exchangeMessages(a, b, c); len(machine.microseconds) != scriptCount {
		t.Errorf("%d scripts executed in %d distinct microseconds", scriptCount, len(machine.microseconds))
	}
}

// positionMachine records the microsecond of each execution.
type positionMachine struct {
	*logMachine
	microseconds map[order.Timestamp]bool
}

func (m *positionMachine) Execute(position order.Position, keys []order.KeyHash, payload []byte, needsReply bool) ([]byte, []order.KeyHash) {
	m.microseconds[position.Timestamp/1000] = true
	return m.logMachine.Execute(position, keys, payload, needsReply)
}
