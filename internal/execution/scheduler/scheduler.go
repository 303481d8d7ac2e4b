// Package scheduler orders the pending proposals of a partition on their keys, and finds those that may execute.
// It is deterministic, and has no I/O, goroutine or clock. "Rule N" cites docs/safety.md.
//
// A proposal is pending from Enqueue until Dequeue. It becomes a candidate once it is committed, and the frontier or
// early votes exclude every unknown proposal before it. A candidate may execute if it leads the queues of all its keys.
package scheduler

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/hashindex"
	"github.com/vurelia/onetrip/internal/platform/slab"
)

// Entry is the scheduler's state of one proposal, which stores it inline. The zero value is not pending.
// It must not move or be reused while it is pending or IsListed holds.
type Entry struct {
	arrivalNumber arrivalNumber
	blockedCount  int32 // of its queues that it does not lead
	isEnqueued    bool
	isCommitted   bool
	isRead        bool
	isCleared     bool // early votes exclude every unknown conflicting proposal before it
	isUncleared   bool // it is in Scheduler.uncleared
	isCandidate   bool // it is in Scheduler.candidates
	hasConflict   bool
	keyStates     []*keyState // of the keys that it does not own, while it is pending
}

// IsEnqueued reports whether the proposal is pending.
func (e *Entry) IsEnqueued() bool { return e.isEnqueued }

// IsRead returns Arrival.IsRead.
func (e *Entry) IsRead() bool { return e.isRead }

// LeadsAllQueues reports whether no pending proposal precedes this one on any of its keys.
func (e *Entry) LeadsAllQueues() bool { return e.blockedCount == 0 }

// HasConflict reports whether the proposal met a pending write on one of its keys when it arrived.
func (e *Entry) HasConflict() bool { return e.hasConflict }

// IsListed reports whether a list other than a key queue refers to e. That can hold after Dequeue.
func (e *Entry) IsListed() bool { return e.isCandidate || e.isUncleared }

// Item names a proposal. It repeats the position, so that a search of a queue loads no Entry.
type Item struct {
	Position order.Position
	*Entry
}

// Arrival is the argument of Enqueue.
type Arrival[P any] struct {
	Item
	Proposal *P
	// Keys are sorted and distinct, and do not change while the proposal is pending.
	Keys   []order.KeyHash
	IsRead bool
	// HasEarlyVotes is set if the proposal's epoch allows early votes.
	HasEarlyVotes bool
}

// Scheduler orders proposals of the type P, which it never accesses.
//
// Invariants:
//  1. An Entry is enqueued at most once at a time, and is committed only while it is pending.
//  2. Each key queue is sorted by position, and starts with a pending proposal.
//  3. Entry.blockedCount is the number of the proposal's queues that start with another.
//  4. keyCount is the number of keys of all pending proposals.
type Scheduler[P any] struct {
	frontier *order.Position

	// Each key with a pending proposal has an owner or a keyState. So has each with an unstable close or recent contention.
	owners    ownerTable[P]
	keyCount  int
	states    hashindex.Index[keyState]
	lingering []*keyState // had an empty queue, but could not be dropped yet
	free      []*keyState
	slabs     slab.Allocator[*keyState]
	// highestClose is at or above the close of every key.
	highestClose order.Position
	lastConflict order.Position
	slots        slotQueues
	listSlots    func(*P) []uint16

	candidates candidateHeap
	uncleared  []Item // committed, above the frontier, and with early votes
}

// New returns an empty scheduler. Every proposal at or below *frontier must be known, and the scheduler only reads it.
// listSlots returns the distinct hash slots of a proposal. It is called only while a slot-wide proposal is pending.
func New[P any](seed uint64, frontier *order.Position, listSlots func(*P) []uint16) Scheduler[P] {
	return Scheduler[P]{
		frontier: frontier, listSlots: listSlots, states: hashindex.New[keyState](seed),
		owners: ownerTable[P]{buckets: make([]ownerBucket, 1), seed: seed, firstNumber: 1},
		slots:  slotQueues{activeKeys: map[order.KeyHash]int{}, unjoined: map[order.KeyHash][]arrivalNumber{}},
	}
}

// failInvariant stops the process, because a wrong order of execution makes replicas diverge.
func failInvariant(format string, arguments ...any) {
	panic("scheduler invariant violated: " + fmt.Sprintf(format, arguments...))
}

// GetProposal returns the proposal of a pending entry.
func (s *Scheduler[P]) GetProposal(e *Entry) *P { return s.getPending(e).proposal }

// getPending panics unless e is pending. It does not call failInvariant, so that the compiler inlines it.
func (s *Scheduler[P]) getPending(e *Entry) *pendingProposal[P] {
	pending := &s.owners.arrivals[e.arrivalNumber-s.owners.firstNumber]
	if pending.queue[0].Entry != e {
		panic("scheduler invariant violated: an entry is not pending")
	}
	return pending
}

// GetLastConflict returns the position of the last proposal that joined another in a queue.
func (s *Scheduler[P]) GetLastConflict() order.Position { return s.lastConflict }

// FindGlobalProposal returns the first pending global proposal (rule 17), or nil.
func (s *Scheduler[P]) FindGlobalProposal() *P {
	if queue := s.GetQueue(order.GlobalKey); len(queue) > 0 {
		return s.GetProposal(queue[0].Entry)
	}
	return nil
}

// FollowsGlobalProposal reports whether a proposal at position must see the result of a pending global proposal (rule 17).
func (s *Scheduler[P]) FollowsGlobalProposal(position order.Position) bool {
	queue := s.GetQueue(order.GlobalKey)
	return len(queue) > 0 && queue[0].Position.AddGlobalDelay().IsBefore(position)
}
