package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
)

// This file refuses and delays requests on the keys with a long queue of pieces. See journal/design/transaction-routing.md.

// InitialPieceWindow is the number of pieces on one key that a site accepts at once.
const InitialPieceWindow = transaction.InitialWindow

// exceedsPieceWindow reports whether a piece on keys must be refused. The frontier precedes the decisions by half a round trip, which
// is no backlog. Pieces that exchange rows need that early warning, since a burst of them can take longer than their timeout.
func (r *Replica) exceedsPieceWindow(keys []order.KeyHash, submitted *Transaction) bool {
	reference := r.positions.frontier
	if submitted.IsSeparable {
		reference = r.transactions.decided
	}
	return slices.ContainsFunc(keys, func(key order.KeyHash) bool {
		return r.transactions.windows.IsExceeded(key, reference, func(bound order.Position) bool {
			queue := r.scheduler.GetQueue(key)
			return len(queue) > 0 && queue[0].Position.IsBefore(bound)
		})
	})
}

// enterPieceWindows counts a piece until its answer.
func (r *Replica) enterPieceWindows(piece *Request) {
	keys, done := slices.Clone(piece.Keys), piece.Done
	r.transactions.windows.AddRequest(keys)
	piece.Done = func(result Result) {
		r.transactions.windows.RemoveRequest(keys, result.Outcome == OutcomeExecuted, r.now.Monotonic, r.roundTimeout)
		done(result)
	}
}

// exceedsKeyBacklog reports whether a piece on keys must be refused because pieces on many keys wait for each other, which fills no
// window. The limit is from one round to two. It derives from the random ID, so that all participants refuse the same transactions.
func (r *Replica) exceedsKeyBacklog(keys []order.KeyHash, submitted *Transaction) bool {
	round := max(r.roundTimeout, minRoundTimeout)
	return r.transactions.exchange.ArePartnersExecuting(submitted.Partitions, r.now.Monotonic-minRoundTimeout) && r.hasKeyBacklog(keys, round+time.Duration(submitted.ID%uint64(round)))
}

// exceedsRemainingTime reports whether a proposal of q, which is no piece, could time out behind pieces, with an unknown outcome.
// With a whole timeout left, the limit is that at which exceedsKeyBacklog refuses every piece, so that new pieces do not starve q.
func (r *Replica) exceedsRemainingTime(q *request) bool {
	_, isBacklogged := r.findExcessiveBacklog(q)
	return isBacklogged
}

// findExcessiveBacklog returns a key for which exceedsRemainingTime holds.
func (r *Replica) findExcessiveBacklog(q *request) (key order.KeyHash, isFound bool) {
	if !r.transactions.exchange.HasPendingSubtransactions() || q.Transaction != nil || q.isCollection {
		return 0, false
	}
	remainingFraction := min(float64(q.deadline-r.now.Monotonic)/float64(r.limits.RequestTimeout), 1)
	return r.findBackloggedKey(r.listAwaitedKeys(q), time.Duration(2*remainingFraction*float64(max(r.roundTimeout, minRoundTimeout))))
}

// hasKeyBacklog reports whether the queue of one of keys is more than limit behind the decided position.
func (r *Replica) hasKeyBacklog(keys []order.KeyHash, limit time.Duration) bool {
	_, isFound := r.findBackloggedKey(keys, limit)
	return isFound
}

func (r *Replica) findBackloggedKey(keys []order.KeyHash, limit time.Duration) (key order.KeyHash, isFound bool) {
	bound := r.transactions.decided
	bound.Timestamp = min(bound.Timestamp, r.now.Timestamp).Add(-limit)
	if stable := r.positions.stable; stable.Epoch >= bound.Epoch && stable.Timestamp >= bound.Timestamp && r.transactions.suspension.IsEmpty() {
		return 0, false // Every queue starts above the stable position.
	}
	for _, key := range keys {
		if queue := r.scheduler.GetQueue(key); len(queue) > 0 && queue[0].Position.Epoch <= bound.Epoch && queue[0].Position.Timestamp < bound.Timestamp {
			return key, true
		}
	}
	return 0, false
}

// isQueuedBehindPieces reports whether q has waited for its partners, its predecessors or the queues of its keys while pieces executed.
func (r *Replica) isQueuedBehindPieces(q *request) bool {
	if r.isRefusedForPartner(&q.Request) && r.selectStallOutcome() == OutcomeOverloaded {
		return true
	}
	if q.Transaction != nil {
		return r.transactions.exchange.ArePartnersExecuting(q.Transaction.Partitions, q.arrivalTime)
	}
	return r.transactions.exchange.IsAnyPartnerExecuting(q.arrivalTime) &&
		(len(q.predecessors) > 0 || !q.isCollection && r.hasKeyBacklog(r.listAwaitedKeys(q), 0) && !r.isRefusedForPartner(&q.Request))
}
