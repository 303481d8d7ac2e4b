package replica

import (
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/hashindex"
)

// maxFreeRequests bounds the requests kept for reuse.
const maxFreeRequests = 1 << 12

// requestTable has the unfinished requests, with their session order and deadlines.
//
// Invariants:
//  1. A request finishes once, and after its answer.
//  2. count and byteCount are the number and payload size of the unfinished requests.
type requestTable struct {
	prefetchedRequests []*request      // a buffer
	reachedTime        order.Timestamp // computeReachedTime of the last flush
	isReturning        bool            // see SetReturningRequests

	sessions           hashindex.Index[request] // each session's latest unfinished request on each key
	timeouts           []*request               // in deadline order
	unassigned         []*request               // need a proposal
	waitQueues         waitQueueTable           // need a proposal, but wait for the backlog of a key
	free               []*request
	isUnassignedSorted bool
	deferral           deferral      // of unassigned
	burstEnd           time.Duration // see DetectBurst
	lastNumber         uint64
	count, byteCount   int
	slots              slotOrder
	guards             guardTable
}

// hashSessionKey is distinct for the keys of one session.
func hashSessionKey(session SessionID, key order.KeyHash) uint64 {
	return uint64(key) + session.Source*(2*session.Connection+1)
}

func (t *requestTable) addRequest(submitted *Request, now, timeout time.Duration) *request {
	t.lastNumber++
	q := takeFreeObject(&t.free)
	*q = request{Request: *submitted, number: t.lastNumber, arrivalTime: now, deadline: now + timeout}
	if submitted.Deadline != 0 {
		q.deadline = min(q.deadline, submitted.Deadline)
	}
	q.Keys, q.predecessors, q.successors = normalizeKeys(q.Keys), q.inlinePredecessor[:0], q.inlineSuccessor[:0]
	t.count++
	t.byteCount += len(q.Payload)
	t.addTimeout(q)
	t.linkPredecessors(q)
	return q
}

func (t *requestTable) removeRequest(q *request) {
	if q.Session != (SessionID{}) {
		for _, key := range q.Keys {
			t.sessions.Remove(hashSessionKey(q.Session, key), q)
		}
		if t.slots.leaderCount > 0 {
			t.slots.removeRequest(q)
		}
	}
	t.count--
	t.byteCount -= len(q.Payload)
	if q.isFinished || !q.isAnswered || t.count == 0 && t.byteCount != 0 {
		failInvariant("request %d finishes with isFinished=%t and isAnswered=%t, leaving %d requests of %d bytes", q.number, q.isFinished, q.isAnswered, t.count, t.byteCount)
	}
	q.isFinished, q.Request, q.predecessors, q.successors = true, Request{}, nil, nil
	q.inlinePredecessor[0], q.inlineSuccessor[0] = nil, nil
}

func (t *requestTable) addUnassigned(q *request) {
	if count := len(t.unassigned); count > 0 && t.unassigned[count-1].number > q.number {
		t.isUnassignedSorted = false
	}
	t.unassigned = append(t.unassigned, q)
}

// sortUnassigned restores the order of submission.
func (t *requestTable) sortUnassigned() {
	if !t.isUnassignedSorted {
		slices.SortFunc(t.unassigned, compareNumbers)
		t.isUnassignedSorted = true
	}
}

// popExpired returns the next unanswered request whose deadline is at or before now, or nil.
func (t *requestTable) popExpired(now time.Duration) *request {
	for len(t.timeouts) > 0 && (t.timeouts[0].isAnswered || t.timeouts[0].deadline <= now) {
		q := t.timeouts[0]
		t.timeouts[0], t.timeouts = nil, t.timeouts[1:]
		if q.isReusable && len(t.free) < maxFreeRequests {
			t.free = append(t.free, q)
		}
		if !q.isAnswered {
			return q
		}
	}
	return nil
}

// addTimeout keeps the deadlines in order, although admission may start a later request first.
func (t *requestTable) addTimeout(q *request) {
	index := len(t.timeouts)
	if index > 0 && t.timeouts[index-1].deadline > q.deadline {
		index = sort.Search(index, func(index int) bool { return t.timeouts[index].deadline > q.deadline })
	}
	t.timeouts = slices.Insert(t.timeouts, index, q)
}

func (t *requestTable) linkPredecessors(q *request) {
	if q.Session == (SessionID{}) {
		return
	}
	if q.MayBecomeSlotWide || t.slots.leaderCount > 0 {
		t.linkSlotPredecessors(q)
	}
	for _, key := range q.Keys {
		hash := hashSessionKey(q.Session, key)
		predecessor := t.sessions.Find(hash, func(other *request) bool { return other.Session == q.Session })
		t.sessions.Insert(hash, q)
		if predecessor == nil {
			continue
		}
		t.sessions.Remove(hash, predecessor)
		q.addPredecessor(predecessor)
	}
}

// addPredecessor may be repeated for the last submitted request.
func (q *request) addPredecessor(predecessor *request) {
	if count := len(predecessor.successors); count == 0 || predecessor.successors[count-1] != q {
		q.predecessors = append(q.predecessors, predecessor)
		predecessor.successors = append(predecessor.successors, q)
	}
}

// bypassRefusedPiece links the successors of q, which is answered and has no attempt, to its predecessors, and reports whether q may finish.
// A partner's refusal would otherwise stop the session until those predecessors have executed, which takes a round trip.
func (t *requestTable) bypassRefusedPiece(q *request) bool {
	if q.Transaction == nil || q.isReturned || t.slots.leaderCount > 0 { // A return and the order in a slot pass through q.
		return false
	}
	slices.SortFunc(q.predecessors, compareNumbers)
	for _, predecessor := range slices.Backward(q.predecessors) {
		if predecessor.isFinished {
			continue
		}
		for _, successor := range q.successors {
			if !successor.isFinished && order.HasCommonKey(predecessor.Keys, successor.Keys) && !slices.Contains(successor.predecessors, predecessor) {
				successor.predecessors, predecessor.successors = append(successor.predecessors, predecessor), append(predecessor.successors, successor)
			}
		}
		for _, key := range predecessor.Keys {
			if hash := hashSessionKey(q.Session, key); t.sessions.Find(hash, func(other *request) bool { return other == q }) != nil {
				t.sessions.Remove(hash, q)
				t.sessions.Insert(hash, predecessor)
			}
		}
	}
	return true
}
