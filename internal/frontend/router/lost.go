package router

import (
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A write is lost if its link fails while it is outstanding. A replica may then still hold it, and propose it after a
// write that the client sends later. So ReplyUnknown waits for the deadline, which bounds the timestamp of every attempt
// (rule 7). The link's lease bounds only the start of an attempt.

// lostWrite has left its flow, and awaits its reply.
type lostWrite struct {
	task
	session Session
	keys    []order.KeyHash // from listRecordedKeys
	// transaction is nil unless the write is a piece.
	transaction *transaction
}

// deferUnknownReply ends an outstanding write whose link has failed. The caller must advance the flow afterwards.
func (c *core) deferUnknownReply(r *request) {
	if r.transaction.hasOutcome() {
		c.answerRequest(r, ReplyUnknown)
		return
	}
	c.lostWrites = append(c.lostWrites, lostWrite{task: r.task, session: r.flow.key.session, keys: listRecordedKeys(&r.operation), transaction: r.transaction})
	c.requestBytes += getChargedBytes(&r.operation)
	c.recordUnknownWrite(r.flow.key.session, &r.task, math.MaxUint64)
	c.finishRequest(r)
}

// answerLostWrites sends the replies that are due. The keys of the other lost writes stay blocked for every task.
func (c *core) answerLostWrites() {
	c.lostWrites = slices.DeleteFunc(c.lostWrites, func(lost lostWrite) bool {
		if c.now < lost.deadline && !lost.transaction.hasOutcome() {
			return false
		}
		c.requestBytes -= getChargedBytes(&lost.operation)
		c.blockSessionKeys(lost.session, lost.keys, c.taskCount)
		c.sendReply(lost.requester, ReplyUnknown)
		return true
	})
	for index := range c.lostWrites {
		c.blockSessionKeys(c.lostWrites[index].session, c.lostWrites[index].keys, math.MaxUint64)
	}
	if len(c.lostWrites) == 0 {
		c.lostWrites = nil
	}
}
