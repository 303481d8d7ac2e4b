package statemachine

import (
	"testing"

	"github.com/vurelia/onetrip/internal/frontend/waitqueue"
)

func TestExecutionSignalsTheWaiterOfItsKey(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	d.options.Waiters = new(waitqueue.Table)
	signalCount, probe := 0, compileLine(t, "LLEN queue")
	d.options.Waiters.AddWaiter([]uint16{probe.Slot}, probe.Keys, "list", 1, func() { signalCount++ })
	d.requireReply("RPUSH other job", ":1")
	if d.requireReply("RPUSH queue job", ":1"); signalCount != 1 {
		t.Errorf("signalCount is %d, expected 1", signalCount)
	}
}
