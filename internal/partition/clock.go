package partition

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/machine"
	"github.com/vurelia/onetrip/internal/order"
)

// timedMachine is the replica's state machine: a Machine, and the interval of the loop's current step. That is read
// after the step's requests arrived, so its Latest is not before any of them was sent.
type timedMachine struct {
	*machine.Machine
	now       *order.Interval
	boundTime func(order.Uptime) order.Timestamp
}

// Read implements replica.StateMachine.
func (m timedMachine) Read(payload []byte) (reply []byte, ok bool) {
	now := *m.now
	now.BoundTime = m.boundTime
	return m.Machine.Read(now, payload)
}

// StampPayload implements replica.StateMachine.
func (m timedMachine) StampPayload(payload []byte) (stamped []byte, ok bool) {
	return command.StampPayload(*m.now, payload)
}
