package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file orders a write that has timed out before the commands that follow its timeout (rule 7).

// deadlineMargin is the least time from the timestamp of a write to its deadline. A barrier read therefore needs only the
// closes that are this old. Those have usually arrived, even from a quiescent site. Every replica must use the same value.
const deadlineMargin = 250 * time.Millisecond

// maxExtraMargin covers the longest supported link, and leaves most of its timeout to a write under any RetryLead.
const maxExtraMargin = 500 * time.Millisecond

// getExtraMargin returns what e adds to deadlineMargin. With early votes no offset sends the closes in advance, so they are as old
// as the longest one-way delay, which RetryLead covers.
func (e *epoch) getExtraMargin() time.Duration {
	if e.configuration.Scheme.EarlyVotes {
		return min(e.configuration.Scheme.RetryLead, maxExtraMargin)
	}
	return 0
}

// convertDeadline returns the deadline of q by the protocol clock of reading. A forward step of that clock since the
// submission does not postpone it, because the monotonic clock may have stood still while the router timed q out.
func (q *request) convertDeadline(reading Clock) order.Timestamp {
	deadline := reading.Timestamp.Add(q.deadline - reading.Monotonic)
	if q.deadlineTimestamp != 0 {
		return min(deadline, q.deadlineTimestamp)
	}
	return deadline
}

// missesDeadline reports whether a command that is sent at deadline could precede a proposal of e at timestamp.
func (e *epoch) missesDeadline(timestamp order.Timestamp, isRead bool, deadline order.Timestamp) bool {
	margin := e.getLeases().VisibilityDelay
	if !isRead {
		margin = max(margin, deadlineMargin+e.getExtraMargin())
	}
	return timestamp.Add(margin) >= deadline
}

// voidLateProposal makes p, the first of the backlog of s, its own predecessor if its final timestamp misses its deadline.
// It cannot be dropped, since a stream has no gaps, but rule 8 then voids it at every replica.
func (r *Replica) voidLateProposal(s *stream, p *proposal) {
	var deadline order.Timestamp
	switch {
	case s.id.getSite() != r.site:
		s.forwardDeadlines = s.forwardDeadlines[len(s.forwardDeadlines)-len(s.backlog):]
		deadline = s.forwardDeadlines[0]
	case p.request != nil: // Otherwise rule 8 has voided it.
		deadline = p.request.convertDeadline(r.now)
	}
	if s.epoch.missesDeadline(p.timestamp, p.isRead, deadline) || r.exceedsSwitchLimit(s.epoch, p.timestamp) {
		p.predecessors = []proposalID{{s.epoch.number, s.id, s.getCount() + 1}}
	}
}

// computeTimeoutBound returns the timeout bound of a new barrier for reads and the local groups. It is zero if they have no
// client's read, which has a Deadline, so that no backup or slot migration depends on clocks.
func (r *Replica) computeTimeoutBound(reads []*request) order.Timestamp {
	isClientRead := func(q *request) bool { return q.Deadline != 0 }
	hasClientRead := slices.ContainsFunc(reads, isClientRead) ||
		slices.ContainsFunc(r.reads.local.groups, func(group localGroup) bool { return slices.ContainsFunc(group.reads, isClientRead) })
	if !hasClientRead || r.now.Timestamp == 0 {
		return 0
	}
	return r.now.Timestamp.Add(-deadlineMargin)
}

// holdsTimedOutProposals reports whether every proposal through the timeout bound of b is held or aborted. The replies to b
// name only those that a majority holds, whereas one that is still in transit can commit too.
func (r *Replica) holdsTimedOutProposals(b *barrier) bool {
	for _, e := range r.epochs.retained {
		isInUse := e.number >= r.positions.frontier.Epoch && e.number <= max(r.epochs.issuing, r.epochs.fenced)
		if isInUse && !r.positions.isFinished(e) && e.getHorizon() < b.timeoutBound.Add(-e.getExtraMargin()) {
			return false
		}
	}
	return true
}
