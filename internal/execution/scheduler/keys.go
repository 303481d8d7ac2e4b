package scheduler

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// contentionWindow is how long after a conflict a replica gives no early vote on the key.
const contentionWindow = 5 * time.Second

// inlineQueueLength makes a keyState fill two cache lines.
const inlineQueueLength = 2

// maxShiftedLength is the length up to which a queue keeps its capacity when its first element is removed.
const maxShiftedLength = 8

// keyStatesPerSlab is the number of elements of Entry.keyStates that are allocated together.
const keyStatesPerSlab = 1024

// keyState orders the pending proposals on one key.
type keyState struct {
	hash order.KeyHash
	// queue is sorted by position. Its first element is pending; later ones may have been aborted.
	queue      []Item
	writeCount int // pending proposals that are not reads
	// closed is the position of this replica's highest early vote on the key.
	closed         order.Position
	contendedUntil time.Duration
	isLingering    bool
	inlineQueue    [inlineQueueLength]Item // saves most keys an allocation and a cache miss
}

// maxFreeKeyStates bounds the states kept for reuse. Further ones are left to the garbage collector.
const maxFreeKeyStates = 1 << 14

func (s *Scheduler[P]) findState(bucket *ownerBucket, hash order.KeyHash) *keyState {
	if bucket.stateCount == 0 {
		return nil
	}
	return s.states.Find(uint64(hash), nil)
}

// createState starts the queue of a key with its owner, if it has one.
func (s *Scheduler[P]) createState(bucket *ownerBucket, hash order.KeyHash) (state *keyState) {
	if count := len(s.free); count > 0 {
		state, s.free = s.free[count-1], s.free[:count-1]
	} else {
		state = &keyState{}
	}
	*state = keyState{hash: hash}
	state.queue = state.inlineQueue[:0]
	s.states.Insert(uint64(hash), state)
	bucket.stateCount++
	for _, owner := range s.owners.findOwner(bucket, hash) {
		s.insertProposal(state, owner, len(s.getPending(owner.Entry).keys))
	}
	return state
}

// CountThrough returns the number of proposals of queue at or below position.
func CountThrough(queue []Item, position order.Position) int {
	return sort.Search(len(queue), func(index int) bool { return position.IsBefore(queue[index].Position) })
}

// Enqueue orders a proposal among the pending ones on each of its keys.
func (s *Scheduler[P]) Enqueue(arrival *Arrival[P], now time.Duration) {
	p, keys := arrival.Item, arrival.Keys
	if p.isEnqueued {
		failInvariant("the proposal at %v is enqueued twice", p.Position)
	}
	s.keyCount += len(keys)
	bucketCount := len(s.owners.buckets)
	for s.keyCount > keysPerBucket*bucketCount && bucketCount < maxBucketCount {
		bucketCount *= 2
	}
	if bucketCount > len(s.owners.buckets) || s.owners.firstNumber > math.MaxInt32 {
		s.rebuildOwners(bucketCount)
	}
	p.arrivalNumber, p.isEnqueued, p.isRead, p.blockedCount = s.owners.addArrival(arrival), true, arrival.IsRead, 0
	for _, hash := range keys {
		bucket := s.owners.getBucket(hash)
		state := s.findState(bucket, hash)
		if state == nil {
			if !arrival.HasEarlyVotes && s.owners.claimKey(bucket, hash, p.arrivalNumber) {
				continue
			}
			state = s.createState(bucket, hash)
		}
		p.hasConflict = p.hasConflict || state.writeCount > 0
		if len(state.queue) > 0 {
			if s.lastConflict = p.Position; arrival.HasEarlyVotes {
				state.contendedUntil = now + contentionWindow
			}
		}
		s.insertProposal(state, p, len(keys))
	}
	if s.HasSlotWideProposal() || order.IsSlotWide(keys) {
		s.enqueueOnSlots(keys, p.arrivalNumber, now)
	}
}

func (s *Scheduler[P]) rebuildOwners(bucketCount int) {
	s.owners.buckets, s.owners.firstNumber = make([]ownerBucket, bucketCount), 1
	s.slots.clearUnjoined()
	for state := range s.states.All() {
		s.owners.getBucket(state.hash).stateCount++
	}
	for index, pending := range s.owners.arrivals {
		p := pending.queue[0].Entry
		if p == nil {
			continue
		}
		p.arrivalNumber = s.owners.firstNumber + arrivalNumber(index)
		for _, hash := range pending.keys {
			if bucket := s.owners.getBucket(hash); s.findState(bucket, hash) == nil {
				s.owners.claimKey(bucket, hash, p.arrivalNumber) // The owned keys of a new bucket all fitted one old bucket.
			}
		}
	}
}

