package replica

import "github.com/vurelia/onetrip/internal/order"

// This file orders global proposals against all others (rule 17).

// findGlobalProposal returns the first pending global proposal, or nil.
func (r *Replica) findGlobalProposal() *proposal {
	if queue := r.keys.getQueue(order.GlobalKey); len(queue) > 0 {
		return queue[0]
	}
	return nil
}

// isNextAfterStable reports whether every proposal before p is executed or aborted.
func (r *Replica) isNextAfterStable(p *proposal) bool {
	return r.stable == order.Position{Epoch: p.stream.epoch.number, Timestamp: p.timestamp - 1}
}

// deferByGlobalOrder reports whether p, which could otherwise execute, must wait. It is offered again later.
func (r *Replica) deferByGlobalOrder(p *proposal) bool {
	global := r.findGlobalProposal()
	if global == nil {
		return false
	}
	if global == p {
		return !r.isNextAfterStable(p)
	}
	isDeferred := global.getPosition().AddGlobalDelay().IsBefore(p.getPosition())
	if isDeferred {
		r.deferred, r.deferredBehind = append(r.deferred, p), global
	}
	return isDeferred
}

// releaseDeferred offers the proposals that waited for resolved.
func (r *Replica) releaseDeferred(resolved *proposal) {
	if resolved != r.deferredBehind {
		return
	}
	for _, p := range r.deferred {
		r.runnable = appendCandidate(r.runnable, p)
	}
	r.deferred, r.deferredBehind = nil, nil
}

// executeAndAdvance executes proposals and raises the stable position, until neither enables more of the other, or execution pauses.
func (r *Replica) executeAndAdvance() {
	sliceEnd := r.startTimeSlice()
	for hasCandidates := true; hasCandidates; hasCandidates = len(r.runnable) > 0 && !r.isExecutionPaused {
		r.executeProposals(sliceEnd)
		r.advanceStable()
		r.offerIfNextAfterStable(r.findGlobalProposal())
		r.drainJournal(sliceEnd)
	}
}

// offerIfNextAfterStable makes p a candidate if it is not nil, and can execute in position order.
func (r *Replica) offerIfNextAfterStable(p *proposal) {
	if p != nil && r.isExecutable(p) && r.isNextAfterStable(p) && p.leadsAllQueues() {
		r.runnable = appendCandidate(r.runnable, p)
	}
}
