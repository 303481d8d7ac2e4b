package replica

import "github.com/vurelia/onetrip/internal/platform/cacheline"

// In the steady state a replica reuses its objects and queues. See journal/design/replication-allocations.md.

const (
	// maxFreeProposals bounds a proposalPool. Further proposals are left to the garbage collector.
	maxFreeProposals = 1 << 13
	// proposalLookahead is how many proposals ahead a loop prefetches.
	proposalLookahead = 4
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
