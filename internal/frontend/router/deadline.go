package router

import (
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
)

// maxDriftPerTick lets link.clockOffset follow clocks whose rates differ.
const maxDriftPerTick = tickInterval / 1000

// convertDeadline returns the deadline of operation by the core's clock. One that has none arrives now.
func (c *core) convertDeadline(compiled *command.Operation) time.Duration {
	if compiled.Deadline.IsZero() {
		return c.now + operation.RequestTimeout
	}
	return compiled.Deadline.Sub(c.startTime)
}

func (c *core) isTooLateToStart(t *task) bool { return c.now >= t.deadline-operation.MinExecutionTime }

// getNextHopDeadline is earlier by the period of the next hop's checks, so that its refusal precedes this node's timeout.
func (t *task) getNextHopDeadline() time.Duration { return t.deadline - tickInterval }
