package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// docs/transaction-safety.md proves the transactions across partitions. Its rules are cited as "rule XN".

// transactionTickInterval is the least time between two passes over the pending pieces.
const transactionTickInterval = 10 * time.Millisecond

// Transaction makes a request one piece of a transaction across partitions. Each participant's replica at one site gets one such request.
type Transaction struct {
	// ID is random, and is submitted to each participant at most once.
	ID uint64
	// Partitions are the participants, in ascending order.
	Partitions []slotmap.PartitionID
}

// PieceMachine is the part of a StateMachine for transactions across partitions. The position of a suspended proposal can be
// at or below the last checkpoint, here and in Execute. Its results then belong to the next checkpoint.
type PieceMachine interface {
	// ExecutePiece is Execute for a piece. inputs has the longest known input of each participant, or nil.
	ExecutePiece(position order.Position, keys []order.KeyHash, payload []byte, inputs [][]byte, needsReply bool) order.PieceResult
	// PutExchangeRow stores a row that belongs to checkpoints and snapshots, but to no slot. A nil value deletes it.
	PutExchangeRow(position order.Position, key, value []byte)
	// GetExchangeRow returns nil, or a value that is valid until the next call of the state machine.
	GetExchangeRow(key []byte) []byte
	// ScanExchangeRows visits the rows of the checkpoint that the state machine was restored from, or of a later one.
	ScanExchangeRows(from, to []byte, visit func(key, value []byte) bool)
	// GetGlobalSwitchPosition returns the position after which the result of the last effective global proposal holds.
	GetGlobalSwitchPosition() order.Position
	// SetCompletePosition precedes each Checkpoint, with the result of Replica.GetCompletePosition.
	SetCompletePosition(position order.Position)
}

// transactionState has the components for transactions across partitions.
type transactionState struct {
	// isUsed is set by the first piece, input row or exchange message. Until then a step does no work for transactions.
	isUsed         bool
	partition      slotmap.PartitionID
	negotiations   negotiationTable
	pieces         pieceTable
	exchange       exchangeState
	rows           exchangeRows
	inputRetention inputRetention
	inputLog       inputLog
	suspension     suspensionTable
	windows        map[order.KeyHash]pieceWindow
	partnerClock   clockSample
	tickAt         time.Duration
	// At the last tick, hasLateInput meant that a partner held the stable position below decided.
	decided      order.Position
	hasLateInput bool
}

// UsesTransactions reports whether this run of the replica has taken part in a transaction across partitions.
func (r *Replica) UsesTransactions() bool { return r.transactions.isUsed }

// advanceTransactions ends each step.
func (r *Replica) advanceTransactions() {
	t := &r.transactions
	if !t.isUsed {
		return
	}
	if now := r.now.Monotonic; now-t.tickAt >= transactionTickInterval {
		t.tickAt = now
		t.negotiations.unsubmitted.expireEntries(now, r.limits.RequestTimeout)
		t.pieces.earlyAnswers.expireEntries(now, r.roundTimeout)
		t.pieces.finished.expireEntries(now, r.limits.RequestTimeout)
		r.repeatOffers()
		r.queryMissingInputs()
		r.compactArrivals()
		t.hasLateInput = r.hasAwaitedInput(r.findFirstUnstable(), maxQueryInterval)
		if decided := r.getDecidedPosition(); t.decided.IsBefore(decided) { // Rule X12.
			t.decided = decided
			r.progress.restartTimeout(now)
		}
	}
	r.suspendBlockedProposals()
	r.makeOffers()
	r.sendExchangeMessages()
}

// getDecidedPosition returns the stable position, or what it would be if no piece waited for an input.
func (r *Replica) getDecidedPosition() order.Position {
	if len(r.transactions.pieces.pending) == 0 {
		return r.positions.stable
	}
	decided := r.positions.frontier
	for e := r.epochs.getEpoch(r.positions.stable.Epoch); e != nil && e.number <= decided.Epoch; e = r.epochs.getEpoch(e.number + 1) {
		for index := range e.streams {
			if p := e.streams[index].findFirstUndecided(); p != nil && !decided.IsBefore(p.getPosition()) {
				decided = order.Position{Epoch: e.number, Timestamp: p.timestamp - 1}
			}
		}
	}
	return decided
}

// awaitsInput reports whether the attempt p is decided, like all before it, so that a seal would not hasten it.
func (r *Replica) awaitsInput(p *proposal) bool {
	return p.state == stateCommitted && !r.transactions.decided.IsBefore(p.getPosition())
}

func (s *stream) findFirstUndecided() *proposal {
	for _, p := range s.getProposalsAfter(max(s.decided, s.resolved, s.getLastArchived())) {
		if p.state == stateUndecided {
			return p
		}
	}
	return nil
}

// recordResolution follows the final state of a proposal for which involvesTransaction holds.
func (r *Replica) recordResolution(p *proposal) {
	if p.isPiece {
		r.finishPiece(p)
	}
	if p.isSuspended {
		r.endSuspension(p)
	}
}

func (p *proposal) involvesTransaction() bool { return p.isPiece || p.isCollection || p.isSuspended }
