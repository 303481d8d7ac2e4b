package replica

import "github.com/vurelia/onetrip/internal/execution/scheduler"

// This file connects the proposals to package scheduler.

func (p *proposal) getItem() scheduler.Item {
	return scheduler.Item{Position: p.getPosition(), Entry: &p.schedule}
}

func (r *Replica) enqueueProposal(p *proposal) {
	r.scheduler.Enqueue(&scheduler.Arrival[proposal]{
		Item: p.getItem(), Proposal: p, Keys: r.listQueuedKeys(p), IsRead: p.isRead, HasEarlyVotes: p.stream.epoch.configuration.Scheme.EarlyVotes,
	}, r.now.Monotonic)
}

// markCommitted enqueues p unless it is pending.
func (r *Replica) markCommitted(p *proposal) {
	if p.state = stateCommitted; !p.schedule.IsEnqueued() {
		r.enqueueProposal(p)
	}
	r.scheduler.MarkCommitted(&p.schedule)
}

func (r *Replica) listProposalSlots(p *proposal) []uint16 {
	return r.executor.machine.ListSlots(p.getCommand())
}

// PrefetchTicket identifies the reads that StateMachine.Prefetch started. It is zero if there are none.
type PrefetchTicket = int64

// delayScope says which candidates must wait.
type delayScope uint8

const (
	delayNone   delayScope = iota
	delayItself            // and those that follow it on its keys
	delayLater             // it and every later candidate, until the stable position rises or the running batch ends
)

// findDelay examines a candidate that leads the queues of its keys.
func (r *Replica) findDelay(p *proposal) delayScope {
	switch {
	case r.scheduler.FollowsGlobalProposal(p.getPosition()) || r.wouldOverfillJournal(p), r.executor.isBatchRunning && p.prefetchTicket != 0:
		return delayLater
	case r.isEarlyGlobalProposal(p) || p.prefetchTicket != 0 && !r.executor.machine.HasPrefetched(p.prefetchTicket, true):
		return delayItself
	case !r.transactions.suspension.IsEmpty():
		return r.findSuspensionDelay(p)
	}
	return delayNone
}

// isEarlyGlobalProposal reports whether p is global, and an earlier proposal is pending (rule 17).
func (r *Replica) isEarlyGlobalProposal(p *proposal) bool {
	return p == r.scheduler.FindGlobalProposal() && !r.positions.isNextAfterStable(p)
}

// cancelPrefetchWaits lets the next step execute the candidates whose rows are being read, and reports whether there are any.
func (r *Replica) cancelPrefetchWaits() (isCanceled bool) {
	for p := range r.scheduler.ListCandidates() {
		isCanceled, p.prefetchTicket = isCanceled || p.prefetchTicket != 0, 0
	}
	return isCanceled
}
