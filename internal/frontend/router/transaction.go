package router

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// immediateDispatchCount is the number of dispatches of a transaction after which each further one waits for a tick.
const immediateDispatchCount = 3

// transaction is an operation on several partitions. It has one piece in its session's flow of each. The pieces are
// dispatched together, to one site, under a new ID each time. A refusal of any piece proves that no piece takes effect.
type transaction struct {
	task
	session operation.Session
	// pieces has nil in place of each answered request.
	pieces []*request
	// pendingCount is the number of pieces without a reply. That of a lost write comes only at its deadline.
	pendingCount  int
	isAnswered    bool
	dispatchCount int
	dispatchTime  time.Duration
	// deferredReply is the result of a write, from its first piece's reply until its last one's.
	deferredReply *operation.Reply
	// lostCount is the number of lost pieces that a hold awaited. successors has the values of overtakingKeys for the keys of the lost pieces.
	lostCount  int
	successors []*transaction
	// isRestarted is set, with isAnswered, once the task has gone to a hold without its lost pieces.
	isRestarted bool
	// hasTakenEffect is set by a piece that has executed without the reply, which the assembler has (rule V7).
	hasTakenEffect bool
	// duplicateAt is the earliest time of the next duplicate that reads that reply.
	duplicateAt time.Duration
}

// routeMultiSlotTask starts t as one request if one partition owns its slots, and otherwise as a transaction.
func (c *core) routeMultiSlotTask(session operation.Session, t *task) {
	groups, err := command.GroupKeysBySlot(t.operation.Payload)
	if err != nil {
		c.sendReply(t.requester, operation.NewExecutedReply(formatMergeError(err)))
		return
	}
	t.operation.Claims = make(slotmap.Table, 0, len(groups))
	for _, group := range groups {
		t.operation.Claims = t.operation.Claims.Append(c.findClaim(group.Slot))
	}
	parts := command.SplitByOwner(groups, c.table)
	isThrottled := func(part command.Operation) bool { return c.shouldRefuse(session.Number, part.Slot) }
	switch {
	case !c.areOwnersKnown(parts) || c.holds[session].conflictsWith(&t.operation):
		c.holdTask(session, t)
	case len(parts) == 1:
		t.operation.Partition = parts[0].Partition
		c.startRequest(session, t)
	case len(c.throttles) > 0 && slices.ContainsFunc(parts, isThrottled):
		c.sendReply(t.requester, c.refuseForLoad(flowcontrol.CauseThrottle))
	default:
		c.startTransaction(&transaction{task: *t, session: session, pendingCount: len(parts)}, parts)
	}
}

func (c *core) areOwnersKnown(parts []command.Operation) bool {
	for index := range parts {
		if !c.isOwnerKnown(&parts[index]) {
			return false
		}
	}
	return len(parts) > 0
}

func (c *core) startTransaction(t *transaction, parts []command.Operation) {
	command.ConvertToPieces(parts, &t.operation, rand.Uint64(), c.clusterVersion.Get() >= formats.Cluster3)
	receiveReply := func(reply operation.Reply) { c.receivePieceReply(t, reply) }
	for _, part := range parts {
		piece := c.addRequest(t.session, t.deriveTask(part, receiveReply))
		piece.transaction, t.pieces = t, append(t.pieces, piece)
	}
	c.scheduleTransaction(t)
}

// deriveTask returns a task with the order and the deadline of t.
func (t *task) deriveTask(operation command.Operation, receiveReply func(operation.Reply)) *task {
	return &task{operation: operation, requester: requester{receiveReply: receiveReply}, submitTime: t.submitTime, deadline: t.deadline, index: t.index, wasHeld: t.wasHeld}
}

// receivePieceReply answers t with its first result or refusal, or else with ReplyUnknown after the last piece. The result of
// a write also waits for the last piece, since each piece's reply shows that its partition has synced the inputs (rule X25).
func (c *core) receivePieceReply(t *transaction, reply operation.Reply) {
	if t.pendingCount--; t.pendingCount == 0 && t.deferredReply != nil {
		c.sendReply(t.requester, *t.deferredReply)
	}
	if reply.Outcome == replica.OutcomeExecuted && len(reply.Data) == 0 { // The assembler has the result (rule V7).
		reply, t.hasTakenEffect = operation.ReplyUnknown, true
	}
	if t.isAnswered || reply.Outcome == replica.OutcomeUnknown && t.pendingCount > 0 {
		return
	}
	if t.isAnswered = true; reply.Outcome == replica.OutcomeUnknown {
		c.recordUnknownWrite(t.session, &t.task, c.taskCount)
	} else if len(c.lostWrites) > 0 && t.pendingCount > 0 {
		c.answerLostWrites()
	}
	if t.pendingCount > 0 && reply.Outcome == replica.OutcomeExecuted && t.operation.Kind == command.KindWrite {
		deferred := reply
		deferred.Data, t.deferredReply = slices.Clone(reply.Data), &deferred
		return
	}
	c.sendReply(t.requester, reply)
}

// hasOutcome reports whether another piece has shown the outcome of t's unanswered ones, which then block no key. t may be nil.
func (t *transaction) hasOutcome() bool { return t != nil && t.isAnswered }

