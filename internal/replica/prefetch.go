package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cacheline"
)

// These functions affect only speed. Each loop follows one more pointer; see package cacheline.

// prefetchBatchSize bounds the commands whose memory is prefetched together, so that it fits the processor's cache.
const prefetchBatchSize = 64

func (r *Replica) prefetchArrivals(proposals []*proposal) {
	for _, p := range proposals {
		r.keys.prefetchSlots(p.keys)
	}
}

func (r *Replica) prefetchCandidates(candidates []*proposal) {
	for _, p := range candidates {
		cacheline.Prefetch(p)
	}
	var storage [prefetchBatchSize]*proposal
	executable, payloads := storage[:0], r.prefetchedPayloads[:0]
	for _, p := range candidates {
		if p.prefetchedAt != r.now.Monotonic && r.isExecutable(p) {
			executable = append(executable, p)
			cacheline.PrefetchSlice(p.payload)
			cacheline.Prefetch(p.request)
			cacheline.PrefetchSlice(p.keys)
			cacheline.PrefetchSlice(p.keyStates)
		}
	}
	for _, p := range executable {
		for _, state := range p.keyStates[:min(len(p.keyStates), prefetchBatchSize)] {
			cacheline.Prefetch(state)
		}
	}
	for _, p := range executable {
		if slices.ContainsFunc(p.keyStates, func(state *keyState) bool { return !r.isExecutable(state.queue[0]) }) {
			continue // It cannot execute in this step.
		}
		p.prefetchedAt, payloads = r.now.Monotonic, append(payloads, p.payload)
		r.keys.prefetchSlots(p.keys)
		if p.request != nil {
			r.prefetchSessionSlots(p.request)
		}
	}
	r.prefetchRows(payloads)
}

// prefetchReads prepares for findReadLimit and tryRead.
func (r *Replica) prefetchReads(reads []*request) {
	for _, q := range reads {
		cacheline.Prefetch(q)
	}
	payloads := r.prefetchedPayloads[:0]
	for _, q := range reads {
		cacheline.PrefetchSlice(q.Keys)
		cacheline.PrefetchSlice(q.Claims)
		cacheline.PrefetchSlice(q.Payload)
		if !q.isProposal {
			payloads = append(payloads, q.Payload)
		}
	}
	for _, q := range reads {
		r.keys.prefetchSlots(q.Keys)
		r.prefetchSessionSlots(q)
	}
	r.prefetchRows(slices.CompactFunc(payloads, func(a, b []byte) bool { return string(a) == string(b) }))
}

func (r *Replica) prefetchRows(payloads [][]byte) {
	if len(payloads) > 0 {
		r.machine.PrefetchMemory(payloads)
	}
	clear(payloads)
}

func (r *Replica) prefetchSessionSlots(q *request) {
	for _, key := range q.Keys[:min(len(q.Keys), prefetchBatchSize)] {
		r.sessions.Prefetch(hashSessionKey(q.Session, key))
	}
}
