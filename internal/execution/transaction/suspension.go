package transaction

import (
	"iter"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A subtransaction whose partner has no majority would hold the stable position, and so the checkpoints and the log. A replica
// therefore suspends it, with the proposals behind it: each becomes an exchange row, and stays in the queues of its keys
// while the stable position passes it (rules X13 to X15). See journal/design/transactions-across-partitions.md.

const (
	// SuspensionDelay is how long a subtransaction holds the stable position. Beyond order.GlobalDelay, rule 17 would stop other keys too.
	SuspensionDelay = order.GlobalDelay - 5*TickInterval
	// maxSuspendedBytes bounds the suspended proposals. A further one holds the stable position.
	maxSuspendedBytes = 128 << 20
)

// Suspension describes one suspended proposal of the type P.
type Suspension[ID comparable, P any] struct {
	Proposal P
	Position order.Position
	// Keys are sorted. SlotKeys has the slot key of each slot that the proposal accesses.
	Keys, SlotKeys []order.KeyHash
	Size           int

	awaited    []ID
	successors []P // name it as their predecessor (rule 8)
	isResolved bool
}

// SuspensionTable has the pending proposals at or below the stable position, by their IDs. The zero value is empty.
//
// Invariants:
//  1. A proposal is added once, and removed once.
//  2. queue starts with an unresolved proposal, and the counts are those of the unresolved ones.
type SuspensionTable[ID comparable, P any] struct {
	proposals map[ID]*Suspension[ID, P]
	queue     []*Suspension[ID, P] // by position
	byteCount int
	// waitStart is the time since which the first of queue has been the first, or has held the stable position.
	waitStart time.Duration
	// keyCounts counts the proposals by their keys, and slotCounts by the slot keys of their slots.
	keyCounts, slotCounts map[order.KeyHash]int
	slotWideCount         int
	highestTimestamp      order.Timestamp
	lastAddedAt           time.Duration
	// A checkpoint before resolvedAt can lack the results of resolved proposals, from firstResolved on.
	firstResolved, resolvedAt order.Position
}

// IsEmpty reports whether no proposal is suspended.
func (t *SuspensionTable[ID, P]) IsEmpty() bool { return len(t.queue) == 0 }

// IsFull reports whether no further proposal should be suspended.
func (t *SuspensionTable[ID, P]) IsFull() bool { return t.byteCount >= maxSuspendedBytes }

// GetCount returns the number of suspended proposals.
func (t *SuspensionTable[ID, P]) GetCount() int { return len(t.proposals) }

// HasProposal reports whether the proposal id is suspended.
func (t *SuspensionTable[ID, P]) HasProposal(id ID) bool { return t.proposals[id] != nil }

// ListAwaited returns the predecessors of the suspended proposal id that are still suspended. Its others have taken effect.
func (t *SuspensionTable[ID, P]) ListAwaited(id ID) []ID {
	return slices.DeleteFunc(slices.Clone(t.proposals[id].awaited), func(awaitedID ID) bool { return !t.HasProposal(awaitedID) })
}

// GetFirst returns the suspension with the lowest position. The table must not be empty.
func (t *SuspensionTable[ID, P]) GetFirst() *Suspension[ID, P] { return t.queue[0] }

// ListSuspensions returns the suspended proposals in position order.
func (t *SuspensionTable[ID, P]) ListSuspensions() iter.Seq[*Suspension[ID, P]] {
	return func(yield func(*Suspension[ID, P]) bool) {
		for _, s := range t.queue {
			if !s.isResolved && !yield(s) {
				return
			}
		}
	}
}

// GetHighestTimestamp returns that of the proposals added since the table was last empty, or zero.
func (t *SuspensionTable[ID, P]) GetHighestTimestamp() order.Timestamp { return t.highestTimestamp }

// GetLastAddedAt returns the time of the last of those additions.
func (t *SuspensionTable[ID, P]) GetLastAddedAt() time.Duration { return t.lastAddedAt }

// GetResolvedAt returns the position of the first checkpoint that has the result of each removed proposal.
func (t *SuspensionTable[ID, P]) GetResolvedAt() order.Position { return t.resolvedAt }

// HasWaited reports whether the first suspended proposal has waited for longer than duration. The table must not be empty.
func (t *SuspensionTable[ID, P]) HasWaited(now, duration time.Duration) bool {
	return now-t.waitStart > duration
}

// FindFirstSuspended returns the lowest position that may be suspended in a checkpoint at position, or zero.
func (t *SuspensionTable[ID, P]) FindFirstSuspended(position order.Position) (first order.Position) {
	if position.IsBefore(t.resolvedAt) {
		first = t.firstResolved
	}
	if len(t.queue) > 0 && (first.Epoch == 0 || t.queue[0].Position.IsBefore(first)) {
		first = t.queue[0].Position
	}
	return first
}

// HasConflict reports whether a request on keys would wait for a suspended proposal. One without keys waits for all.
// listSlots returns the request's slots, and is called only if a slot-wide proposal is suspended.
func (t *SuspensionTable[ID, P]) HasConflict(keys []order.KeyHash, listSlots func() []uint16) bool {
	if t.IsEmpty() {
		return false
	}
	if len(keys) == 0 || slices.ContainsFunc(keys, func(key order.KeyHash) bool { return t.keyCounts[key]+t.slotCounts[key] > 0 }) {
		return true
	}
	if t.slotWideCount == 0 || slices.Contains(keys, garbageCollectionKey) {
		return false
	}
	return slices.ContainsFunc(listSlots(), func(slot uint16) bool { return t.keyCounts[order.GetSlotKey(slot)] > 0 })
}

// AddProposal appends the proposal id. awaited are its predecessors that were suspended when it was. stableSince is the
// time at which the stable position last rose.
func (t *SuspensionTable[ID, P]) AddProposal(id ID, added *Suspension[ID, P], awaited []ID, now, stableSince time.Duration) {
	if t.HasProposal(id) {
		failInvariant("the proposal at %v is suspended twice", added.Position)
	}
	if t.IsEmpty() {
		t.proposals, t.keyCounts, t.slotCounts = map[ID]*Suspension[ID, P]{}, map[order.KeyHash]int{}, map[order.KeyHash]int{}
		t.waitStart = max(stableSince, now-SuspensionDelay)
	}
	for _, awaitedID := range awaited {
		if predecessor := t.proposals[awaitedID]; predecessor != nil { // Otherwise it has taken effect.
			predecessor.successors = append(predecessor.successors, added.Proposal)
		}
	}
	t.proposals[id], t.queue, added.awaited = added, append(t.queue, added), awaited
	t.highestTimestamp, t.lastAddedAt = max(t.highestTimestamp, added.Position.Timestamp), now
	t.addCounts(added, 1)
}

// RemoveProposal follows the final state of the proposal id. It returns the proposals that awaited it.
func (t *SuspensionTable[ID, P]) RemoveProposal(id ID, stable, durable order.Position, now time.Duration) (successors []P) {
	removed := t.proposals[id]
	if removed == nil {
		failInvariant("the proposal %v is removed while it is not suspended", id)
	}
	delete(t.proposals, id)
	t.addCounts(removed, -1)
	if removed.isResolved = true; !durable.IsBefore(t.resolvedAt) || removed.Position.IsBefore(t.firstResolved) {
		t.firstResolved = removed.Position
	}
	t.resolvedAt = stable.GetNext()
	for len(t.queue) > 0 && t.queue[0].isResolved {
		t.queue[0], t.queue, t.waitStart = nil, t.queue[1:], now
	}
	if t.IsEmpty() {
		if t.byteCount != 0 || len(t.keyCounts) > 0 {
			failInvariant("no proposal is suspended, but byteCount is %d and keyCounts has %d keys", t.byteCount, len(t.keyCounts))
		}
		*t = SuspensionTable[ID, P]{firstResolved: t.firstResolved, resolvedAt: t.resolvedAt}
	}
	return removed.successors
}

func (t *SuspensionTable[ID, P]) addCounts(s *Suspension[ID, P], delta int) {
	addToKeys := func(counts map[order.KeyHash]int, keys []order.KeyHash) {
		for _, key := range keys {
			if counts[key] += delta; counts[key] == 0 {
				delete(counts, key)
			}
		}
	}
	addToKeys(t.keyCounts, s.Keys)
	addToKeys(t.slotCounts, s.SlotKeys)
	t.byteCount, t.slotWideCount = t.byteCount+delta*s.Size, t.slotWideCount+delta*len(order.SelectSlotKeys(s.Keys))
}