func (c *core) removePiece(r *request) {
	r.transaction.pieces[slices.Index(r.transaction.pieces, r)] = nil
	c.scheduleTransaction(r.transaction)
}

func (c *core) scheduleTransaction(t *transaction) {
	c.deferredSteps = append(c.deferredSteps, func() { c.advanceTransaction(t) })
}

// runDeferredSteps runs the steps that involve several flows, and so must not interrupt a step of one.
func (c *core) runDeferredSteps() {
	for index := 0; index < len(c.deferredSteps); index++ {
		c.deferredSteps[index]()
	}
	clear(c.deferredSteps)
	c.deferredSteps = c.deferredSteps[:0]
}

func (c *core) advanceTransaction(t *transaction) {
	switch {
	case slices.Contains(t.pieces, nil):
		if !c.restartTransaction(t) && (!t.mayRestart() || !t.hasDispatchedPiece()) {
			c.refuseUnroutedPieces(t)
		}
	case t.hasDispatchedPiece():
	case slices.ContainsFunc(t.pieces, (*request).mustEnterHold):
		c.moveTransactionToHold(t)
	case slices.ContainsFunc(t.pieces, func(r *request) bool { return r.flow.firstWaiting != r || r.flow.returnedCount > 0 }):
	case slices.ContainsFunc(t.pieces, c.isBehindUnknownWrite):
		for _, r := range t.pieces {
			c.recordRefusedSuccessor(r)
		}
		c.refusePieces(t, operation.ReplyBehindUnknown)
	case t.dispatchCount >= immediateDispatchCount && c.now-t.dispatchTime < tickInterval:
	default:
		c.dispatchTransaction(t)
	}
}

// hasDispatchedPiece reports whether a piece is outstanding, or is returned and its flow has yet to drain.
func (t *transaction) hasDispatchedPiece() bool {
	return slices.ContainsFunc(t.pieces, func(r *request) bool { return r != nil && r.state != stateWaiting })
}

// moveTransactionToHold requires that t has no dispatched piece.
func (c *core) moveTransactionToHold(t *transaction) {
	c.holdTask(t.session, &t.task)
	for _, r := range t.pieces {
		if r != nil {
			r.isMoved = true
		}
	}
	c.refusePieces(t, operation.Reply{})
}

// refusePieces answers the pieces that no replica holds.
func (c *core) refusePieces(t *transaction, refusal operation.Reply) {
	for _, r := range t.pieces {
		if r != nil && r.state != stateOutstanding {
			c.scheduleHold(r.hold)
			c.answerRequest(r, refusal)
			c.advanceFlow(r.flow)
		}
	}
}

// refuseUnroutedPieces is refusePieces for a transaction that has found no site, or has lost a piece.
func (c *core) refuseUnroutedPieces(t *transaction) {
	if index := slices.IndexFunc(t.pieces, func(r *request) bool { return r != nil && r.state != stateOutstanding }); index >= 0 {
		c.refusePieces(t, c.getNoRouteRefusal(t.pieces[index]))
	}
}

// dispatchTransaction needs each piece to be the first waiting request of its flow.
func (c *core) dispatchTransaction(t *transaction) {
	remote, hasSite := c.selectSite(t)
	switch {
	case c.isTooLateToStart(&t.task) && hasSite && t.pieces[0].queueTime == c.now: // It has not waited for a route.
		c.refusePieces(t, c.refuseForLoad(flowcontrol.CauseDeadline))
	case c.isTooLateToStart(&t.task), !hasSite && c.now-t.submitTime >= noRouteTimeout && t.dispatchCount == 0:
		c.refuseUnroutedPieces(t)
	case !hasSite, slices.ContainsFunc(t.pieces, func(r *request) bool { return !r.flow.canUseRoute(c.getPieceRoute(r, remote)) }):
		for _, r := range t.pieces {
			c.recordDrain(r.flow)
		}
	case remote != nil && c.waitForBudget(t, remote):
	case slices.ContainsFunc(t.pieces, func(r *request) bool { return !canUseLink(remote, r.flow, &r.operation) }):
		c.refusePieces(t, c.refuseForLoad(flowcontrol.CauseLinkBacklog))
	default:
		t.dispatchCount, t.dispatchTime = t.dispatchCount+1, c.now
		participation := &command.Participation{TransactionID: rand.Uint64() | 1, Partitions: t.pieces[0].operation.Participation.Partitions}
		for _, r := range t.pieces {
			r.flow.route, r.operation.Participation = c.getPieceRoute(r, remote), participation
			c.dispatchRequest(r)
			r.flow.advanceFirstWaiting()
			c.advanceFlow(r.flow)
		}
	}
}

// waitForBudget reports whether one of the flows of t now waits for a budget on remote.
func (c *core) waitForBudget(t *transaction, remote *link) bool {
	for _, r := range t.pieces {
		if r.flow.route = (route{link: remote}); c.shouldWaitForLink(r.flow) {
			c.waitForLink(remote, r.flow)
			return true
		}
	}
	return false
}

func (c *core) getPieceRoute(r *request, remote *link) route {
	return c.getSiteRoute(remote, r.flow.key.partition)
}
