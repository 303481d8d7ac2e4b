package scheduler

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

// These functions affect only speed. Each loop follows one more pointer; see package cacheline.

// maxPrefetchedKeys bounds the keys whose memory is prefetched together, so that it fits the processor's cache.
const maxPrefetchedKeys = 64

// PrefetchOwners prepares for Enqueue, GetQueue or PrefetchStates.
func (s *Scheduler[P]) PrefetchOwners(keys []order.KeyHash) {
	var burst cacheline.Burst
	for _, hash := range keys {
		burst.AddLine(cacheline.GetAddress(s.owners.getBucket(hash)))
	}
	burst.PrefetchLines()
}

// PrefetchStates prepares for PrefetchQueues, which must follow a series of calls.
func (s *Scheduler[P]) PrefetchStates(keys []order.KeyHash) {
	for _, hash := range keys[:min(len(keys), maxPrefetchedKeys-len(s.prefetchedStates))] {
		if state := s.findState(s.owners.getBucket(hash), hash); state != nil {
			cacheline.Prefetch(state)
			s.prefetchedStates = append(s.prefetchedStates, state)
		}
	}
}

// PrefetchQueues prepares for Enqueue on the keys of PrefetchStates.
func (s *Scheduler[P]) PrefetchQueues() {
	for _, state := range s.prefetchedStates {
		cacheline.PrefetchSlice(state.queue[max(len(state.queue)-maxShiftedLength, 0):])
	}
	s.prefetchedStates = s.prefetchedStates[:0]
}

// PrefetchCandidates prepares for PopCandidate and Dequeue of up to limit proposals.
func (s *Scheduler[P]) PrefetchCandidates(limit int) {
	candidates := s.candidates[:min(len(s.candidates), limit)]
	for _, p := range candidates {
		cacheline.Prefetch(p.Entry)
	}
	for _, p := range candidates {
		if pending := s.owners.findArrival(p.arrivalNumber); pending != nil {
			cacheline.Prefetch(pending.proposal)
		}
		cacheline.PrefetchSlice(p.keyStates)
	}
	for _, p := range candidates {
		for _, state := range p.keyStates[:min(len(p.keyStates), maxPrefetchedKeys)] {
			cacheline.Prefetch(state)
		}
	}
	for _, p := range candidates {
		for _, state := range p.keyStates[:min(len(p.keyStates), maxPrefetchedKeys)] {
			cacheline.PrefetchSlice(state.queue)
		}
	}
}
