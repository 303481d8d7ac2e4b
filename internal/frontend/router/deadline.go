package router

import (
	"time"

	"github.com/vurelia/onetrip/internal/command"
)

// Every wait of an operation ends by its command.Operation.Deadline. See journal/design/request-deadline.md.
const (
	// RequestTimeout is the time from a request's arrival at the node to its deadline. The rest of the 4 s for a reply
	// covers tickInterval and the scheduling delays of a starved node.
	RequestTimeout = 3100 * time.Millisecond
	// MinExecutionTime before its deadline, an operation that has not started is refused. A write that started
	// later would often end with an unknown outcome.
	MinExecutionTime = 1200 * time.Millisecond
	// maxDriftPerTick lets link.clockOffset follow clocks whose rates differ.
	maxDriftPerTick = tickInterval / 1000
)

// convertDeadline returns the deadline of operation by the core's clock. One that has none arrives now.
func (c *core) convertDeadline(operation *command.Operation) time.Duration {
	if operation.Deadline.IsZero() {
		return c.now + RequestTimeout
	}
	return operation.Deadline.Sub(c.startTime)
}

func (c *core) isTooLateToStart(t *task) bool { return c.now >= t.deadline-MinExecutionTime }

// getNextHopDeadline is earlier by the period of the next hop's checks, so that its refusal precedes this node's timeout.
func (t *task) getNextHopDeadline() time.Duration { return t.deadline - tickInterval }
