package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/order"
)

// maxCurrentAge is the age of the stable position up to which a replica counts as current. It exceeds a wide-area round trip.
const maxCurrentAge = 500 * time.Millisecond

// advanceFrontier raises the position up to which every proposal is held or aborted, and offers the
// committed proposals that it passes for execution.
func (r *Replica) advanceFrontier() {
	for e := r.getEpoch(r.frontier.Epoch); e != nil; e = r.getEpoch(e.number + 1) {
		horizon := order.MaxTimestamp
		for index := range e.streams {
			horizon = min(horizon, e.streams[index].horizon)
		}
		if position := (order.Position{Epoch: e.number, Timestamp: horizon}); r.frontier.IsBefore(position) {
			r.frontier = position
		}
		for index := range e.streams {
			s := &e.streams[index]
			for _, p := range s.getProposalsAfter(s.cleared) {
				if p.timestamp > r.frontier.Timestamp {
					break
				}
				s.cleared = p.sequence
				if p.state == stateCommitted {
					r.runnable = appendCandidate(r.runnable, p)
				}
			}
		}
		if r.frontier != e.getEnd() {
			break
		}
	}
	r.uncleared = slices.DeleteFunc(r.uncleared, func(p *proposal) bool {
		if p.state != stateCommitted || !r.frontier.IsBefore(p.getPosition()) {
			return true
		}
		// Early votes exclude neither a global proposal, which has other keys, nor one of an earlier epoch.
		if !r.frontier.AddGlobalDelay().IsBefore(p.getPosition()) && p.isClearedByEarlyVotes() {
			p.isCleared = true
			r.runnable = appendCandidate(r.runnable, p)
			r.counters.EarlyClearances++
		}
		return p.isCleared
	})
}

// appendCandidate adds p to the candidates for execution, unless it is among them. Examining it costs
// time for each of its keys, and each of those keys can offer it.
func appendCandidate(candidates []*proposal, p *proposal) []*proposal {
	if p.isCandidate {
		return candidates
	}
	p.isCandidate = true
	return append(candidates, p)
}

// executeProposals executes each committed proposal that no conflicting proposal, known or possible,
// can still precede.
func (r *Replica) executeProposals(sliceEnd time.Duration) {
	index := 0
	r.isExecutionPaused = false
	for prefetchedCount := 0; index < len(r.runnable) && !r.isExecutionPaused; index++ {
		if index == prefetchedCount {
			prefetchedCount = min(index+prefetchBatchSize, len(r.runnable))
			r.prefetchCandidates(r.runnable[index:prefetchedCount])
		}
		p := r.runnable[index]
		p.isCandidate = false
		if r.isExecutable(p) && p.leadsAllQueues() && !r.deferByGlobalOrder(p) && !r.postponeForPrefetch(p) && !r.deferByJournalSize(p) {
			if !r.prepareExecution(p) {
				p.isCandidate, r.isExecutionPaused = true, true
				break
			}
			r.executeProposal(p)
			r.isExecutionPaused = index+1 < len(r.runnable) && r.shouldPause(sliceEnd)
		}
	}
	r.runnable = slices.Delete(r.runnable, 0, index)
}

// isExecutable reports whether p is committed, and no unknown proposal can precede it on its keys.
func (r *Replica) isExecutable(p *proposal) bool {
	return p.state == stateCommitted && (p.isCleared || !r.frontier.IsBefore(p.getPosition()))
}

func (r *Replica) executeProposal(p *proposal) {
	for _, predecessor := range p.predecessors {
		if !r.hasTakenEffect(predecessor) {
			r.counters.VoidedSuccessors++
			r.resolveProposal(p, stateNoEffect)
			return
		}
	}
	request := p.request
	reply, undeclared := r.machine.Execute(p.getPosition(), p.keys, p.payload, request != nil && !request.isAnswered)
	if len(undeclared) > 0 {
		if request != nil {
			request.Keys = normalizeKeys(slices.Concat(request.Keys, undeclared))
		}
		r.counters.UndeclaredKeys++
		r.resolveProposal(p, stateNoEffect)
		return
	}
	if !p.isRead {
		r.countExecution(p)
	}
	if request != nil {
		request.hasConflict = p.hasConflict
		request.deliverResult(OutcomeExecuted, reply)
	}
	r.resolveProposal(p, stateExecuted)
}

func (r *Replica) countExecution(p *proposal) {
	var conflictCount uint64
	if p.hasConflict {
		conflictCount = 1
	}
	r.counters.Executions++
	r.counters.ConflictExecutions += conflictCount
	if p.request == nil || !p.request.IsBackground {
		r.siteWrites[p.stream.id.getSite()]++
		r.clientConflicts += conflictCount
	}
}

// resolveProposal gives p its final state, and unblocks the proposals and the request that wait for it.
func (r *Replica) resolveProposal(p *proposal, state proposalState) {
	p.state = state
	r.runnable = r.keys.dequeue(p, r.runnable)
	r.releaseDeferred(p)
	if p.request != nil {
		r.resolveAttempt(p.request, state)
	}
}

// advanceStable raises the position up to which every proposal is executed or aborted. During a pause the frontier
// can be at the end of an epoch that has a known successor.
func (r *Replica) advanceStable() {
	previous := r.stable
	for e := r.getEpoch(r.stable.Epoch); e != nil && e.number <= r.frontier.Epoch; e = r.getEpoch(e.number + 1) {
		position := e.getEnd()
		if r.frontier.Epoch == e.number {
			position = r.frontier
		}
		for index := range e.streams {
			if p := e.streams[index].findFirstPending(); p != nil {
				position.Timestamp = min(position.Timestamp, p.timestamp-1)
			}
		}
		if r.stable.Epoch < e.number {
			r.outcomes = outcomeTables{previous: r.outcomes.current}
		}
		if r.stable.IsBefore(position) {
			r.stable = position
			r.outcomes.current.extendThrough(e, position.Timestamp)
		}
		if r.stable != e.getEnd() {
			break
		}
	}
	if r.stable != previous {
		r.progressAt, r.advancedAt = r.now.Monotonic, r.now.Monotonic
		if r.stable.Epoch == r.getLatestEpochNumber() && r.hasQuorum() && !r.hasBacklog() {
			r.updateCurrentAt()
		}
	}
}

// updateCurrentAt deducts the excess age of the stable position, since the messages that raised it may have
// waited for long in a socket. The start and the end of an epoch have no meaningful timestamp.
func (r *Replica) updateCurrentAt() {
	if timestamp := r.stable.Timestamp; r.now.Timestamp != 0 && timestamp > 0 && timestamp != order.MaxTimestamp {
		r.currentAt = max(r.currentAt, r.now.Monotonic-max(r.now.Timestamp.Sub(timestamp)-maxCurrentAge, 0))
	}
}

func (s *stream) findFirstPending() *proposal {
	for _, p := range s.getProposalsAfter(s.resolved) {
		if p.isPending() {
			return p
		}
		s.resolved = p.sequence
	}
	return nil
}
