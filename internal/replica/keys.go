package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cacheline"
	"github.com/vurelia/onetrip/internal/hashindex"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/slab"
)

// contentionWindow is how long after a conflict a replica gives no early vote on the key.
const contentionWindow = 5 * time.Second

// inlineQueueLength makes a keyState fill two cache lines.
const inlineQueueLength = 7

// keyStatesPerSlab is the number of elements of proposal.keyStates that are allocated together.
const keyStatesPerSlab = 1024

// keyState orders the pending proposals on one key.
type keyState struct {
	hash order.KeyHash
	// queue is sorted by position. Its first element is pending; later ones may have been aborted.
	queue      []*proposal
	writeCount int // pending proposals that are not reads
	// closed is the position of this replica's highest early vote on the key.
	closed         order.Position
	contendedUntil time.Duration
	isLingering    bool
	inlineQueue    [inlineQueueLength]*proposal // saves most keys an allocation and a cache miss
}

// keyTable holds a keyState for each key with a pending proposal, an unstable close or recent contention.
type keyTable struct {
	states    hashindex.Index[keyState]
	lingering []*keyState // had an empty queue, but could not be dropped yet
	free      []*keyState
	slabs     slab.Allocator[*keyState]
	// highestClose is at or above the close of every key.
	highestClose order.Position
	// denseUntil is shortly after the last time that a queue had denseQueueLength proposals.
	denseUntil time.Duration
}

// maxFreeKeyStates bounds the states kept for reuse. Further ones are left to the garbage collector.
const maxFreeKeyStates = 1 << 14

// freeLookahead is how many reuses ahead a free state is prefetched.
const freeLookahead = 8

func (t *keyTable) findState(hash order.KeyHash) *keyState { return t.states.Find(uint64(hash), nil) }

func (t *keyTable) prefetchSlots(keys []order.KeyHash) {
	for _, hash := range keys[:min(len(keys), prefetchBatchSize)] {
		t.states.Prefetch(uint64(hash))
	}
}

func (t *keyTable) getOrCreateState(hash order.KeyHash) *keyState {
	state := t.findState(hash)
	if state != nil {
		return state
	}
	if count := len(t.free); count > 0 {
		cacheline.Prefetch(t.free[max(count-freeLookahead, 0)])
		state, t.free = t.free[count-1], t.free[:count-1]
	} else {
		state = &keyState{}
	}
	*state = keyState{hash: hash}
	state.queue = state.inlineQueue[:0]
	t.states.Insert(uint64(hash), state)
	return state
}

// enqueue inserts p in the queue of each of its keys.
func (t *keyTable) enqueue(p *proposal, now time.Duration) {
	position := p.getPosition()
	p.keyStates = t.slabs.AllocateSlice(len(p.keys), keyStatesPerSlab)
	for keyIndex, hash := range p.keys {
		state := t.getOrCreateState(hash)
		p.keyStates[keyIndex] = state
		index := len(state.queue)
		if index >= denseQueueLength {
			t.denseUntil = now + time.Second
		}
		if index > 0 {
			p.hasConflict = p.hasConflict || state.writeCount > 0
			if p.stream.epoch.configuration.Scheme.EarlyVotes {
				state.contendedUntil = now + contentionWindow
			}
			index, _ = slices.BinarySearchFunc(state.queue, position, func(queued *proposal, position order.Position) int {
				return queued.getPosition().Compare(position)
			})
		}
		if index == len(state.queue) {
			state.queue = append(state.queue, p)
		} else {
			state.queue = slices.Insert(state.queue, index, p)
		}
		if !p.isRead {
			state.writeCount++
		}
	}
}

// dequeue removes p, which is no longer pending, and appends to heads each proposal that now leads a queue.
func (t *keyTable) dequeue(p *proposal, heads []*proposal) []*proposal {
	for index, state := range p.keyStates {
		p.keyStates[index] = nil
		if !p.isRead {
			state.writeCount--
		}
		if len(state.queue) == 0 || state.queue[0] != p {
			continue
		}
		for len(state.queue) > 0 && !state.queue[0].isPending() {
			state.removeFirst()
		}
		switch {
		case len(state.queue) > 0:
			heads = appendCandidate(heads, state.queue[0])
		case state.isLingering:
		case state.closed.Epoch == 0 && state.contendedUntil == 0:
			t.dropState(state)
		default:
			state.isLingering = true
			t.lingering = append(t.lingering, state)
		}
	}
	p.keyStates = nil
	return heads
}

// removeFirst keeps the capacity of a short queue.
func (s *keyState) removeFirst() {
	last := len(s.queue) - 1
	if last >= inlineQueueLength {
		s.queue[0], s.queue = nil, s.queue[1:]
		return
	}
	for index := range last {
		s.queue[index] = s.queue[index+1]
	}
	s.queue[last] = nil
	s.queue = s.queue[:last]
}

func (t *keyTable) dropState(state *keyState) {
	t.states.Remove(uint64(state.hash), state)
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
func (p *proposal) leadsAllQueues() bool {
	for _, state := range p.keyStates {
		if state.queue[0] != p {
			return false
		}
	}
	return true
}

// getClose returns this replica's highest close among the keys of p. Key closes are forgotten once they are
// stable, so the stable position closes every key.
func (t *keyTable) getClose(p *proposal, stable order.Position) order.Position {
	highest := stable
	if !stable.IsBefore(t.highestClose) {
		return highest
	}
	for index, hash := range p.keys {
		var state *keyState
		if p.keyStates != nil {
			state = p.keyStates[index]
		} else {
			state = t.findState(hash)
		}
		if state != nil && highest.IsBefore(state.closed) {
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

// isContended reports whether a key of the pending proposal p had a conflict recently.
func (t *keyTable) isContended(p *proposal, now time.Duration) bool {
	return slices.ContainsFunc(p.keyStates, func(state *keyState) bool { return now < state.contendedUntil })
}

// getQueue returns the queue of a key, which is empty for most keys.
func (t *keyTable) getQueue(hash order.KeyHash) []*proposal {
	if state := t.findState(hash); state != nil {
		return state.queue
	}
	return nil
}
