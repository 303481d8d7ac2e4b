package partition

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/router"
)

const (
	// quantum is the cost that a session may start in one round.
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
	session router.Session
	waiting []submission
	deficit int
}

func (q *sessionQueue) getRequiredDeficit(now time.Duration) int {
	if now-q.waiting[0].arrivalTime >= borrowingDelay && len(q.waiting) <= maxBorrowerLength {
		return -maxRequiredDeficit
	}
	return min(q.waiting[0].cost, maxRequiredDeficit)
}

// fairQueue serves sessions by deficit round robin, so a deep pipeline does not delay the other connections.
type fairQueue struct {
	sessions     map[router.Session]*sessionQueue
	round        []*sessionQueue // in order of service
	waitingCount int
}

// hasCapacity reports whether an operation of session may wait in a queue of the nominal length. Beyond that
// length, only a session below its share may. Up to twice the length, that share is at least a quantum.
func (f *fairQueue) hasCapacity(session router.Session, length int) bool {
	if f.waitingCount < length {
		return true
	}
	q := f.sessions[session]
	if q == nil {
		return len(f.round) < length
	}
	return len(q.waiting) < length/len(f.round) || len(q.waiting) < quantum && f.waitingCount < 2*length
}

func (f *fairQueue) pushSubmission(submitted *submission) {
	q := f.sessions[submitted.session]
	if q == nil {
		if f.sessions == nil {
			f.sessions = map[router.Session]*sessionQueue{}
		}
		q = &sessionQueue{session: submitted.session, deficit: quantum}
		f.sessions[q.session], f.round = q, append(f.round, q)
	}
	q.waiting = append(q.waiting, *submitted)
	f.waitingCount++
}

// serveNext removes the next operation, which must exist, and passes it to serve, which may raise its cost.
func (f *fairQueue) serveNext(now time.Duration, serve func(*submission)) {
	q := f.round[0]
	for ; q.deficit < q.getRequiredDeficit(now); q = f.round[0] {
		q.deficit += quantum
		f.round = append(f.round[1:], q)
	}
	serveAndCharge := func(next *submission) {
		serve(next)
		q.deficit -= next.cost
	}
	if f.removeFirst(q, serveAndCharge) {
		f.round = f.round[1:]
	}
}

// expireSubmissions removes the operations that have waited longer than maxWait or are too late to start, and passes them to shed.
func (f *fairQueue) expireSubmissions(now, maxWait time.Duration, shed func(*submission)) {
	f.round = slices.DeleteFunc(f.round, func(q *sessionQueue) (isEmpty bool) {
		for !isEmpty && (now-q.waiting[0].arrivalTime > maxWait || q.waiting[0].isTooLateToStart(now)) {
			isEmpty = f.removeFirst(q, shed)
		}
		return isEmpty
	})
}

// removeFirst passes the oldest operation of q to handle. The caller must remove an empty q from the round.
func (f *fairQueue) removeFirst(q *sessionQueue, handle func(*submission)) (isEmpty bool) {
	handle(&q.waiting[0])
	q.waiting[0], q.waiting = submission{}, q.waiting[1:]
	f.waitingCount--
	if len(q.waiting) == 0 {
		delete(f.sessions, q.session)
	}
	return len(q.waiting) == 0
}
