package replica

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
)

// This file executes pieces (rules X4 to X6).

// pieceTask is the part of a task for a piece.
type pieceTask struct {
	inputs [][]byte
	// isDequeued is set if the task has all inputs, so that its successors have joined the batch.
	isDequeued bool
	// awaitsResults means that the piece stays pending if it takes effect. isAssembly marks its second task (rule V7).
	awaitsResults, isAssembly bool
	result                    order.PieceResult
}

// These three methods implement transaction.Proposal.

func (p *proposal) IsInBatch() bool      { return p.isInBatch }
func (p *proposal) IsSuspended() bool    { return p.isSuspended }
func (p *proposal) LeadsAllQueues() bool { return p.schedule.LeadsAllQueues() }

// getCommand returns the part of the payload that the state machine reads.
func (p *proposal) getCommand() []byte {
	if p.isPiece || p.isCollection {
		return p.unwrapCommand()
	}
	return p.payload
}

func (p *proposal) unwrapCommand() []byte {
	if !p.isPiece {
		return nil
	}
	return transaction.UnwrapCommand(p.payload)
}

// findPiece returns nil unless p is pending or running, and at the position of its envelope.
func (r *Replica) findPiece(p *proposal) *transaction.Subtransaction {
	return r.transactions.exchange.FindSubtransaction(p, p.payload)
}

// addPiece runs when the piece p becomes pending.
func (r *Replica) addPiece(p *proposal) {
	r.transactions.isUsed = true
	if r.transactions.exchange.AddSubtransaction(p, p.getPosition(), p.payload, r.executor.machine.UsesVerdicts(p.getCommand())) {
		return
	}
	if r.counters.LatePieces++; p.request != nil { // Rule X3.
		r.resolveAttempt(p.request, stateNoEffect)
	}
}

func (h transactionHost) ResumeSubtransaction(c *transaction.Subtransaction) {
	h.replica.resumePiece(c.Proposal.(*proposal), c)
}

func (r *Replica) resumePiece(p *proposal, c *transaction.Subtransaction) {
	switch {
	case p.state != stateCommitted || p.isInBatch:
	case p.schedule.LeadsAllQueues() && (c.IsVoid() || c.IsRunnable()):
		r.scheduler.OfferCandidate(p.getItem())
	case c.IsVoid() && p.request != nil:
		r.resolveAttempt(p.request, stateNoEffect)
	}
}

// preparePieceTask returns nil if p, which leads its queues, is void or must wait for an input.
func (r *Replica) preparePieceTask(p *proposal) *pieceTask {
	switch c := r.findPiece(p); {
	case p.isInBatch:
	case c == nil || c.IsVoid():
		r.resolveProposal(p, stateNoEffect)
	case c.IsRunnable():
		return &pieceTask{inputs: c.GetInputs(), isDequeued: c.HasPartnerInputs(), awaitsResults: c.WillAwaitResults(), isAssembly: c.IsApplied()}
	}
	return nil
}

// runPiece reports whether the batch's later tasks may run.
func (x *executor) runPiece(t *task) bool {
	if t.piece.isAssembly {
		t.reply = x.machine.AssembleReply(t.position, t.payload, t.piece.inputs, t.needsReply)
		t.piece.result = order.PieceResult{IsFinished: true, HasEffect: true}
		return true
	}
	result := x.machine.ExecutePiece(t.position, t.keys, t.payload, t.piece.inputs, t.needsReply)
	t.piece.result, t.reply, t.undeclared = result, result.Reply, result.Undeclared
	return !t.piece.isDequeued || result.IsFinished && result.HasEffect
}

// finishTransactionTask reports whether finishTask must deliver the result of t.
func (r *Replica) finishTransactionTask(t *task) bool {
	p := t.proposal
	switch {
	case p.isCollection:
		r.counters.CollectedInputs += r.transactions.exchange.Rows.ApplyGarbageCollection(p.getPosition(), p.payload)
	case p.isPiece && !r.finishPieceTask(t):
		return false
	case len(t.undeclared) > 0:
		p.state = stateNoEffect
		r.scheduler.Dequeue(&p.schedule)
	}
	r.recordResolution(p)
	return true
}

// finishPieceTask reports whether the piece has a reply or undeclared keys.
func (r *Replica) finishPieceTask(t *task) bool {
	p, result := t.proposal, &t.piece.result
	c := r.findPiece(p)
	r.transactions.exchange.RecordExecution(c, t.piece.inputs, result.Input)
	if result.HasEffect && (!t.piece.isDequeued || c.IsVoid() || result.NeedsResults != t.piece.awaitsResults) {
		failInvariant("the piece at %v has taken effect, but lacks an input, is void, or has NeedsResults=%t", t.position, result.NeedsResults)
	}
	if result.NeedsRows && p.request != nil {
		p.request.requireRows()
	}
	p.isApplied = result.NeedsResults
	switch {
	case result.NeedsResults:
		r.finishApplication(p, c)
		return false
	case !result.IsFinished:
		r.revertExecution(p)
		r.resumePiece(p, c)
		return false
	case !result.HasEffect && len(result.Undeclared) == 0:
		r.resolveProposal(p, stateNoEffect)
		return false
	}
	return true
}

// finishPiece follows the final state of p.
func (r *Replica) finishPiece(p *proposal) {
	c, exchange := r.findPiece(p), &r.transactions.exchange
	switch {
	case c == nil:
		return
	case p.state == stateRestored:
		exchange.DropSubtransaction(c)
		return
	case p.state == stateExecuted:
		r.counters.ExecutedPieces++
	default:
		r.counters.VoidPieces++
	}
	exchange.FinishSubtransaction(c, p.state == stateExecuted)
	r.retainPartnerInputs(c.GetPartnerInputs(), c.GetPosition())
}

// requireRows makes the piece q, and those that follow it on its session, exchange rows (rule V8). Its void attempt voids theirs,
// and their verdicts would probably need rows too, so a pipeline would advance by one piece a round trip.
func (q *request) requireRows() {
	isVisited := map[*request]bool{}
	for pending := []*request{q}; len(pending) > 0; pending = pending[1:] {
		if next := pending[0]; !isVisited[next] && !next.isFinished {
			if isVisited[next], pending = true, append(pending, next.successors...); next.negotiation != nil {
				next.negotiation.RequireRows()
			}
		}
	}
}
