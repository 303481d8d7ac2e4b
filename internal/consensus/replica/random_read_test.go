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
