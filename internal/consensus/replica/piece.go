package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file executes pieces (rules X4 to X6). A piece runs once for its own input, and again when it has its partners'.
// It leads the queues of its keys meanwhile.

// piece is a proposal of an attempt, with what this replica knows of the attempt's inputs.
type piece struct {
	envelope
	proposal *proposal // nil once it is finished
	ownIndex int
	inputs   [][]byte // by participant
	// hasNewInput is set if a partner's input has grown since the last task.
	hasNewInput bool
	isVoid      bool
	// isCollected means that a missing input no longer exists (rule X11).
	isCollected bool
	// coveredAt is the first tick at which the frontier covered the piece, or zero.
	coveredAt, queriedAt time.Duration
	publishedAt          time.Duration // of the own input
	peerQueryCount       int
}

// pieceTable has the pieces by their attempts.
//
// Invariant: pending has each pending or running piece that is at the position of its envelope.
type pieceTable struct {
	pending map[attemptID]*piece
	// arrivals has the pending pieces, and those that have finished since the last tick.
	arrivals []*piece
	// finished supplies this partition's other replicas, even if no replica of a partner runs.
	finished     expiringMap[attemptID, *piece]
	earlyAnswers expiringMap[attemptID, []answer]
	// lastPositions has the highest position of a piece with each partner.
	lastPositions map[slotmap.PartitionID]order.Position
}

// pieceTask is the part of a task for a piece.
type pieceTask struct {
	inputs [][]byte
	// isDequeued is set if the task has all inputs, so that its successors have joined the batch.
	isDequeued bool
	result     order.PieceResult
}

func (c *piece) hasPartnerInputs() bool {
	for index, input := range c.inputs {
		if input == nil && index != c.ownIndex {
			return false
		}
	}
	return true
}

func (c *piece) isRunnable() bool {
	return c.inputs[c.ownIndex] == nil || c.hasNewInput && c.hasPartnerInputs()
}

func (t *pieceTable) findPiece(p *proposal) *piece {
	if found := t.pending[p.decodeAttemptID()]; found != nil && found.proposal == p {
		return found
	}
	return nil
}

// addPiece runs when the piece p becomes pending.
func (r *Replica) addPiece(p *proposal) {
	t, added := &r.transactions.pieces, &piece{envelope: p.decodeEnvelope(), proposal: p}
	r.transactions.isUsed = true
	if added.ownIndex = added.findParticipant(r.transactions.partition); added.ownIndex < 0 || added.getPosition(added.ownIndex) != p.getPosition() {
		if r.counters.LatePieces++; p.request != nil { // Rule X3.
			r.resolveAttempt(p.request, stateNoEffect)
		}
		return
	}
	added.inputs, t.arrivals = make([][]byte, len(added.participants)), append(t.arrivals, added)
	putEntry(&t.pending, added.attempt, added)
	for _, partner := range added.participants {
		if t.lastPositions[partner.partition].IsBefore(p.getPosition()) {
			putEntry(&t.lastPositions, partner.partition, p.getPosition())
		}
	}
	for _, early := range t.earlyAnswers.takeValue(added.attempt) {
		added.recordAnswer(&early)
	}
}

func (c *piece) recordAnswer(received *answer) {
	switch index := c.findParticipant(received.producer); {
	case index < 0 || index == c.ownIndex:
	case received.kind == answerVoid:
		c.isVoid = true
	case received.kind == answerCollected:
		c.isCollected = true
	case len(received.input) > len(c.inputs[index]):
		if c.proposal.isInBatch {
			c.inputs = slices.Clone(c.inputs)
		}
		c.inputs[index], c.hasNewInput, c.isCollected = received.input, true, false
	}
}

// applyAnswer passes an answer to its piece, which may arrive later.
func (r *Replica) applyAnswer(received *answer) {
	t := &r.transactions.pieces
	if c := t.pending[received.attempt]; c != nil {
		c.recordAnswer(received)
		r.resumePiece(c)
	} else if t.finished.findValue(received.attempt) == nil {
		t.earlyAnswers.putValue(received.attempt, append(t.earlyAnswers.takeValue(received.attempt), *received), len(received.input), r.limits.ExchangeCacheBytes)
	}
}

func (r *Replica) resumePiece(c *piece) {
	switch p := c.proposal; {
	case p.state != stateCommitted || p.isInBatch:
	case p.schedule.LeadsAllQueues() && (c.isVoid || c.isRunnable()):
		r.scheduler.OfferCandidate(p.getItem())
	case c.isVoid && p.request != nil:
		r.resolveAttempt(p.request, stateNoEffect)
	}
}

// preparePieceTask returns nil if p, which leads its queues, is void or must wait for an input.
func (r *Replica) preparePieceTask(p *proposal) *pieceTask {
	switch c := r.transactions.pieces.findPiece(p); {
	case p.isInBatch:
	case c == nil || c.isVoid:
		r.resolveProposal(p, stateNoEffect)
	case c.isRunnable():
		return &pieceTask{inputs: c.inputs, isDequeued: c.hasPartnerInputs()}
	}
	return nil
}

// runPiece reports whether the batch's later tasks may run.
func (x *executor) runPiece(t *task) bool {
	result := x.machine.ExecutePiece(t.position, t.keys, t.payload, t.piece.inputs, t.needsReply)
	t.piece.result, t.reply, t.undeclared = result, result.Reply, result.Undeclared
	return !t.piece.isDequeued || result.IsFinished && result.HasEffect
}

// finishTransactionTask reports whether finishTask must deliver the result of t.
func (r *Replica) finishTransactionTask(t *task) bool {
	p := t.proposal
	switch {
	case p.isCollection:
		r.applyCollection(p)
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
	c := r.transactions.pieces.findPiece(p)
	c.hasNewInput = &c.inputs[0] != &t.piece.inputs[0]
	if len(result.Input) > len(c.inputs[c.ownIndex]) {
		c.inputs[c.ownIndex], c.publishedAt = result.Input, r.now.Monotonic
		r.publishAnswer(c, answer{kind: answerInput, input: result.Input})
	}
	switch {
	case !result.IsFinished:
		r.revertExecution(p)
		r.resumePiece(c)
		return false
	case !result.HasEffect && len(result.Undeclared) == 0:
		r.resolveProposal(p, stateNoEffect)
		return false
	case result.HasEffect && (!t.piece.isDequeued || c.isVoid):
		failInvariant("the piece at %v has taken effect, but lacks an input or is void", t.position)
	}
	return true
}

// finishPiece follows the final state of p.
func (r *Replica) finishPiece(p *proposal) {
	t := &r.transactions.pieces
	c := t.findPiece(p)
	if c == nil {
		return
	}
	delete(t.pending, c.attempt)
	c.proposal = nil
	size := 0
	for _, input := range c.inputs {
		size += len(input)
	}
	switch p.state {
	case stateRestored:
		return
	case stateExecuted:
		r.counters.ExecutedPieces++
		r.transactions.rows.putInput(c)
		r.transactions.inputRetention.addPiece(p.getPosition(), size)
	default:
		r.counters.VoidPieces++
		if !c.isVoid {
			r.publishAnswer(c, answer{kind: answerVoid})
		}
		c.isVoid = true
	}
	r.retainPartnerInputs(c)
	t.finished.putValue(c.attempt, c, size, r.limits.ExchangeCacheBytes)
}
