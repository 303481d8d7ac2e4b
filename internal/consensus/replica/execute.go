package replica

import "github.com/vurelia/onetrip/internal/consensus/order"

// advanceFrontier raises the position up to which every proposal is visible, and held or aborted. It offers the
// committed proposals that it passes for execution.
func (r *Replica) advanceFrontier() {
	for e := r.epochs.getEpoch(r.positions.frontier.Epoch); e != nil; e = r.epochs.getEpoch(e.number + 1) {
		horizon := e.getHorizon()
		if limit := r.getVisibleLimit(e); limit < horizon {
			if horizon == order.MaxTimestamp && e.leasesEndAt != 0 { // A seal would not shorten the wait of rule L5.
				r.progress.restartTimeout(r.now.Monotonic)
			}
			horizon = limit
		}
		r.positions.raiseFrontier(order.Position{Epoch: e.number, Timestamp: horizon})
		for index := range e.streams {
			s := &e.streams[index]
			for _, p := range s.getProposalsAfter(s.cleared) {
				if p.timestamp > r.positions.frontier.Timestamp {
					break
				}
				s.cleared = p.sequence
				r.scheduler.OfferCandidate(p.getItem())
			}
		}
		if r.positions.frontier != e.getEnd() {
			break
		}
	}
	r.counters.EarlyClearances += r.scheduler.ClearByEarlyVotes(r.getFrontierLimit(), (*proposal).isClearedByEarlyVotes)
}

// executeAndAdvance executes proposals and raises the stable position, until neither enables more of the other,
// execution pauses, or the driver takes a batch.
func (r *Replica) executeAndAdvance() {
	for sliceEnd := r.executor.slicer.startTimeSlice(); ; {
		r.buildBatch()
		previous, taskCount := r.positions.stable, len(r.executor.nextWork.tasks)
		if r.offerBatch(sliceEnd) {
			return
		}
		r.executor.runTasks()
		r.endBatch()
		if r.finishBatch(); r.executor.isPaused || !r.scheduler.HasCandidates() || taskCount == 0 && r.positions.stable == previous {
			return
		}
	}
}

// buildBatch adds each committed proposal that no conflicting proposal, known or possible, can still precede.
func (r *Replica) buildBatch() {
	if r.positions.frontier.Timestamp > r.getFrontierLimit() { // Rule L1, after rule L7 has raised the frontier.
		return
	}
	var delayed []*proposal
	r.scheduler.PrefetchCandidates(r.executor.batchLimit)
	for scope := delayNone; r.scheduler.HasCandidates() && len(r.executor.nextWork.tasks) < r.executor.batchLimit && scope != delayLater; {
		p := r.scheduler.PopCandidate()
		if isReady := p != nil && p.schedule.LeadsAllQueues(); !isReady {
			continue
		}
		if scope = r.findDelay(p); scope == delayNone {
			r.addTask(p)
		} else {
			delayed = append(delayed, p)
		}
	}
	for _, p := range delayed {
		r.scheduler.OfferCandidate(p.getItem())
	}
	if r.transactions.isUsed && len(r.executor.nextWork.tasks) < r.executor.batchLimit {
		r.addForecastTask()
	}
}

func (r *Replica) countExecution(p *proposal) {
	var conflictCount uint64
	if p.schedule.HasConflict() {
		conflictCount = 1
	}
	if position := p.getPosition(); r.progress.executedPosition.IsBefore(position) {
		r.progress.executedPosition = position
	}
	r.counters.Executions++
	r.counters.ConflictExecutions += conflictCount
	if p.request == nil || !p.request.IsBackground {
		r.traffic.siteWrites[p.stream.id.getSite()]++
		r.traffic.clientConflicts += conflictCount
	}
}

// resolveProposal gives p its final state, and unblocks the proposals and the request that wait for it.
func (r *Replica) resolveProposal(p *proposal, state proposalState) {
	p.state = state
	r.scheduler.Dequeue(&p.schedule)
	if p.involvesTransaction() {
		r.recordResolution(p)
	}
	if state == stateNoEffect {
		r.transactions.inputLog.AddProposal(p.keys, p.isPiece)
	}
	if p.request != nil {
		r.resolveAttempt(p.request, state)
	}
}

// advanceStable raises the position up to which every proposal is executed or aborted. During a pause the frontier
// can be at the end of an epoch that has a known successor.
func (r *Replica) advanceStable() {
	previous := r.positions.stable
	for e := r.epochs.getEpoch(r.positions.stable.Epoch); e != nil && e.number <= r.positions.frontier.Epoch; e = r.epochs.getEpoch(e.number + 1) {
		position := e.getEnd()
		if r.positions.frontier.Epoch == e.number {
			position = r.positions.frontier
		}
		for index := range e.streams {
			if p := e.streams[index].findFirstPending(); p != nil {
				position.Timestamp = min(position.Timestamp, p.timestamp-1)
			}
		}
		if r.positions.stable.Epoch < e.number {
			r.outcomes = outcomeTables{previous: r.outcomes.current}
		}
		if r.positions.raiseStable(position) {
			r.outcomes.current.extendThrough(e, position.Timestamp)
		}
		if r.positions.stable != e.getEnd() {
			break
		}
	}
	if r.positions.stable != previous {
		r.progress.recordAdvance(r.now.Monotonic)
	}
}

func (s *stream) findFirstPending() *proposal {
	for _, p := range s.getProposalsAfter(s.resolved) {
		if p.isPending() || p.isInBatch {
			return p
		}
		s.resolved = p.sequence
	}
	return nil
}
