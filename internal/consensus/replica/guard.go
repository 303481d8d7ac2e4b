package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// A guard without an effect costs its request a round trip. So a replica proposes guards only for a key whose checks keep failing, and
// not for one whose value has lately recovered. Any choice is safe. See journal/design/guards.md.

const (
	guardedKeyCount = 4096
	// A series of predicted failures gets guards after minGuardedSeries, and ends after maxGuardedGap without one.
	minGuardedSeries, maxGuardedGap = 250 * time.Millisecond, time.Second
	// guardPause follows a guard without an effect. On a key that keeps recovering, one round trip's requests in each take a second one.
	guardPause = time.Minute
)

// guardedKey has the predicted failures of the checks of one key.
type guardedKey struct {
	key                order.KeyHash
	failedAt, startsAt time.Duration
}

// guardTable is direct-mapped. It is nil until its first use.
type guardTable []guardedKey

func (t *guardTable) findKey(key order.KeyHash) *guardedKey {
	if *t == nil {
		*t = make(guardTable, guardedKeyCount)
	}
	found := &(*t)[key%guardedKeyCount]
	if found.key != key {
		*found = guardedKey{key: key, failedAt: -maxGuardedGap}
	}
	return found
}

// recordFailure follows a predicted failure on key, and reports whether its request should propose its guard.
func (t *guardTable) recordFailure(key order.KeyHash, now time.Duration) bool {
	found := t.findKey(key)
	if now-found.failedAt >= maxGuardedGap {
		found.startsAt = max(found.startsAt, now+minGuardedSeries)
	}
	found.failedAt = now
	return now >= found.startsAt
}

// selectGuard returns the guard of the first attempt of a request, or nil.
func (r *Replica) selectGuard(offered *order.Guard, now time.Duration) *order.Guard {
	if offered == nil || r.format.getClusterVersion() < formats.Cluster3 || !r.requests.guards.recordFailure(offered.FailedKey, now) {
		return nil
	}
	r.counters.Guards++
	return offered
}

// rejectGuard follows an attempt of q that has executed without an effect.
func (r *Replica) rejectGuard(q *request) {
	if q.Guard != nil {
		r.counters.InconclusiveGuards++
		r.requests.guards.findKey(q.Guard.FailedKey).startsAt, q.Guard = r.now.Monotonic+guardPause, nil
	}
}

// getAttemptContent returns the keys and the payload that the next attempt of q starts from.
func (q *request) getAttemptContent() (keys []order.KeyHash, payload []byte) {
	if q.Guard != nil {
		return q.Guard.Keys, q.Guard.Payload
	}
	return q.Keys, q.Payload
}
