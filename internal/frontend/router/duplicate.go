package router

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
)

// A lost write that has a token is sent again at once, as its client would do after the deadline. Whichever copy executes first
// records the reply that both get (rule 7). The duplicate has a session of its own, and so no order. It is therefore sent only if
// no other operation of the client's session on its keys is in doubt, and those keys stay blocked until the reply.

// duplicateInterval exceeds the time that most duplicates take through another site.
const duplicateInterval = 500 * time.Millisecond

// getClientTask returns the task of the transaction if r is a piece.
func (r *request) getClientTask() *task {
	if r.transaction != nil {
		return &r.transaction.task
	}
	return &r.task
}

func (t *task) isRepeatable() bool { return t.operation.IsRepeatable && t.requester.connection != nil }

// scheduleDuplicates runs sendDuplicates once all flows of a failed link are recovered, and after the steps that this has deferred.
// By then lostWrites has every piece of a transaction, and a hold that awaited only those has ended.
func (c *core) scheduleDuplicates() {
	if !c.hasScheduledDuplicates {
		c.hasScheduledDuplicates = true
		c.deferredSteps = append(c.deferredSteps, func() { c.deferredSteps = append(c.deferredSteps, c.sendDuplicates) })
	}
}

func (c *core) sendDuplicates() {
	c.hasScheduledDuplicates = false
	// soleIndexes has the index of the task whose lost writes use a key, or zero if there are several.
	soleIndexes, pieceCounts := map[sessionKey]uint64{}, map[*transaction]int{}
	for index := range c.lostWrites {
		lost := &c.lostWrites[index]
		for _, key := range lost.keys {
			if previous, isPresent := soleIndexes[sessionKey{lost.session, key}]; isPresent && previous != lost.index {
				soleIndexes[sessionKey{lost.session, key}] = 0
			} else {
				soleIndexes[sessionKey{lost.session, key}] = lost.index
			}
		}
	}
	for index := range c.lostWrites {
		lost := &c.lostWrites[index]
		isInDoubt := func(key order.KeyHash) bool {
			sole, isLost := soleIndexes[sessionKey{lost.session, key}]
			return isLost && sole != lost.index || lost.index <= c.unknownWrites[sessionKey{lost.session, key}]
		}
		if !lost.isRepeatable || lost.hasDuplicate || c.holds[lost.session] != nil || slices.ContainsFunc(listConflictingKeys(&lost.operation), isInDoubt) {
			continue
		}
		if t := lost.transaction; t == nil {
			c.sendDuplicate(lost, &lost.task)
		} else if pieceCounts[t]++; pieceCounts[t] == len(t.pieces) {
			c.sendDuplicate(lost, &t.task)
		}
	}
}

// repeatEffectiveTransactions runs at each tick. It sends a duplicate of each transaction that has taken effect, and whose assembler is lost.
// That can only read the token's record, and so needs no order. It is repeated, since the failure may have backlogged its keys.
func (c *core) repeatEffectiveTransactions() {
	for index := range c.lostWrites {
		lost := &c.lostWrites[index]
		if t := lost.transaction; t != nil && t.hasTakenEffect && t.isRepeatable() && c.now >= t.duplicateAt {
			t.duplicateAt = c.now + duplicateInterval
			c.sendDuplicate(lost, &t.task)
		}
	}
}

// sendDuplicate leaves lost to its deadline if the duplicate is refused, which shows nothing about the original.
func (c *core) sendDuplicate(lost *lostWrite, original *task) {
	taskIndex := lost.index
	copied := original.deriveTask(original.operation, func(reply operation.Reply) {
		if reply.Outcome == replica.OutcomeExecuted && command.IsRecordedReply(reply.Data) {
			reply.Data = slices.Clone(reply.Data)
			c.deferredSteps = append(c.deferredSteps, func() { c.settleLostWrite(taskIndex, reply) })
		}
	})
	c.taskCount++
	lost.hasDuplicate, copied.index, copied.submitTime = true, c.taskCount, c.now
	session := operation.Session{Origin: ^lost.session.Origin, Number: c.taskCount}
	c.deferredSteps = append(c.deferredSteps, func() { c.routeTask(session, copied) })
}

// recordRefusedSuccessor precedes the answer of r with ReplyBehindUnknown.
func (c *core) recordRefusedSuccessor(r *request) {
	for _, key := range listConflictingKeys(&r.operation) {
		if blocked := (sessionKey{r.flow.key.session, key}); c.lostKeyCounts[blocked] > 0 {
			c.refusedLostKeys[blocked] = true
		}
	}
}

// settleLostWrite answers the write or transaction with taskIndex, unless its deadline has passed. If a later command was refused
// for its unknown outcome, the client must get that outcome.
func (c *core) settleLostWrite(taskIndex uint64, reply operation.Reply) {
	hasRefusedSuccessor := slices.ContainsFunc(c.lostWrites, func(lost lostWrite) bool {
		return lost.index == taskIndex && slices.ContainsFunc(lost.keys, func(key order.KeyHash) bool { return c.refusedLostKeys[sessionKey{lost.session, key}] })
	})
	if index := slices.IndexFunc(c.lostWrites, func(lost lostWrite) bool { return lost.index == taskIndex }); index >= 0 && !hasRefusedSuccessor {
		lost := c.lostWrites[index]
		c.lostWrites = slices.Delete(c.lostWrites, index, index+1)
		c.finishLostWrite(&lost, reply)
	}
}
