package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A committed proposal stays a candidate until it executes, and each step examines the candidates in position order.
// So no cause of delay needs a list of its own, or an event that offers a proposal again.

// candidateHeap has the lowest position first. container/heap would allocate each element.
type candidateHeap []queuedProposal

func (h *candidateHeap) pushCandidate(p *proposal) {
	*h, p.isCandidate = append(*h, queuedProposal{}), true
	h.siftUp(len(*h)-1, queuedProposal{p.getPosition(), p})
}

// siftUp fills the vacant leaf at index.
func (h candidateHeap) siftUp(index int, added queuedProposal) {
	for ; index > 0 && added.position.IsBefore(h[(index-1)/2].position); index = (index - 1) / 2 {
		h[index] = h[(index-1)/2]
	}
	h[index] = added
}

func (h *candidateHeap) popCandidate() *proposal {
	heap, index, last := *h, 0, len(*h)-1
	first := heap[0].proposal
	for child := 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last && heap[child+1].position.IsBefore(heap[child].position) {
			child++
		}
		heap[index] = heap[child]
	}
	heap.siftUp(index, heap[last])
	heap[last], *h, first.isCandidate = queuedProposal{}, heap[:last], false
	return first
}

// scheduler orders the pending proposals on their keys, and finds those that may execute.
type scheduler struct {
	positions  *positions
	keys       keyTable
	candidates candidateHeap
	uncleared  []*proposal // own, committed and above the frontier
}

// offerCandidate ignores a proposal that is not executable. Its commit or the frontier offers it again.
func (s *scheduler) offerCandidate(p *proposal) {
	if !p.isCandidate && s.isExecutable(p) {
		s.candidates.pushCandidate(p)
	}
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
	case r.scheduler.followsGlobalProposal(p) || r.wouldOverfillJournal(p), r.executor.isBatchRunning && p.prefetchTicket != 0:
		return delayLater
	case r.scheduler.isEarlyGlobalProposal(p) || p.prefetchTicket != 0 && !r.executor.machine.HasPrefetched(p.prefetchTicket):
		return delayItself
	case len(r.transactions.suspension.queue) > 0:
		return r.findSuspensionDelay(p)
	}
	return delayNone
}

// cancelPrefetchWaits lets the next step execute the candidates whose rows are being read, and reports whether there are any.
func (s *scheduler) cancelPrefetchWaits() (isCanceled bool) {
	for _, p := range s.candidates {
		isCanceled, p.prefetchTicket = isCanceled || p.prefetchTicket != 0, 0
	}
	return isCanceled
}

// clearByEarlyVotes offers the proposals that may execute ahead of the frontier, through visibleLimit.
func (s *scheduler) clearByEarlyVotes(visibleLimit order.Timestamp) (clearedCount uint64) {
	s.uncleared = slices.DeleteFunc(s.uncleared, func(p *proposal) bool {
		if p.state != stateCommitted || !s.positions.frontier.IsBefore(p.getPosition()) {
			p.isUncleared = false
			return true
		}
		if p.timestamp > visibleLimit {
			return false
		}
		// Early votes exclude neither a global proposal, which has other keys, nor one of an earlier epoch.
		if !s.positions.frontier.AddGlobalDelay().IsBefore(p.getPosition()) && !isSlotWide(p.keys) && p.isClearedByEarlyVotes() {
			p.isCleared, p.isUncleared = true, false
			s.offerCandidate(p)
			clearedCount++
		}
		return p.isCleared
	})
	return clearedCount
}

// isExecutable reports whether p is committed, and no unknown proposal can precede it on its keys.
func (s *scheduler) isExecutable(p *proposal) bool {
	return p.state == stateCommitted && (p.isCleared || !s.positions.frontier.IsBefore(p.getPosition()))
}
