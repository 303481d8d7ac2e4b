package partition

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/operation"
)

const (
	// quantum is the cost that a slot, and a session within its slot, may start in one round.
	quantum = 8
	// An operation starts once its session has saved up its cost or maxRequiredDeficit, so the largest do not starve.
	maxRequiredDeficit = 8 * quantum
	// While new sessions keep arriving, one round takes as long as the whole queue, so saving up would outlast maxAdmissionWait.
	// After borrowingDelay, a session with at most maxBorrowerLength operations may therefore owe maxRequiredDeficit.
	borrowingDelay    = maxAdmissionWait / 8
	maxBorrowerLength = quantum / 2
)

// sessionQueue holds the waiting operations of one session, in order of arrival. It is never empty.
type sessionQueue struct {
	session operation.Session
	waiting []submission
	deficit int
}

func (q *sessionQueue) getRequiredDeficit(now time.Duration) int {
	if now-q.waiting[0].arrivalTime >= borrowingDelay && len(q.waiting) <= maxBorrowerLength {
		return -maxRequiredDeficit
	}
	return min(q.waiting[0].cost, maxRequiredDeficit)
}

func (q *sessionQueue) getSlot() uint16 { return q.waiting[0].operation.Slot }

// slotQueue holds the sessions whose oldest waiting operation is on one slot. It is never empty.
type slotQueue struct {
	slot    uint16
	round   []*sessionQueue // in order of service
	deficit int
}

// selectSession rotates the round until its first session may start an operation.
func (s *slotQueue) selectSession(now time.Duration) *sessionQueue {
	q := s.round[0]
	for ; q.deficit < q.getRequiredDeficit(now); q = s.round[0] {
		q.deficit += quantum
		s.round = append(s.round[1:], q)
	}
	return q
}

// fairQueue serves slots by deficit round robin, and the sessions of each slot likewise. So neither many connections on one
// slot nor a deep pipeline delay the others. A session's operations stay in order, so it waits at one slot at a time.
type fairQueue struct {
	sessions     map[operation.Session]*sessionQueue
	slots        map[uint16]*slotQueue
	round        []*slotQueue // in order of service
	waitingCount int
}

func (f *fairQueue) hasSession(session operation.Session) bool {
	return f.waitingCount > 0 && f.sessions[session] != nil
}

// hasCapacity reports whether submitted may wait in a queue of the nominal length. Beyond that length, its session must be
// below its share of its slot's share. Up to twice the length, a waiting session's share is at least a quantum.
func (f *fairQueue) hasCapacity(submitted *submission, length int) bool {
	if f.waitingCount < length {
		return true
	}
	slotCount, sessionCount := len(f.round)+1, 0
	if s := f.slots[submitted.operation.Slot]; s != nil {
		slotCount, sessionCount = len(f.round), len(s.round)
	}
	q, slotShare := f.sessions[submitted.session], length/slotCount
	if q == nil {
		return sessionCount < slotShare
	}
	return len(q.waiting) < slotShare/max(sessionCount, 1) || len(q.waiting) < quantum && f.waitingCount < 2*length
}

func (f *fairQueue) pushSubmission(submitted *submission) {
	f.waitingCount++
	if q := f.sessions[submitted.session]; q != nil {
		q.waiting = append(q.waiting, *submitted)
		return
	}
	if f.sessions == nil {
		f.sessions, f.slots = map[operation.Session]*sessionQueue{}, map[uint16]*slotQueue{}
	}
	q := &sessionQueue{session: submitted.session, waiting: []submission{*submitted}, deficit: quantum}
	f.sessions[q.session] = q
	f.addToSlot(q)
}

func (f *fairQueue) addToSlot(q *sessionQueue) {
	s := f.slots[q.getSlot()]
	if s == nil {
		s = &slotQueue{slot: q.getSlot(), deficit: quantum}
		f.slots[s.slot], f.round = s, append(f.round, s)
	}
	s.round = append(s.round, q)
}

// serveNext removes the next operation of a slot that canStart, and passes it to serve, which may raise its cost.
// It returns false if there is none.
func (f *fairQueue) serveNext(now time.Duration, canStart func(now time.Duration, slot uint16) bool, serve func(*submission)) bool {
	for skippedCount := 0; skippedCount < len(f.round); f.round = append(f.round[1:], f.round[0]) {
		switch s := f.round[0]; {
		case !canStart(now, s.slot):
			skippedCount++
		case s.deficit < s.selectSession(now).getRequiredDeficit(now):
			s.deficit, skippedCount = s.deficit+quantum, 0
		default:
			f.serveFirst(serve)
			return true
		}
	}
	return false
}

func canStartAnySlot(time.Duration, uint16) bool { return true }

func (f *fairQueue) serveFirst(serve func(*submission)) {
	s := f.round[0]
	q := s.round[0]
	isEmpty := f.removeFirst(q, func(next *submission) {
		serve(next)
		s.deficit, q.deficit = s.deficit-next.cost, q.deficit-next.cost
	})
	switch {
	case !isEmpty && q.getSlot() == s.slot:
	case !isEmpty && len(s.round) == 1 && f.slots[q.getSlot()] == nil: // A session on many slots has the share of one.
		delete(f.slots, s.slot)
		s.slot = q.getSlot()
		f.slots[s.slot] = s
	default:
		if s.round = s.round[1:]; f.deleteIfEmpty(s) {
			f.round = f.round[1:]
		}
		if !isEmpty {
			f.addToSlot(q)
		}
	}
}

// deleteIfEmpty reports whether the caller must remove s from the round.
func (f *fairQueue) deleteIfEmpty(s *slotQueue) bool {
	if len(s.round) == 0 {
		delete(f.slots, s.slot)
	}
	return len(s.round) == 0
}

// expireSubmissions removes the operations that have waited longer than maxWait or are too late to start, and passes them to shed.
func (f *fairQueue) expireSubmissions(now, maxWait time.Duration, shed func(*submission)) {
	var moved []*sessionQueue
	f.round = slices.DeleteFunc(f.round, func(s *slotQueue) bool {
		s.round = slices.DeleteFunc(s.round, func(q *sessionQueue) bool {
			for now-q.waiting[0].arrivalTime > maxWait || q.waiting[0].isTooLateToStart(now) {
				if f.removeFirst(q, shed) {
					return true
				}
			}
			if q.getSlot() != s.slot {
				moved = append(moved, q)
			}
			return q.getSlot() != s.slot
		})
		return f.deleteIfEmpty(s)
	})
	for _, q := range moved {
		f.addToSlot(q)
	}
}

// removeFirst passes the oldest operation of q to handle. The caller must remove an empty q from its round.
func (f *fairQueue) removeFirst(q *sessionQueue, handle func(*submission)) (isEmpty bool) {
	handle(&q.waiting[0])
	q.waiting[0], q.waiting = submission{}, q.waiting[1:]
	f.waitingCount--
	if len(q.waiting) == 0 {
		delete(f.sessions, q.session)
	}
	return len(q.waiting) == 0
}
