package scheduler

import (
	"iter"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A committed proposal stays a candidate until it executes, and each step examines the candidates in position order.
// So no cause of delay needs a list of its own, or an event that offers a proposal again.

// candidateHeap has the lowest position first. container/heap would allocate each element.
type candidateHeap []Item

func (h *candidateHeap) pushCandidate(p Item) {
	*h, p.isCandidate = append(*h, Item{}), true
	h.siftUp(len(*h)-1, p)
}

// siftUp fills the vacant leaf at index.
func (h candidateHeap) siftUp(index int, added Item) {
	for ; index > 0 && added.Position.IsBefore(h[(index-1)/2].Position); index = (index - 1) / 2 {
		h[index] = h[(index-1)/2]
	}
	h[index] = added
}

func (h *candidateHeap) popCandidate() Item {
	heap, index, last := *h, 0, len(*h)-1
	first := heap[0]
	for child := 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last && heap[child+1].Position.IsBefore(heap[child].Position) {
			child++
		}
		heap[index] = heap[child]
	}
	heap.siftUp(index, heap[last])
	heap[last], *h, first.isCandidate = Item{}, heap[:last], false
	return first
}

// MarkCommitted records the commit of the pending proposal p. OfferCandidate must follow, unless the frontier has yet to pass p.
func (s *Scheduler[P]) MarkCommitted(p *Entry) {
	if !p.isEnqueued {
		failInvariant("a proposal is committed while it is not pending")
	}
	p.isCommitted = true
}

// OfferCandidate ignores a proposal that is not executable. The caller offers it again at its commit, and when the frontier passes it.
func (s *Scheduler[P]) OfferCandidate(p Item) {
	if !p.isCandidate && s.IsExecutable(p) {
		s.candidates.pushCandidate(p)
	}
}

// IsExecutable reports whether p is committed, and no unknown proposal can precede it on its keys.
func (s *Scheduler[P]) IsExecutable(p Item) bool {
	return p.isCommitted && (p.isCleared || !s.frontier.IsBefore(p.Position))
}

// HasCandidates reports whether PopCandidate may be called.
func (s *Scheduler[P]) HasCandidates() bool { return len(s.candidates) > 0 }

// GetFirstCandidate returns the lowest position of a candidate, or zero. That proposal may have been dequeued since its offer.
func (s *Scheduler[P]) GetFirstCandidate() order.Position {
	if len(s.candidates) == 0 {
		return order.Position{}
	}
	return s.candidates[0].Position
}

// PopCandidate removes the first candidate, and returns nil if that is no longer executable. A proposal that does not lead
// all its queues is offered again once it does. The caller must offer any other that it does not execute.
func (s *Scheduler[P]) PopCandidate() *P {
	if p := s.candidates.popCandidate(); s.IsExecutable(p) {
		return s.GetProposal(p.Entry)
	}
	return nil
}

// ListCandidates returns the pending candidates, in no order.
func (s *Scheduler[P]) ListCandidates() iter.Seq[*P] {
	return func(yield func(*P) bool) {
		for _, p := range s.candidates {
			if p.isEnqueued && !yield(s.GetProposal(p.Entry)) {
				return
			}
		}
	}
}

// AwaitEarlyVotes makes ClearByEarlyVotes examine the committed proposal p until the frontier passes it.
func (s *Scheduler[P]) AwaitEarlyVotes(p Item) {
	s.uncleared, p.isUncleared = append(s.uncleared, p), true
}

// ClearByEarlyVotes offers the proposals that may execute ahead of the frontier, through visibleLimit. hasEnoughVotes reports
// whether the early votes on a proposal exclude every unknown proposal of its epoch that conflicts with it and precedes it.
func (s *Scheduler[P]) ClearByEarlyVotes(visibleLimit order.Timestamp, hasEnoughVotes func(*P) bool) (clearedCount uint64) {
	s.uncleared = slices.DeleteFunc(s.uncleared, func(p Item) bool {
		if !p.isCommitted || !s.frontier.IsBefore(p.Position) {
			p.isUncleared = false
			return true
		}
		if p.Position.Timestamp > visibleLimit {
			return false
		}
		// Early votes exclude neither a global proposal, which has other keys, nor one of an earlier epoch.
		if pending := s.getPending(p.Entry); !s.frontier.AddGlobalDelay().IsBefore(p.Position) && !order.IsSlotWide(pending.keys) && hasEnoughVotes(pending.proposal) {
			p.isCleared, p.isUncleared = true, false
			s.OfferCandidate(p)
			clearedCount++
		}
		return p.isCleared
	})
	return clearedCount
}
