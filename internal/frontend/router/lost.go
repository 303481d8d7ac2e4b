package router

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
)

// A write is lost if its link fails while it is outstanding. A replica may then still hold it, and propose it after a
// write that the client sends later. So ReplyUnknown waits for the deadline, which bounds the timestamp of every attempt
// (rule 7). The link's lease bounds only the start of an attempt.

// lostWrite has left its flow, and awaits its reply.
type lostWrite struct {
	task
	session operation.Session
	keys    []order.KeyHash // from listRecordedKeys
	// transaction is nil unless the write is a piece.
	transaction *transaction
	// isRepeatable is set if a duplicate may settle the write; see duplicate.go. Its connection then blocks no key before the deadline.
	isRepeatable, hasDuplicate bool
}

// deferUnknownReply ends an outstanding write whose link has failed. The caller must advance the flow afterwards.
func (c *core) deferUnknownReply(r *request, isOvertaken bool) {
	if r.transaction.hasOutcome() {
		c.answerRequest(r, operation.ReplyUnknown)
		return
	}
	lost := lostWrite{task: r.task, session: r.flow.key.session, keys: listRecordedKeys(&r.operation), transaction: r.transaction}
	lost.isRepeatable = !isOvertaken && r.getClientTask().isRepeatable()
	if c.lostWrites = append(c.lostWrites, lost); lost.isRepeatable {
		c.scheduleDuplicates()
	}
	c.requestBytes += getChargedBytes(&r.operation)
	c.countLostKeys(&lost, 1)
	if connection := r.requester.connection; connection != nil && !lost.isRepeatable {
		connection.BlockKeys(lost.keys)
	}
	if r.hold == nil && r.hasPartnerOnOtherRoute() {
		c.holdSuccessorsOfPieces(r.flow)
	}
	if r.transaction != nil && r.mustEnterHold() {
		r.transaction.lostCount++
	}
	c.scheduleHold(r.hold)
	c.finishRequest(r)
}

// hasPartnerOnOtherRoute reports whether r is a piece whose transaction may still get an outcome if the route of r fails.
func (r *request) hasPartnerOnOtherRoute() bool {
	return r.transaction != nil && slices.ContainsFunc(r.transaction.pieces, func(piece *request) bool {
		return piece != nil && (piece.state != stateOutstanding || piece.flow.route != r.flow.route)
	})
}

// holdSuccessorsOfPieces makes the session's hold await the outstanding writes of f that are pieces, and so their partners.
// The tasks behind them are then refused only if no partner gives its transaction an outcome.
func (c *core) holdSuccessorsOfPieces(f *flow) {
	for r := f.first; r != nil; r = r.next {
		if r.transaction != nil && r.state == stateOutstanding && r.isWrite() {
			c.awaitRequest(r)
		}
	}
	h := c.holds[f.key.session]
	h.hasLostPiece = true
	c.awaitDependentRequests(h)
}

// countLostKeys takes a delta of 1 when lost joins lostWrites, and of -1 when it leaves.
func (c *core) countLostKeys(lost *lostWrite, delta int) {
	for _, key := range lost.keys {
		blocked := sessionKey{lost.session, key}
		if c.lostKeyCounts[blocked] += delta; c.lostKeyCounts[blocked] == 0 {
			delete(c.lostKeyCounts, blocked)
			delete(c.refusedLostKeys, blocked)
		}
	}
}

// finishLostWrite accompanies the removal of lost from lostWrites.
func (c *core) finishLostWrite(lost *lostWrite, reply operation.Reply) {
	c.requestBytes -= getChargedBytes(&lost.operation)
	c.countLostKeys(lost, -1)
	c.sendReply(lost.requester, reply)
}

// answerLostWrites sends the replies that are due, and unblocks the keys of the pieces whose transaction has an outcome.
func (c *core) answerLostWrites() {
	c.lostWrites = slices.DeleteFunc(c.lostWrites, func(lost lostWrite) bool {
		switch {
		case lost.transaction.hasOutcome():
		case c.now < lost.deadline:
			return false
		case lost.isRepeatable:
			c.recordUnknownWrite(lost.session, &lost.task, c.taskCount)
		default:
			c.blockSessionKeys(lost.session, lost.keys, c.taskCount)
		}
		c.finishLostWrite(&lost, operation.ReplyUnknown)
		return true
	})
	if len(c.lostWrites) == 0 {
		c.lostWrites = nil
	}
}
