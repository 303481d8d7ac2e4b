package replica

import (
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file orders slot-wide proposals against the other proposals and the reads of their slots (rule 20). While a
// slot-wide proposal is pending, every pending proposal of its slot is in the queue of the slot key.

// anySlot is the proposal.slotNumber of a proposal that is not confined to one slot.
const anySlot = math.MaxUint16

// slotQueues is the part of a keyTable for slot keys.
type slotQueues struct {
	listSlots func(payload []byte) []uint16
	// activeKeys has the slot keys of the pending proposals, in ascending order and with duplicates.
	activeKeys     []order.KeyHash
	contendedUntil time.Duration // of all keys
}

func isSlotWide(keys []order.KeyHash) bool { return len(order.SelectSlotKeys(keys)) > 0 }

func (s *slotQueues) isActive(slotKey order.KeyHash) bool {
	_, isFound := slices.BinarySearch(s.activeKeys, slotKey)
	return isFound
}

func (s *slotQueues) removeActiveKeys(p *proposal) {
	for _, slotKey := range order.SelectSlotKeys(p.keys) {
		index, _ := slices.BinarySearch(s.activeKeys, slotKey)
		s.activeKeys = slices.Delete(s.activeKeys, index, index+1)
	}
}

// getSlotKey returns the slot key of the only slot of p, if it has exactly one.
func (s *slotQueues) getSlotKey(p *proposal) (slotKey order.KeyHash, hasOneSlot bool) {
	if p.slotNumber == 0 {
		p.slotNumber = anySlot
		if slots := s.listSlots(p.getCommand()); len(slots) == 1 {
			p.slotNumber = slots[0] + 1
		}
	}
	return order.GetSlotKey(p.slotNumber - 1), p.slotNumber != anySlot
}

// mayAccessSlot is for a proposal that is not confined to one slot. A global one is ordered by rule 17 instead.
func (s *slotQueues) mayAccessSlot(p *proposal, slotKey order.KeyHash) bool {
	slots := s.listSlots(p.getCommand())
	if len(slots) == 0 {
		return !p.isCollection && !slices.Equal(p.keys, []order.KeyHash{order.GlobalKey})
	}
	return slices.ContainsFunc(slots, func(slot uint16) bool { return order.GetSlotKey(slot) == slotKey })
}

// enqueueOnSlots follows the insertion of p into the queues of its own keys.
func (t *keyTable) enqueueOnSlots(p queuedProposal, now time.Duration) {
	for _, slotKey := range order.SelectSlotKeys(p.keys) {
		index, wasActive := slices.BinarySearch(t.slots.activeKeys, slotKey)
		t.slots.activeKeys, t.slots.contendedUntil = slices.Insert(t.slots.activeKeys, index, slotKey), now+contentionWindow
		if !wasActive {
			t.fillSlotQueue(slotKey)
		}
	}
	if slotKey, hasOneSlot := t.slots.getSlotKey(p.proposal); !hasOneSlot {
		for _, activeKey := range slices.Compact(slices.Clone(t.slots.activeKeys)) {
			if t.slots.mayAccessSlot(p.proposal, activeKey) {
				t.joinSlotQueue(activeKey, p)
			}
		}
	} else if t.slots.isActive(slotKey) {
		t.joinSlotQueue(slotKey, p)
	}
}

func (t *keyTable) fillSlotQueue(slotKey order.KeyHash) {
	for _, p := range t.owners.arrivals {
		if p.proposal == nil {
			continue
		}
		if ownKey, hasOneSlot := t.slots.getSlotKey(p.proposal); !hasOneSlot && t.slots.mayAccessSlot(p.proposal, slotKey) || ownKey == slotKey {
			t.joinSlotQueue(slotKey, p)
		}
	}
}

func (t *keyTable) joinSlotQueue(slotKey order.KeyHash, p queuedProposal) {
	bucket := t.owners.getBucket(slotKey)
	state := t.findState(bucket, slotKey)
	if state == nil {
		state = t.createState(bucket, slotKey)
	}
	if !slices.Contains(p.keyStates, state) {
		t.insertProposal(state, p)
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
