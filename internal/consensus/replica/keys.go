package replica

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/platform/hashindex"
	"github.com/vurelia/onetrip/internal/platform/slab"
)

// contentionWindow is how long after a conflict a replica gives no early vote on the key.
const contentionWindow = 5 * time.Second

// inlineQueueLength makes a keyState fill two cache lines.
const inlineQueueLength = 2

// maxShiftedLength is the length up to which a queue keeps its capacity when its first element is removed.
const maxShiftedLength = 8

// keyStatesPerSlab is the number of elements of proposal.keyStates that are allocated together.
const keyStatesPerSlab = 1024

// queuedProposal repeats the position, so that a search of a queue loads no proposal.
type queuedProposal struct {
	position order.Position
	*proposal
}

// keyState orders the pending proposals on one key.
type keyState struct {
	hash order.KeyHash
	// queue is sorted by position. Its first element is pending; later ones may have been aborted.
	queue      []queuedProposal
	writeCount int // pending proposals that are not reads
	// closed is the position of this replica's highest early vote on the key.
	closed         order.Position
	contendedUntil time.Duration
	isLingering    bool
	inlineQueue    [inlineQueueLength]queuedProposal // saves most keys an allocation and a cache miss
}

// keyTable holds an owner or a keyState for each key with a pending proposal, and a keyState for each with an unstable close or recent contention.
type keyTable struct {
	owners    ownerTable
	keyCount  int // of all pending proposals
	states    hashindex.Index[keyState]
	lingering []*keyState // had an empty queue, but could not be dropped yet
	free      []*keyState
	slabs     slab.Allocator[*keyState]
	// highestClose is at or above the close of every key.
	highestClose order.Position
	// lastConflict is the position of the last proposal that joined another in a queue.
	lastConflict order.Position
	slots        slotQueues
}

// maxFreeKeyStates bounds the states kept for reuse. Further ones are left to the garbage collector.
const maxFreeKeyStates = 1 << 14

func newKeyTable(seed uint64) keyTable {
	return keyTable{states: hashindex.New[keyState](seed), owners: ownerTable{buckets: make([]ownerBucket, 1), seed: seed, firstNumber: 1}}
}

func (t *keyTable) findState(bucket *ownerBucket, hash order.KeyHash) *keyState {
	if bucket.stateCount == 0 {
		return nil
	}
	return t.states.Find(uint64(hash), nil)
}

func (t *keyTable) prefetchSlots(keys []order.KeyHash) {
	for _, hash := range keys[:min(len(keys), prefetchBatchSize)] {
		cacheline.Prefetch(t.owners.getBucket(hash))
	}
}

// createState starts the queue of a key with its owner, if it has one.
func (t *keyTable) createState(bucket *ownerBucket, hash order.KeyHash) (state *keyState) {
	if count := len(t.free); count > 0 {
		state, t.free = t.free[count-1], t.free[:count-1]
	} else {
		state = &keyState{}
	}
	*state = keyState{hash: hash}
	state.queue = state.inlineQueue[:0]
	t.states.Insert(uint64(hash), state)
	bucket.stateCount++
	for _, owner := range t.owners.findOwner(bucket, hash) {
		t.insertProposal(state, owner)
	}
	return state
}

// enqueue orders p among the pending proposals on each of its keys.
func (t *keyTable) enqueue(p *proposal, now time.Duration) {
	t.keyCount += len(p.keys)
	bucketCount := len(t.owners.buckets)
	for t.keyCount > keysPerBucket*bucketCount && bucketCount < maxBucketCount {
		bucketCount *= 2
	}
	if bucketCount > len(t.owners.buckets) || t.owners.firstNumber > math.MaxInt32 {
		t.rebuildOwners(bucketCount)
	}
	queued, hasEarlyVotes := queuedProposal{p.getPosition(), p}, p.stream.epoch.configuration.Scheme.EarlyVotes
	p.arrivalNumber, p.isEnqueued, p.blockedCount = t.owners.addArrival(queued), true, 0
	for _, hash := range p.keys {
		bucket := t.owners.getBucket(hash)
		state := t.findState(bucket, hash)
		if state == nil {
			if !hasEarlyVotes && t.owners.claimKey(bucket, hash, p.arrivalNumber) {
				continue
			}
			state = t.createState(bucket, hash)
		}
		p.hasConflict = p.hasConflict || state.writeCount > 0
		if len(state.queue) > 0 {
			if t.lastConflict = queued.position; hasEarlyVotes {
				state.contendedUntil = now + contentionWindow
			}
		}
		t.insertProposal(state, queued)
	}
	if len(t.slots.activeKeys) > 0 || isSlotWide(p.keys) {
		t.enqueueOnSlots(queued, now)
	}
}

func (t *keyTable) rebuildOwners(bucketCount int) {
	t.owners.buckets, t.owners.firstNumber = make([]ownerBucket, bucketCount), 1
	t.slots.clearUnjoined()
	for state := range t.states.All() {
		t.owners.getBucket(state.hash).stateCount++
	}
	for index, p := range t.owners.arrivals {
		if p.proposal == nil {
			continue
		}
		p.arrivalNumber = t.owners.firstNumber + arrivalNumber(index)
		for _, hash := range p.keys {
			if bucket := t.owners.getBucket(hash); t.findState(bucket, hash) == nil {
				t.owners.claimKey(bucket, hash, p.arrivalNumber) // The owned keys of a new bucket all fitted one old bucket.
			}
		}
	}
}

