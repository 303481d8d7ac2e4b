package scheduler

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

// These functions affect only speed. Each loop follows one more pointer; see package cacheline.

// maxPrefetchedKeys bounds the keys whose memory is prefetched together, so that it fits the processor's cache.
const maxPrefetchedKeys = 128

// prefetchedQueueBytes is the part of a queue that an insertion or a removal is expected to access.
const prefetchedQueueBytes = 128

// PrefetchOwners prepares for Enqueue, GetQueue or PrefetchQueues.
func (s *Scheduler[P]) PrefetchOwners(keys []order.KeyHash) {
	var burst cacheline.Burst
	for _, hash := range keys {
		burst.AddLine(cacheline.GetAddress(s.owners.getBucket(hash)))
	}
	burst.PrefetchLines()
}

// PrefetchQueues follows PrefetchOwners, and prepares for Enqueue on those of keys that have a queue.
func (s *Scheduler[P]) PrefetchQueues(keys []order.KeyHash) {
	var burst cacheline.Burst
	var hashes [maxPrefetchedKeys]order.KeyHash
	hashCount := 0
	for index := 0; index < len(keys) && hashCount < len(hashes); index++ {
		if hash := keys[index]; s.owners.getBucket(hash).stateCount > 0 {
			hashes[hashCount], hashCount = hash, hashCount+1
			burst.AddLine(s.states.GetHomeAddress(uint64(hash)))
		}
	}
	burst.PrefetchLines()
	states := make([]*keyState, 0, maxPrefetchedKeys)
	for _, hash := range hashes[:hashCount] {
		if state := s.states.Find(uint64(hash), nil); state != nil {
			cacheline.AddObject(&burst, state)
			states = append(states, state)
		}
	}
	burst.PrefetchLines()
	for _, state := range states {
		burst.AddRange(cacheline.GetSliceAddress(state.queue[max(len(state.queue)-maxShiftedLength, 0):]), prefetchedQueueBytes)
	}
	burst.PrefetchLines()
}

// PrefetchCandidates prepares for PopCandidate and Dequeue of up to limit proposals.
func (s *Scheduler[P]) PrefetchCandidates(limit int) {
	candidates := s.candidates[:min(len(s.candidates), limit)]
	var burst cacheline.Burst
	for _, p := range candidates {
		cacheline.AddObject(&burst, p.Entry)
	}
	burst.PrefetchLines()
	for _, p := range candidates {
		if pending := s.owners.findArrival(p.arrivalNumber); pending != nil {
			cacheline.AddObject(&burst, pending.proposal)
		}
		burst.AddLine(cacheline.GetSliceAddress(p.keyStates))
	}
	burst.PrefetchLines()
	for _, p := range candidates {
		for _, state := range p.keyStates[:min(len(p.keyStates), maxPrefetchedKeys)] {
			cacheline.AddObject(&burst, state)
		}
	}
	burst.PrefetchLines()
	for _, p := range candidates {
		for _, state := range p.keyStates[:min(len(p.keyStates), maxPrefetchedKeys)] {
			if len(state.queue) > inlineQueueLength {
				burst.AddRange(cacheline.GetSliceAddress(state.queue), prefetchedQueueBytes)
			} else { // for dropState
				burst.AddLine(s.states.GetHomeAddress(uint64(state.hash)))
				burst.AddLine(cacheline.GetAddress(s.owners.getBucket(state.hash)))
			}
		}
	}
	burst.PrefetchLines()
}
