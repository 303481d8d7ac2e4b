package flowcontrol

import (
	"slices"
	"time"
)

// Session identifies a client connection.
type Session struct{ Origin, Number uint64 }

// Request is what flow control knows of an operation.
type Request struct {
	Session     Session
	Slot        uint16
	Cost        int
	ArrivalTime time.Duration
	// StartDeadline is zero if the operation has none.
	StartDeadline time.Duration
}

func (r *Request) isLate(now time.Duration) bool {
	return r.StartDeadline != 0 && now >= r.StartDeadline
}

// IsExpired reports whether r has waited for over MaxWait, or until its StartDeadline.
func (r *Request) IsExpired(now time.Duration) bool {
	return now-r.ArrivalTime > MaxWait || r.isLate(now)
}

// GetExpiryCause returns the cause of the refusal of r after a wait until now.
func (r *Request) GetExpiryCause(now time.Duration) Cause {
	if r.isLate(now) && now-r.ArrivalTime < MaxWait {
		return CauseDeadline
	}
	return CauseTimeout
}

type entry[T any] struct {
	Request
	operation T
}

// sessionQueue holds the waiting operations of one session, in order of arrival. It is never empty.
type sessionQueue[T any] struct {
	session Session
	waiting []entry[T]
	deficit int
}

func (q *sessionQueue[T]) getRequiredDeficit(now time.Duration) int {
	if now-q.waiting[0].ArrivalTime >= borrowingDelay && len(q.waiting) <= maxBorrowerLength {
		return -maxRequiredDeficit
	}
	return min(q.waiting[0].Cost, maxRequiredDeficit)
}

func (q *sessionQueue[T]) getSlot() uint16 { return q.waiting[0].Slot }

// slotQueue holds the sessions whose oldest waiting operation is on one slot. It is never empty.
type slotQueue[T any] struct {
	slot    uint16
	round   []*sessionQueue[T] // in order of service
	deficit int
}

// selectSession rotates the round until its first session may start an operation. It returns nil if none canStart.
func (s *slotQueue[T]) selectSession(now time.Duration, canStart func(*Request, *T) bool) *sessionQueue[T] {
	for skippedCount := 0; skippedCount < len(s.round); s.round = append(s.round[1:], s.round[0]) {
		switch q := s.round[0]; {
		case !canStart(&q.waiting[0].Request, &q.waiting[0].operation):
			skippedCount++
		case q.deficit < q.getRequiredDeficit(now):
			q.deficit, skippedCount = q.deficit+quantum, 0
		default:
			return q
		}
	}
	return nil
}

// FairQueue serves slots by deficit round robin, and the sessions of each slot likewise. So neither many connections on one
// slot nor a deep pipeline delay the others. A session's operations stay in order, so it waits at one slot at a time.
type FairQueue[T any] struct {
	sessions     map[Session]*sessionQueue[T]
	slots        map[uint16]*slotQueue[T]
	round        []*slotQueue[T] // in order of service
	waitingCount int
}

// GetLength returns the number of waiting operations.
func (f *FairQueue[T]) GetLength() int { return f.waitingCount }

// HasSession reports whether an operation of session waits.
func (f *FairQueue[T]) HasSession(session Session) bool {
	return f.waitingCount > 0 && f.sessions[session] != nil
}

// HasCapacity reports whether request may wait in a queue of the nominal length. Beyond that length, its session must be
// below its share of its slot's share. Up to twice the length, a waiting session's share is at least a quantum.
func (f *FairQueue[T]) HasCapacity(request *Request, length int) bool {
	if f.waitingCount < length {
		return true
	}
	slotCount, sessionCount := len(f.round)+1, 0
	if s := f.slots[request.Slot]; s != nil {
		slotCount, sessionCount = len(f.round), len(s.round)
	}
	q, slotShare := f.sessions[request.Session], length/slotCount
	if q == nil {
		return sessionCount < slotShare
	}
	return len(q.waiting) < slotShare/max(sessionCount, 1) || len(q.waiting) < quantum && f.waitingCount < 2*length
}

// Push appends a copy of operation to the queue of its session.
func (f *FairQueue[T]) Push(request Request, operation *T) {
	f.waitingCount++
	if q := f.sessions[request.Session]; q != nil {
		q.waiting = append(q.waiting, entry[T]{request, *operation})
		return
	}
	if f.sessions == nil {
		f.sessions, f.slots = map[Session]*sessionQueue[T]{}, map[uint16]*slotQueue[T]{}
	}
	q := &sessionQueue[T]{session: request.Session, waiting: []entry[T]{{request, *operation}}, deficit: quantum}
	f.sessions[q.session] = q
	f.addToSlot(q)
}

func (f *FairQueue[T]) addToSlot(q *sessionQueue[T]) {
	s := f.slots[q.getSlot()]
	if s == nil {
		s = &slotQueue[T]{slot: q.getSlot(), deficit: quantum}
		f.slots[s.slot], f.round = s, append(f.round, s)
	}
	s.round = append(s.round, q)
}

// ServeNext removes the next operation that canStart, in a slot that isOpen, and passes it to serve, which may raise its cost.
// It returns false if there is none.
func (f *FairQueue[T]) ServeNext(now time.Duration, isOpen func(slot uint16) bool, canStart func(*Request, *T) bool, serve func(*Request, *T)) bool {
	for skippedCount := 0; skippedCount < len(f.round); f.round = append(f.round[1:], f.round[0]) {
		switch s := f.round[0]; {
		case !isOpen(s.slot) || s.selectSession(now, canStart) == nil:
			skippedCount++
		case s.deficit < s.round[0].getRequiredDeficit(now):
			s.deficit, skippedCount = s.deficit+quantum, 0
		default:
			f.serveFirst(serve)
			return true
		}
	}
	return false
}

func (f *FairQueue[T]) serveFirst(serve func(*Request, *T)) {
	s := f.round[0]
	q := s.round[0]
	isEmpty := f.removeFirst(q, func(next *Request, operation *T) {
		serve(next, operation)
		s.deficit, q.deficit = s.deficit-next.Cost, q.deficit-next.Cost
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
func (f *FairQueue[T]) deleteIfEmpty(s *slotQueue[T]) bool {
	if len(s.round) == 0 {
		delete(f.slots, s.slot)
	}
	return len(s.round) == 0
}

// RemoveOldest passes the oldest operation of each session to handle, for as long as shouldRemove selects that.
func (f *FairQueue[T]) RemoveOldest(shouldRemove func(*Request) bool, handle func(*Request, *T)) {
	var moved []*sessionQueue[T]
	f.round = slices.DeleteFunc(f.round, func(s *slotQueue[T]) bool {
		s.round = slices.DeleteFunc(s.round, func(q *sessionQueue[T]) bool {
			for shouldRemove(&q.waiting[0].Request) {
				if f.removeFirst(q, handle) {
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
func (f *FairQueue[T]) removeFirst(q *sessionQueue[T], handle func(*Request, *T)) (isEmpty bool) {
	handle(&q.waiting[0].Request, &q.waiting[0].operation)
	q.waiting[0], q.waiting = entry[T]{}, q.waiting[1:]
	f.waitingCount--
	if len(q.waiting) == 0 {
		delete(f.sessions, q.session)
	}
	return len(q.waiting) == 0
}
