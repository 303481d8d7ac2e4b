package replica

import "github.com/vurelia/onetrip/internal/platform/cacheline"

// In the steady state a replica reuses its objects and queues. See journal/design/replication-allocations.md.

const (
	// maxFreeProposals bounds a proposalPool. Further proposals are left to the garbage collector.
	maxFreeProposals = 1 << 13
	// proposalLookahead is how many proposals ahead a loop prefetches.
	proposalLookahead = 4
	// The storage of a queue holds from 2 to maxQueueSpareFactor times the sum of its length and minQueueSpare.
	minQueueSpare, maxQueueSpareFactor = 32, 8
)

// proposalPool holds zero proposals.
type proposalPool []*proposal

// allocateProposal returns a zero proposal. pool may be nil.
func (pool *proposalPool) allocateProposal() (p *proposal) {
	if pool == nil || len(*pool) == 0 {
		return new(proposal)
	}
	free, last := *pool, len(*pool)-1
	cacheline.Prefetch(free[max(last-proposalLookahead, 0)])
	p, free[last], *pool = free[last], nil, free[:last]
	return p
}

// releaseProposal takes an archived proposal, unless a list still refers to it, as after a snapshot has resolved it.
// No key queue does, since each starts with a pending proposal, which is above the stable position.
func (pool *proposalPool) releaseProposal(p *proposal) {
	isListed := p.isCandidate || p.isUncleared || p.isInBatch || p.prefetchTicket == deferredTicket
	if !isListed && p.request == nil && len(*pool) < maxFreeProposals {
		*p, *pool = proposal{}, append(*pool, p)
	}
}

// appendToQueue appends to a queue whose owner removes, and zeroes, its first elements. storage is the whole array of
// queue. Where append would allocate, this moves the elements to its start, and so invalidates other slices of queue.
func appendToQueue[T any](queue []T, storage *[]T, element T) []T {
	if len(queue) == cap(queue) {
		if length := len(queue) + minQueueSpare; len(*storage) < 2*length || len(*storage) > maxQueueSpareFactor*length {
			*storage = make([]T, 3*length)
		}
		moved := (*storage)[:copy(*storage, queue)]
		clear(queue)
		queue = moved
	}
	return append(queue, element)
}
