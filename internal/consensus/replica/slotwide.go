package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file orders slot-wide proposals against the reads of their slots and against early votes (rule 20). While a
// slot-wide proposal is pending, every pending proposal of its slot is in the queue of the slot key.

// listAwaitedKeys returns the keys in whose queues are the proposals that can change the result of the read q.
func (r *Replica) listAwaitedKeys(q *request) []order.KeyHash {
	keys := slices.Clip(q.Keys)
	if r.scheduler.HasSlotWideProposal() {
		for _, slotKey := range r.requests.listSlotKeys(q) {
			if r.scheduler.IsSlotActive(slotKey) {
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
	if order.IsSlotWide(p.keys) {
		return anyKey
	}
	return p.keys
}
