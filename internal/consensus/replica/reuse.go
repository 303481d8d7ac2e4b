package replica

import "github.com/vurelia/onetrip/internal/platform/cacheline"

// In the steady state a replica reuses its objects and queues. See journal/design/replication-allocations.md.

const (
	// proposalsPerBlock makes a proposalBlock take 8 KiB. A proposalPool keeps up to maxFreeBlocks.
	proposalsPerBlock, maxFreeBlocks = 31, 256
)

// proposalBlock has consecutive proposals of one stream, so that a pass over them reads ascending addresses.
type proposalBlock struct {
	releasedCount int
	_             [48]byte // With the allocator's header, this aligns proposals to a cache line.
	proposals     [proposalsPerBlock]proposal
}

// proposalPool reuses a block once all its proposals are released. Any other block is left to the garbage collector.
type proposalPool struct {
	free   []*proposalBlock
	unused [maxStreams][]proposal // of each stream's last block
	last   [maxStreams]*proposalBlock
	// isReleaseDisabled is set while a key queue can start with a suspended proposal.
	isReleaseDisabled bool
}

// allocateProposal returns a proposal that is zero apart from its block. pool may be nil.
func (pool *proposalPool) allocateProposal(id streamID) *proposal {
	if pool == nil {
		return new(proposal)
	}
	if len(pool.unused[id]) == 0 {
		pool.last[id] = takeFreeObject(&pool.free)
		pool.unused[id] = pool.last[id].proposals[:]
	}
	p := &pool.unused[id][0]
	p.block, pool.unused[id] = pool.last[id], pool.unused[id][1:]
	return p
}

// releaseProposal takes an archived proposal, unless a list still refers to it, as after a snapshot has resolved it.
// No key queue does, since each starts with a pending proposal, which is above the stable position.
func (pool *proposalPool) releaseProposal(p *proposal) {
	block := p.block
	if block == nil || pool.isReleaseDisabled || p.schedule.IsListed() || p.isInBatch || p.prefetchTicket == deferredTicket || p.request != nil {
		return
	}
	*p = proposal{}
	if block.releasedCount++; block.releasedCount == proposalsPerBlock && len(pool.free) < maxFreeBlocks {
		block.releasedCount, pool.free = 0, append(pool.free, block)
	}
}

// takeFreeObject removes the last element of free, or allocates an object.
func takeFreeObject[T any](free *[]*T) (object *T) {
	objects, last := *free, len(*free)-1
	if last < 0 {
		return new(T)
	}
	cacheline.Prefetch(objects[max(last-2, 0)])
	object, objects[last], *free = objects[last], nil, objects[:last]
	return object
}

// putEntry allocates a nil map.
func putEntry[K comparable, V any](entries *map[K]V, key K, value V) {
	if *entries == nil {
		*entries = map[K]V{}
	}
	(*entries)[key] = value
}
