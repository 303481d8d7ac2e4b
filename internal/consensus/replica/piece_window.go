package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// The pieces on one key execute one for each exchange of inputs, however idle the processors are, so admission does not notice
// their queue. Each site therefore has a window for each key. See journal/design/transaction-routing.md.
const (
	// InitialPieceWindow is the number of pieces by which those in flight may exceed those that have recently executed.
	InitialPieceWindow = 512
	// backloggedPieceWindow replaces it while the key's queue is over maxKeyBacklog behind the frontier.
	backloggedPieceWindow = 32
	maxKeyBacklog         = 100 * time.Millisecond
	// targetKeyBacklog is added to the round for the period of recent executions, and so is the backlog under overload.
	targetKeyBacklog = suspensionDelay / 5
)

// pieceWindow belongs to a key with unanswered pieces of this site.
type pieceWindow struct {
	inFlightCount int
	// executedCount decays exponentially from executedAt.
	executedCount float64
	executedAt    time.Duration
}

// exceedsPieceWindow reports whether a piece on keys must be refused.
func (r *Replica) exceedsPieceWindow(keys []order.KeyHash) bool {
	backlogBound := order.Position{Epoch: r.positions.frontier.Epoch, Timestamp: r.positions.frontier.Timestamp.Add(-maxKeyBacklog)}
	return slices.ContainsFunc(keys, func(key order.KeyHash) bool {
		w := r.transactions.windows[key]
		excessCount := w.inFlightCount - int(w.executedCount)
		if excessCount < backloggedPieceWindow {
			return false
		}
		queue := r.scheduler.GetQueue(key)
		return excessCount > InitialPieceWindow || len(queue) > 0 && queue[0].Position.IsBefore(backlogBound)
	})
}

// exceedsKeyBacklog reports whether a piece on keys must be refused because pieces on many keys wait for each other, which fills no
// window. The limit is from one round to two. It derives from the random ID, so that all participants refuse the same transactions.
func (r *Replica) exceedsKeyBacklog(keys []order.KeyHash, transaction *Transaction) bool {
	round := max(r.roundTimeout, minRoundTimeout)
	return r.arePartnersExecuting(transaction.Partitions, r.now.Monotonic-minRoundTimeout) && r.hasKeyBacklog(keys, round+time.Duration(transaction.ID%uint64(round)))
}

// exceedsRemainingTime reports whether a proposal of q, which is no piece, could time out behind pieces, with an unknown outcome.
// With a whole timeout left, the limit is that at which exceedsKeyBacklog refuses every piece, so that new pieces do not starve q.
func (r *Replica) exceedsRemainingTime(q *request) bool {
	_, isBacklogged := r.findExcessiveBacklog(q)
	return isBacklogged
}

// findExcessiveBacklog returns a key for which exceedsRemainingTime holds.
func (r *Replica) findExcessiveBacklog(q *request) (key order.KeyHash, isFound bool) {
	if len(r.transactions.pieces.pending) == 0 || q.Transaction != nil || q.isCollection {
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
	for _, key := range keys {
		if queue := r.scheduler.GetQueue(key); len(queue) > 0 && queue[0].Position.Epoch <= bound.Epoch && queue[0].Position.Timestamp < bound.Timestamp {
			return key, true
		}
	}
	return 0, false
}

// enterPieceWindows counts a piece until its answer.
func (r *Replica) enterPieceWindows(piece *Request) {
	t, keys, done := &r.transactions, slices.Clone(piece.Keys), piece.Done
	for _, key := range keys {
		w := t.windows[key]
		w.inFlightCount++
		putEntry(&t.windows, key, w)
	}
	piece.Done = func(result Result) {
		for _, key := range keys {
			r.leavePieceWindow(key, result.Outcome == OutcomeExecuted)
		}
		done(result)
	}
}

func (r *Replica) leavePieceWindow(key order.KeyHash, isExecuted bool) {
	windows, period := r.transactions.windows, r.roundTimeout+targetKeyBacklog
	w := windows[key]
	if w.inFlightCount--; w.inFlightCount == 0 {
		delete(windows, key)
		return
	}
	if isExecuted {
		w.executedCount, w.executedAt = 1+w.executedCount*float64(period)/float64(period+r.now.Monotonic-w.executedAt), r.now.Monotonic
	}
	windows[key] = w
}
