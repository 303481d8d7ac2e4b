package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Proposals on different keys execute in different orders at different replicas, so a replica's state of several
// keys need not be one that any other observer sees. This file applies the rule for snapshot reads.

// keyWatch belongs to a key of at least one barrier read of several keys.
type keyWatch struct {
	readCount int
	// changedAfter is the last barrier that was sent before a change of the key.
	changedAfter barrierNumber
}

// readWatches detects the changes of a read's keys between its barrier and its evaluation.
type readWatches struct {
	keys map[order.KeyHash]keyWatch
	// restoredAfter is the last barrier that was sent before a snapshot replaced all keys.
	restoredAfter barrierNumber
	// slotsChangedAfter has, by slot key, the last barrier before a change by a slot-wide proposal. anySlotChangedAfter is its maximum.
	slotsChangedAfter   map[order.KeyHash]barrierNumber
	anySlotChangedAfter barrierNumber
}

// startWatch may be repeated for a later barrier.
func (w *readWatches) startWatch(q *request, number barrierNumber) {
	if w.keys == nil {
		w.keys, w.slotsChangedAfter = map[order.KeyHash]keyWatch{}, map[order.KeyHash]barrierNumber{}
	}
	if q.watchedAfter == 0 {
		w.addReadCount(q.Keys, 1)
	}
	q.watchedAfter = number
}

func (w *readWatches) endWatch(q *request) {
	if q.watchedAfter != 0 {
		w.addReadCount(q.Keys, -1)
		q.watchedAfter = 0
	}
}

func (w *readWatches) addReadCount(keys []order.KeyHash, delta int) {
	for _, key := range keys {
		watch := w.keys[key]
		if watch.readCount += delta; watch.readCount == 0 {
			delete(w.keys, key)
		} else {
			w.keys[key] = watch
		}
	}
}

func (w *readWatches) recordChange(keys []order.KeyHash, lastBarrier barrierNumber) {
	if len(w.keys) == 0 {
		return
	}
	for _, slotKey := range order.SelectSlotKeys(keys) {
		w.slotsChangedAfter[slotKey], w.anySlotChangedAfter = lastBarrier, lastBarrier
	}
	for _, key := range keys {
		if watch, isWatched := w.keys[key]; isWatched {
			w.keys[key] = keyWatch{watch.readCount, lastBarrier}
		}
	}
}

// hasChanged reports whether q is watched, and one of its keys may have changed since its barrier was sent.
func (w *readWatches) hasChanged(q *request) bool {
	return q.watchedAfter != 0 && (w.restoredAfter >= q.watchedAfter ||
		slices.ContainsFunc(q.Keys, func(key order.KeyHash) bool { return w.keys[key].changedAfter >= q.watchedAfter }))
}

// watchReads runs when b is sent.
func (r *Replica) watchReads(b *barrier) {
	for _, q := range b.reads {
		if len(q.Keys) > 1 && !q.isProposal {
			r.reads.watches.startWatch(q, b.number)
			q.snapshotPosition = r.executor.highestBatched
		}
	}
}

// expectsChange reports whether q reads several keys, one of which has a pending write. A barrier would only delay its proposal.
func (r *Replica) expectsChange(q *request) bool {
	return len(q.Keys) > 1 && slices.ContainsFunc(r.listAwaitedKeys(q), func(key order.KeyHash) bool {
		return slices.ContainsFunc(r.scheduler.keys.getQueue(key), func(p queuedProposal) bool { return !p.isRead })
	})
}