// CountArrivals returns the number of proposals from the oldest pending one on. Each takes memory until CompactArrivals.
func (s *Scheduler[P]) CountArrivals() int { return len(s.owners.arrivals) }

// CompactArrivals frees the memory of the dequeued proposals that arrived after a pending one. It takes linear time.
func (s *Scheduler[P]) CompactArrivals() {
	s.owners.arrivals = slices.DeleteFunc(s.owners.arrivals, func(pending pendingProposal[P]) bool { return pending.queue[0].Entry == nil })
	s.rebuildOwners(len(s.owners.buckets))
}

func (s *Scheduler[P]) insertProposal(state *keyState, p Item, keyCount int) {
	index := CountThrough(state.queue, p.Position)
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
		p.keyStates = s.slabs.AllocateSlice(min(keyCount, 2), keyStatesPerSlab)[:0]
	}
	p.keyStates = append(p.keyStates, state)
}

// Withdraw is Dequeue for a pending proposal that is then enqueued with other keys. It leaves no element in a queue that p does not lead.
func (s *Scheduler[P]) Withdraw(p *Entry) {
	for _, state := range p.keyStates {
		if state.queue[0].Entry != p {
			state.queue = slices.DeleteFunc(state.queue, func(item Item) bool { return item.Entry == p })
		}
	}
	s.Dequeue(p)
}

// Dequeue removes p if it is pending, and offers each proposal that now leads all its queues.
func (s *Scheduler[P]) Dequeue(p *Entry) {
	if !p.isEnqueued {
		return
	}
	keys := s.getPending(p).keys
	s.owners.removeArrival(p.arrivalNumber)
	if s.keyCount -= len(keys); len(s.owners.arrivals) == 0 && s.keyCount != 0 {
		failInvariant("keyCount is %d without a pending proposal", s.keyCount)
	}
	if len(s.slots.activeKeys) > 0 {
		s.slots.removeActiveKeys(keys)
	}
	for _, state := range p.keyStates {
		if !p.isRead {
			state.writeCount--
		}
		if state.queue[0].Entry != p {
			continue
		}
		for state.removeFirst(); len(state.queue) > 0 && !state.queue[0].isEnqueued; {
			state.removeFirst()
		}
		switch {
		case len(state.queue) > 0:
			next := state.queue[0]
			if next.blockedCount--; next.blockedCount == 0 {
				s.OfferCandidate(next)
			}
		case state.isLingering:
		case state.closed.Epoch == 0 && state.contendedUntil == 0:
			s.dropState(state)
		default:
			state.isLingering = true
			s.lingering = append(s.lingering, state)
		}
	}
	p.keyStates, p.isEnqueued, p.isCommitted = nil, false, false
}

func (s *keyState) removeFirst() {
	if len(s.queue) > maxShiftedLength {
		s.queue[0], s.queue = Item{}, s.queue[1:]
	} else {
		s.queue = slices.Delete(s.queue, 0, 1)
	}
}

func (s *Scheduler[P]) dropState(state *keyState) {
	s.states.Remove(uint64(state.hash), state)
	s.owners.getBucket(state.hash).stateCount--
	if len(s.free) < maxFreeKeyStates {
		s.free = append(s.free, state)
	}
}

// GetQueue returns the queue of a key, which is empty for most keys. Only its first element is certain to be pending.
// The caller must not modify it, or keep it beyond the next change of s.
func (s *Scheduler[P]) GetQueue(hash order.KeyHash) []Item {
	bucket := s.owners.getBucket(hash)
	if state := s.findState(bucket, hash); state != nil {
		return state.queue
	}
	return s.owners.findOwner(bucket, hash)
}

// CountPendingWrites returns the number of pending proposals on a key that are not reads.
func (s *Scheduler[P]) CountPendingWrites(hash order.KeyHash) int {
	bucket := s.owners.getBucket(hash)
	if state := s.findState(bucket, hash); state != nil {
		return state.writeCount
	}
	if owner := s.owners.findOwner(bucket, hash); len(owner) > 0 && !owner[0].isRead {
		return 1
	}
	return 0
}

// HasKeyState reports whether the queue of a key is stored as a list. That holds for each key with two pending proposals.
func (s *Scheduler[P]) HasKeyState(hash order.KeyHash) bool {
	return s.states.Find(uint64(hash), nil) != nil
}
