package replica

import (
	"time"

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
			run.deadlines[index] = truncateTimestamp(delegate.header.time.Add(q.deadline - delegate.receivedAt))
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

// voidExpiredForward makes the first proposal of a delegate's backlog its own predecessor if it would become visible
// after its deadline. It cannot be dropped, since a stream has no gaps, but rule 8 then voids it at every replica.
func (s *stream) voidExpiredForward(now order.Timestamp) {
	s.forwardDeadlines = s.forwardDeadlines[len(s.forwardDeadlines)-len(s.backlog):]
	if p := s.backlog[0]; now.Add(s.role.Offset+time.Duration(p.timestamp)+s.epoch.getLeases().VisibilityDelay) >= s.forwardDeadlines[0] {
		p.predecessors = []proposalID{{s.epoch.number, s.id, s.getCount() + 1}}
	}
}
