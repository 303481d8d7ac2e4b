package scheduler

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file orders slot-wide proposals against the other proposals of their slots (rule 20). While a
// slot-wide proposal is pending, every pending proposal of its slot is in the queue of the slot key.

// minPrunedCount is the number of elements of slotQueues.unjoined below which resolved ones are kept.
const minPrunedCount = 4096

// slotQueues is the part of a Scheduler for slot keys.
type slotQueues struct {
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

func (s *slotQueues) isActive(slotKey order.KeyHash) bool { return s.activeKeys[slotKey] > 0 }

func (s *slotQueues) removeActiveKeys(keys []order.KeyHash) {
	for _, slotKey := range order.SelectSlotKeys(keys) {
		if s.activeKeys[slotKey]--; !s.isActive(slotKey) {
			delete(s.activeKeys, slotKey)
		}
	}
}

// clearUnjoined must follow a change of the arrival numbers.
func (s *slotQueues) clearUnjoined() {
	s.unjoined, s.nextNumber, s.unjoinedCount, s.keptCount = map[order.KeyHash][]arrivalNumber{}, 0, 0, 0
}

// HasSlotWideProposal reports whether a slot-wide proposal is pending.
func (s *Scheduler[P]) HasSlotWideProposal() bool { return len(s.slots.activeKeys) > 0 }

// IsSlotActive reports whether a proposal that declares slotKey is pending.
func (s *Scheduler[P]) IsSlotActive(slotKey order.KeyHash) bool { return s.slots.isActive(slotKey) }

// pruneUnjoined removes the resolved arrivals once the elements have doubled.
func (s *Scheduler[P]) pruneUnjoined() {
	slots := &s.slots
	if slots.unjoinedCount < 2*slots.keptCount+minPrunedCount {
		return
	}
	slots.keptCount = 0
	for slotKey, numbers := range slots.unjoined {
		numbers = slices.DeleteFunc(numbers, func(number arrivalNumber) bool { return s.owners.findArrival(number) == nil })
		if slots.unjoined[slotKey], slots.keptCount = numbers, slots.keptCount+len(numbers); len(numbers) == 0 {
			delete(slots.unjoined, slotKey)
		}
	}
	slots.unjoinedCount = slots.keptCount
}

// enqueueOnSlots follows the insertion of the arrival lastNumber into the queues of its own keys.
func (s *Scheduler[P]) enqueueOnSlots(keys []order.KeyHash, lastNumber arrivalNumber, now time.Duration) {
	slots := &s.slots
	for _, slotKey := range order.SelectSlotKeys(keys) {
		slots.activeKeys[slotKey]++
		for _, number := range slots.unjoined[slotKey] {
			s.joinSlotQueue(slotKey, number)
		}
		slots.unjoinedCount, slots.contendedUntil = slots.unjoinedCount-len(slots.unjoined[slotKey]), now+contentionWindow
		delete(slots.unjoined, slotKey)
	}
	for slots.nextNumber = max(slots.nextNumber, s.owners.firstNumber); slots.nextNumber <= lastNumber; slots.nextNumber++ {
		if pending := s.owners.findArrival(slots.nextNumber); pending != nil {
			s.indexBySlots(pending.proposal, slots.nextNumber)
		}
	}
	s.pruneUnjoined()
}

// indexBySlots adds the arrival number, for each slot of its proposal, to the queue or to unjoined.
func (s *Scheduler[P]) indexBySlots(proposal *P, number arrivalNumber) {
	for _, slot := range s.listSlots(proposal) {
		if slotKey := order.GetSlotKey(slot); s.slots.isActive(slotKey) {
			s.joinSlotQueue(slotKey, number)
		} else {
			s.slots.unjoined[slotKey] = append(s.slots.unjoined[slotKey], number)
			s.slots.unjoinedCount++
		}
	}
}

// joinSlotQueue ignores an arrival that is resolved, or in the queue already.
func (s *Scheduler[P]) joinSlotQueue(slotKey order.KeyHash, number arrivalNumber) {
	pending := s.owners.findArrival(number)
	if pending == nil {
		return
	}
	p, bucket := pending.queue[0], s.owners.getBucket(slotKey)
	state := s.findState(bucket, slotKey)
	if state == nil {
		state = s.createState(bucket, slotKey)
	}
	// A suspended copy has the position of its original.
	first := CountThrough(state.queue, order.Position{Epoch: p.Position.Epoch, Timestamp: p.Position.Timestamp - 1})
	if !slices.Contains(state.queue[first:CountThrough(state.queue, p.Position)], p) {
		s.insertProposal(state, p, len(pending.keys))
	}
}
