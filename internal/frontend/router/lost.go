package router

import (
	"math"
	"slices"
	"time"
)

// A write is lost if its link fails while it is outstanding. A replica may then still hold it, and propose it after a
// write that the client sends later. So ReplyUnknown waits until no replica can start an attempt of it (rule 7).

// lostWrite has left its flow, and awaits its reply.
type lostWrite struct {
	task
	session Session
	// replyTime is the time from which no replica starts an attempt.
	replyTime time.Duration
}

// deferUnknownReply ends an outstanding write whose link has failed. The caller must advance the flow afterwards.
func (c *core) deferUnknownReply(r *request) {
	lost := lostWrite{task: r.task, session: r.flow.key.session, replyTime: r.deadline}
	if r.isLastHop { // The peer's lease does not bind a node to which it has passed the write on.
		lost.replyTime = min(r.deadline, r.flow.route.link.abandonTime)
	}
	c.lostWrites = append(c.lostWrites, lost)
	c.requestBytes += getChargedBytes(&r.operation)
	c.recordUnknownWrite(r, math.MaxUint64)
	c.finishRequest(r)
}

// answerLostWrites sends the replies that are due. The keys of the other lost writes stay blocked for every task.
func (c *core) answerLostWrites() {
	c.lostWrites = slices.DeleteFunc(c.lostWrites, func(lost lostWrite) bool {
		if c.now < lost.replyTime {
			return false
		}
		c.requestBytes -= getChargedBytes(&lost.operation)
		c.blockSessionKeys(lost.session, lost.operation.Keys, c.taskCount)
		c.sendReply(lost.requester, ReplyUnknown)
		return true
	})
	for index := range c.lostWrites {
		c.blockSessionKeys(c.lostWrites[index].session, c.lostWrites[index].operation.Keys, math.MaxUint64)
	}
	if len(c.lostWrites) == 0 {
		c.lostWrites = nil
	}
}
