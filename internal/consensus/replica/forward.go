package replica

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// A forwarded proposal gets its timestamp only when the delegate issues it. After its request has timed out, that would
// order it after writes that the client sent later. So the delegate issues it without effect (rule 7).

// forwardRun holds consecutive proposals that a site asks its delegate to issue.
type forwardRun struct {
	proposalRun
	// deadlines has the deadline of each proposal's request, by the delegate's clock.
	deadlines []order.Timestamp
}

// newForwardRun converts each deadline by the delegate's latest message, whose delay makes the result earlier.
// proposals are the first of unsent, or their copies with a partial payload.
func newForwardRun(proposals, unsent []*proposal, delegate *peer) forwardRun {
	run := forwardRun{proposalRun{first: proposals[0].getID(), proposals: proposals}, make([]order.Timestamp, len(proposals))}
	for index := range proposals {
		if q := unsent[index].request; q != nil { // Otherwise rule 8 has voided it.
			run.deadlines[index] = truncateTimestamp(q.convertDeadline(Clock{Monotonic: delegate.receivedAt, Timestamp: delegate.header.time}))
		}
	}
	return run
}

func (f format) serializeForwardRun(c *codec.Coder, run *forwardRun) {
	if f.serializeProposalRun(c, &run.proposalRun); c.IsDecoding() {
		run.deadlines = make([]order.Timestamp, len(run.proposals))
	}
	var previous order.Timestamp
	for index := range run.deadlines {
		serializeCoarseTimestamp(c, &run.deadlines[index], previous)
		previous = run.deadlines[index]
	}
}
