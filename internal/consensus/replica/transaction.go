package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/execution/verdict"
)

// docs/transaction-safety.md proves the transactions across partitions. Its rules are cited as "rule XN". Package transaction
// has their state. The files of this package connect it to requests, proposals and streams.

// Transaction makes a request one piece of a transaction across partitions.
type Transaction = transaction.Transaction

// PieceMachine is the part of a StateMachine for transactions across partitions. The position of a suspended proposal can be
// at or below the last checkpoint, here and in Execute. Its results then belong to the next checkpoint.
type PieceMachine interface {
	transaction.RowStore
	// ExecutePiece is Execute for a piece. inputs has the longest known input of each participant, or nil.
	ExecutePiece(position order.Position, keys []order.KeyHash, payload []byte, inputs [][]byte, needsReply bool) order.PieceResult
	// AssembleReply finishes a piece whose result had NeedsResults, once inputs has each participant's result.
	AssembleReply(position order.Position, payload []byte, inputs [][]byte, needsReply bool) []byte
	// ForecastVerdicts sets the results in pending, which is in position order. It has every proposal that precedes one of its others
	// on a key and has not executed. With isContinued it omits those of the calls since the last one without. No row changes.
	ForecastVerdicts(pending []verdict.Pending, isContinued bool)

	// These four depend only on a piece's payload with time bounds, and may be called while a batch runs.

	// UsesVerdicts reports whether the inputs of the piece are those of package verdict.
	UsesVerdicts(payload []byte) bool
	// RequireRows modifies payload so that UsesVerdicts is false.
	RequireRows(payload []byte)
	// TrimPiece returns a prefix of payload that has the same results. RequireRows cannot follow it.
	TrimPiece(payload []byte) []byte
	// FindTokenKey returns the only declared key that AssembleReply accesses.
	FindTokenKey(payload []byte) (key order.KeyHash, hasToken bool)

	// GetGlobalSwitchPosition returns the position after which the result of the last effective global proposal holds.
	GetGlobalSwitchPosition() order.Position
	// SetCompletePosition precedes each Checkpoint, with the result of Replica.GetCompletePosition.
	SetCompletePosition(position order.Position)
}

// transactionState has the components for transactions across partitions.
type transactionState struct {
	// isUsed is set by the first piece, input row or exchange message. Until then a step does no work for transactions.
	isUsed     bool
	partition  slotmap.PartitionID
	negotiator transaction.Negotiator
	exchange   transaction.Exchange
	inputLog   transaction.InputLog
	windows    transaction.Windows
	suspension suspensionTable
	forecaster forecaster
	tickAt     time.Duration
	// At the last tick, hasLateInput meant that a partner held the stable position below decided.
	decided      order.Position
	hasLateInput bool
}

func (r *Replica) initializeTransactions(options *Options) {
	t := &r.transactions
	t.partition, t.windows = options.Partition, transaction.Windows{}
	t.exchange = transaction.NewExchange(transaction.Options{
		Partition: options.Partition, Site: r.site, SiteCount: r.siteCount, Send: options.SendExchange, IsRetired: options.IsRetired, Random: r.random,
		CacheBytes: r.limits.ExchangeCacheBytes, LongInputBytes: maxUnsplitBytes, LongInputDelay: minRoundTimeout, SnapshotDelay: snapshotDelay,
	}, transactionHost{r})
	t.negotiator = transaction.NewNegotiator(&t.exchange, transactionHost{r})
}

// UsesTransactions reports whether this run of the replica has taken part in a transaction across partitions.
func (r *Replica) UsesTransactions() bool { return r.transactions.isUsed }

// advanceTransactions ends each step.
func (r *Replica) advanceTransactions() {
	t := &r.transactions
	if !t.isUsed {
		return
	}
	if now := r.now.Monotonic; now-t.tickAt >= transaction.TickInterval {
		t.tickAt = now
		t.negotiator.ExpireCaches(r.limits.RequestTimeout)
		t.exchange.ExpireCaches(r.limits.RequestTimeout)
		t.negotiator.RepeatOffers(r.limits.IdleInterval, r.hasOfferTimedOut)
		queryCount, needsSnapshot := t.exchange.QueryMissingInputs(r.isSuspensionStalled())
		r.counters.InputQueries, r.positions.needsSnapshot = r.counters.InputQueries+queryCount, needsSnapshot
		r.counters.RelayedInputs = t.exchange.GetRelayedInputCount()
		r.compactArrivals()
		t.hasLateInput = r.hasAwaitedInput(r.findFirstUnstable(), transaction.MaxQueryInterval)
		if decided := r.getDecidedPosition(); t.decided.IsBefore(decided) { // Rule X12.
			t.decided = decided
			r.progress.restartTimeout(now)
		}
	}
	r.suspendBlockedProposals()
	r.makeOffers()
	t.exchange.SendMessages()
}

// getDecidedPosition returns the stable position, or what it would be if no piece waited for an input.
func (r *Replica) getDecidedPosition() order.Position {
	if !r.transactions.exchange.HasPendingSubtransactions() {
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
