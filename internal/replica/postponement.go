package replica

import "slices"

// This file keeps a step from waiting for the disk: a proposal whose rows are being read stays first in the queues of its keys,
// and those on other keys proceed. None of this affects safety.

// PrefetchTicket identifies the reads that StateMachine.Prefetch started. It is zero if there are none.
type PrefetchTicket = int64

// postponeForPrefetch reports whether p, which could otherwise execute, must wait for its rows.
func (r *Replica) postponeForPrefetch(p *proposal) bool {
	if p.prefetchTicket == 0 || r.machine.HasPrefetched(p.prefetchTicket) {
		return false
	}
	r.postponed = appendCandidate(r.postponed, p)
	return true
}

// resumePostponed offers the proposals whose rows have arrived.
func (r *Replica) resumePostponed() {
	r.postponed = slices.DeleteFunc(r.postponed, func(p *proposal) bool {
		isReady := p.prefetchTicket == 0 || r.machine.HasPrefetched(p.prefetchTicket)
		if isReady {
			r.runnable = append(r.runnable, p)
		}
		return isReady
	})
}

// cancelPostponement lets the next step execute the postponed proposals, and reports whether there are any.
func (r *Replica) cancelPostponement() bool {
	for _, p := range r.postponed {
		p.prefetchTicket = 0
	}
	return len(r.postponed) > 0
}
