package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file orders slot-wide proposals against the other proposals and the reads of their slots (rule 20). While a
// slot-wide proposal is pending, every pending proposal of its slot is in the queue of the slot key.

// minPrunedCount is the number of elements of slotQueues.unjoined below which resolved ones are kept.
const minPrunedCount = 4096

// slotQueues is the part of a keyTable for slot keys.
type slotQueues struct {
	listSlots func(payload []byte) []uint16
	// activeKeys counts the pending proposals by their slot keys.
	activeKeys map[order.KeyHash]int
	// unjoined has, for each slot key that is not active, the arrivals before nextNumber that must join its queue once it is.
	// Some may be resolved. Each payload is thus decoded once, and only if a slot-wide proposal is pending with it.
	unjoined   map[order.KeyHash][]arrivalNumber
	nextNumber arrivalNumber
	// unjoinedCount is the number of those elements, and keptCount its value after the last pruneUnjoined.
	unjoinedCount, keptCount int
	contendedUntil           time.Duration // of all keys
}

func isSlotWide(keys []order.KeyHash) bool { return len(order.SelectSlotKeys(keys)) > 0 }

func (s *slotQueues) isActive(slotKey order.KeyHash) bool { return s.activeKeys[slotKey] > 0 }

func (s *slotQueues) removeActiveKeys(p *proposal) {
	for _, slotKey := range order.SelectSlotKeys(p.keys) {
		if s.activeKeys[slotKey]--; !s.isActive(slotKey) {
			delete(s.activeKeys, slotKey)
		}
	}
}

// clearUnjoined must follow a change of the arrival numbers.
func (s *slotQueues) clearUnjoined() {
	s.unjoined, s.nextNumber, s.unjoinedCount, s.keptCount = nil, 0, 0, 0
}

// pruneUnjoined removes the resolved arrivals once the elements have doubled.
func (s *slotQueues) pruneUnjoined(owners *ownerTable) {
	if s.unjoinedCount < 2*s.keptCount+minPrunedCount {
		return
	}
	s.keptCount = 0
	for slotKey, numbers := range s.unjoined {
		numbers = slices.DeleteFunc(numbers, func(number arrivalNumber) bool { return owners.getArrival(number) == nil })
		if s.unjoined[slotKey], s.keptCount = numbers, s.keptCount+len(numbers); len(numbers) == 0 {
			delete(s.unjoined, slotKey)
		}
	}
	s.unjoinedCount = s.keptCount
}

// enqueueOnSlots follows the insertion of p into the queues of its own keys.
func (t *keyTable) enqueueOnSlots(p queuedProposal, now time.Duration) {
	s := &t.slots
	for _, slotKey := range order.SelectSlotKeys(p.keys) {
		putEntry(&s.activeKeys, slotKey, s.activeKeys[slotKey]+1)
		for _, number := range s.unjoined[slotKey] {
			t.joinSlotQueue(slotKey, number)
		}
		s.unjoinedCount, s.contendedUntil = s.unjoinedCount-len(s.unjoined[slotKey]), now+contentionWindow
		delete(s.unjoined, slotKey)
	}
	for s.nextNumber = max(s.nextNumber, t.owners.firstNumber); s.nextNumber <= p.arrivalNumber; s.nextNumber++ {
		for _, arrival := range t.owners.getArrival(s.nextNumber) {
			t.indexBySlots(arrival.proposal)
		}
	}
	s.pruneUnjoined(&t.owners)
}

// indexBySlots adds p, for each of its slots, to the queue or to unjoined.
func (t *keyTable) indexBySlots(p *proposal) {
	s := &t.slots
	for _, slot := range s.listSlots(p.getCommand()) {
		if slotKey := order.GetSlotKey(slot); s.isActive(slotKey) {
			t.joinSlotQueue(slotKey, p.arrivalNumber)
		} else {
			putEntry(&s.unjoined, slotKey, append(s.unjoined[slotKey], p.arrivalNumber))
			s.unjoinedCount++
		}
	}
}

// joinSlotQueue ignores an arrival that is resolved, or in the queue already.
func (t *keyTable) joinSlotQueue(slotKey order.KeyHash, number arrivalNumber) {
	for _, p := range t.owners.getArrival(number) {
		bucket := t.owners.getBucket(slotKey)
		state := t.findState(bucket, slotKey)
		if state == nil {
			state = t.createState(bucket, slotKey)
		}
		// A suspended copy has the position of its original.
		first := countThrough(state.queue, order.Position{Epoch: p.position.Epoch, Timestamp: p.position.Timestamp - 1})
		if !slices.Contains(state.queue[first:countThrough(state.queue, p.position)], p) {
			t.insertProposal(state, p)
		}
	}
}

// listAwaitedKeys returns the keys in whose queues are the proposals that can change the result of the read q.
func (r *Replica) listAwaitedKeys(q *request) []order.KeyHash {
	keys, slots := slices.Clip(q.Keys), &r.scheduler.keys.slots
	if len(slots.activeKeys) > 0 {
		for _, slotKey := range r.requests.listSlotKeys(q) {
			if slots.isActive(slotKey) {
				keys = append(keys, slotKey)
			}
		}
	}
	return keys
}

// hasChangedSlot is readWatches.hasChanged for the changes that slot-wide proposals make.
func (r *Replica) hasChangedSlot(q *request) bool {
	w := &r.reads.watches
	return q.watchedAfter != 0 && w.anySlotChangedAfter >= q.watchedAfter &&
		slices.ContainsFunc(r.requests.listSlotKeys(q), func(slotKey order.KeyHash) bool { return w.slotsChangedAfter[slotKey] >= q.watchedAfter })
}

// An early vote on any proposal closes over every earlier slot-wide one. A census represents that by anyKey.
var anyKey = []order.KeyHash{order.GetSlotKey(0)}

// listClosedKeys returns the keys that an early vote on p closes.
func (p *proposal) listClosedKeys() []order.KeyHash { return slices.Concat(p.keys, anyKey) }

// listBlockingKeys returns the keys whose close blocks p.
func (p *proposal) listBlockingKeys() []order.KeyHash {
	if isSlotWide(p.keys) {
		return anyKey
	}
	return p.keys
}