// countThrough returns the number of proposals of queue at or below position.
func countThrough(queue []queuedProposal, position order.Position) int {
	return sort.Search(len(queue), func(index int) bool { return position.IsBefore(queue[index].position) })
}

func (t *keyTable) insertProposal(state *keyState, p queuedProposal) {
	index := countThrough(state.queue, p.position)
	if index > 0 {
		p.blockedCount++
	} else if len(state.queue) > 0 {
		state.queue[0].blockedCount++
	}
	state.queue = append(state.queue, p)
	copy(state.queue[index+1:], state.queue[index:])
	state.queue[index] = p
	if !p.isRead {
		state.writeCount++
	}
	if p.keyStates == nil {
		p.keyStates = t.slabs.AllocateSlice(min(len(p.keys), 2), keyStatesPerSlab)[:0]
	}
	p.keyStates = append(p.keyStates, state)
}

// dequeue removes p, which is no longer pending, and passes to offer each proposal that now leads all its queues.
func (t *keyTable) dequeue(p *proposal, offer func(*proposal)) {
	if !p.isEnqueued {
		return
	}
	t.owners.removeArrival(p.arrivalNumber)
	t.keyCount -= len(p.keys)
	if len(t.slots.activeKeys) > 0 {
		t.slots.removeActiveKeys(p)
	}
	for _, state := range p.keyStates {
		if !p.isRead {
			state.writeCount--
		}
		if state.queue[0].proposal != p {
			continue
		}
		for state.removeFirst(); len(state.queue) > 0 && !state.queue[0].isEnqueued; {
			state.removeFirst()
		}
		switch {
		case len(state.queue) > 0:
			next := state.queue[0].proposal
			if next.blockedCount--; next.blockedCount == 0 {
				offer(next)
			}
		case state.isLingering:
		case state.closed.Epoch == 0 && state.contendedUntil == 0:
			t.dropState(state)
		default:
			state.isLingering = true
			t.lingering = append(t.lingering, state)
		}
	}
	p.keyStates, p.isEnqueued = nil, false
}

func (s *keyState) removeFirst() {
	if len(s.queue) > maxShiftedLength {
		s.queue[0], s.queue = queuedProposal{}, s.queue[1:]
	} else {
		s.queue = slices.Delete(s.queue, 0, 1)
	}
}

func (t *keyTable) dropState(state *keyState) {
	t.states.Remove(uint64(state.hash), state)
	t.owners.getBucket(state.hash).stateCount--
	if len(t.free) < maxFreeKeyStates {
		t.free = append(t.free, state)
	}
}

// dropLingeringStates forgets the keys whose close is stable and whose contention has ended.
func (t *keyTable) dropLingeringStates(stable order.Position, now time.Duration) {
	t.lingering = slices.DeleteFunc(t.lingering, func(state *keyState) bool {
		if len(state.queue) == 0 {
			if stable.IsBefore(state.closed) || now < state.contendedUntil {
				return false
			}
			t.dropState(state)
		}
		state.isLingering = false
		return true
	})
}

// leadsAllQueues reports whether no pending proposal precedes p on any of its keys.
func (p *proposal) leadsAllQueues() bool { return p.blockedCount == 0 }

// getClose returns this replica's highest close among the keys of p. Key closes are forgotten once they are
// stable, so the stable position closes every key.
func (t *keyTable) getClose(p *proposal, stable order.Position) order.Position {
	highest := stable
	if !stable.IsBefore(t.highestClose) {
		return highest
	}
	if isSlotWide(p.keys) {
		return t.highestClose
	}
	for _, hash := range p.keys {
		if state := t.states.Find(uint64(hash), nil); state != nil && highest.IsBefore(state.closed) {
			highest = state.closed
		}
	}
	return highest
}

// closeKeys records an early vote on the pending proposal p.
func (t *keyTable) closeKeys(p *proposal) {
	if t.highestClose.IsBefore(p.getPosition()) {
		t.highestClose = p.getPosition()
	}
	for _, state := range p.keyStates {
		state.closed = p.getPosition()
	}
}

// isContended reports whether a key of the pending proposal p had a conflict recently, or may have one with a slot-wide proposal.
func (t *keyTable) isContended(p *proposal, now time.Duration) bool {
	return isSlotWide(p.keys) || now < t.slots.contendedUntil || slices.ContainsFunc(p.keyStates, func(state *keyState) bool { return now < state.contendedUntil })
}

// getQueue returns the queue of a key, which is empty for most keys.
func (t *keyTable) getQueue(hash order.KeyHash) []queuedProposal {
	bucket := t.owners.getBucket(hash)
	if state := t.findState(bucket, hash); state != nil {
		return state.queue
	}
	return t.owners.findOwner(bucket, hash)
}

// countPendingWrites returns the number of pending proposals on a key that are not reads.
func (t *keyTable) countPendingWrites(hash order.KeyHash) int {
	bucket := t.owners.getBucket(hash)
	if state := t.findState(bucket, hash); state != nil {
		return state.writeCount
	}
	if owner := t.owners.findOwner(bucket, hash); len(owner) > 0 && !owner[0].isRead {
		return 1
	}
	return 0
}
