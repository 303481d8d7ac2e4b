package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A request for which exceedsRemainingTime holds leaves requestTable.unassigned for the wait queue of its backlogged key. A flush
// examines only the first request of each queue, so its cost does not depend on the number of waiting requests.

// waitQueue has requests in the order of their arrival in it.
type waitQueue struct {
	key      order.KeyHash
	requests []*request
}

// waitQueueTable has the wait queues that are not empty.
//
// Invariant: a request is in the queue request.waitQueue, or that field is nil. It is then not in requestTable.unassigned, and has no attempt.
type waitQueueTable struct {
	queues []*waitQueue
	byKey  map[order.KeyHash]*waitQueue
	// epoch is the latest one at the last flush.
	epoch order.Epoch
}

// enqueueBehindBacklog moves q to a wait queue, if it must wait for a backlog or for a request that does. It reports whether it has.
func (r *Replica) enqueueBehindBacklog(q *request) bool {
	t := &r.requests.waitQueues
	if !r.transactions.exchange.HasPendingSubtransactions() || q.Transaction != nil || r.isPastBacklogTimeout(q) {
		return false
	}
	if key, isBacklogged := r.findExcessiveBacklog(q); isBacklogged {
		if t.byKey[key] == nil {
			putEntry(&t.byKey, key, &waitQueue{key: key})
			t.queues = append(t.queues, t.byKey[key])
		}
		q.waitQueue = t.byKey[key]
	} else if index := slices.IndexFunc(q.predecessors, func(p *request) bool { return p.waitQueue != nil }); index >= 0 {
		q.waitQueue = q.predecessors[index].waitQueue
	} else {
		return false
	}
	q.waitQueue.requests = append(q.waitQueue.requests, q)
	return true
}

// isPastBacklogTimeout reports whether q is refused instead of waiting for a backlog.
func (r *Replica) isPastBacklogTimeout(q *request) bool {
	return q.deadline-r.now.Monotonic < r.limits.RequestTimeout/2
}

// releaseWaitingRequests returns the requests whose wait has ended to requestTable.unassigned. With isForced, or after a new epoch
// or during a partner's outage, it returns all, since assignRequests may have to answer any of them.
func (r *Replica) releaseWaitingRequests(isForced bool) {
	t := &r.requests.waitQueues
	isForced = isForced || t.epoch != r.epochs.getLatestNumber() || r.isSuspensionStalled()
	t.epoch = r.epochs.getLatestNumber()
	t.queues = slices.DeleteFunc(t.queues, func(queue *waitQueue) bool {
		for ; len(queue.requests) > 0; queue.requests = queue.requests[1:] {
			q := queue.requests[0]
			if !isForced && !q.isAnswered && !q.hasReturnedPredecessor() && !r.isPastBacklogTimeout(q) && r.exceedsRemainingTime(q) {
				return false
			}
			queue.requests[0], q.waitQueue = nil, nil
			r.requests.addUnassigned(q)
		}
		delete(t.byKey, queue.key)
		return true
	})
}
