package router

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/operation"
)

// Transactions that share keys are negotiated and executed one after another, so a long chain of repeated reads would outlast its
// deadline. Such reads are therefore repeated as one transaction, and a write behind them waits for its reply, so that they can still be
// repeated one by one. Both are nodes among the spanningReads, so repeatConnectedReads still orders them before any other operation.

// maxChainLength is the number of a session's reads that are repeated one by one, which saves a write behind them a round trip.
const maxChainLength = 8

// deferWrite reports whether t, which follows the reads earlier, is a write that now waits for them.
func (c *core) deferWrite(session operation.Session, t *task, earlier []*spanningRead) bool {
	if t.operation.Kind != command.KindWrite || t.index != c.taskCount || !c.isLongChain(earlier) {
		return false
	}
	c.requestBytes += getChargedBytes(&t.operation)
	write := &spanningRead{task: *t, session: session, predecessors: earlier}
	c.linkRead(write)
	c.repeatChangedRead(write) // Watched reads could take three round trips.
	return true
}

// isWrite reports whether read stands for a deferred write.
func (read *spanningRead) isWrite() bool { return read.operation.Kind == command.KindWrite }

// isLongChain reports whether repeating reads would extend a chain beyond maxChainLength.
func (c *core) isLongChain(reads []*spanningRead) bool {
	length := 0
	for read := range iterateConnectedReads(reads...) {
		if length++; length > maxChainLength || read.isWrite() || read.members != nil || slices.ContainsFunc(read.parts, func(part command.Operation) bool {
			f := c.flows[flowKey{read.session, part.Partition}]
			return f != nil && f.hasObserver(&part) && f.observerCount >= maxChainLength
		}) {
			return true
		}
	}
	return false
}

// holdSpanningRead holds a new read, which then runs as a transaction. Beyond maxChainLength in one hold it is held
// as a merged read, so that the operations behind it join its chain instead of the hold.
func (c *core) holdSpanningRead(read *spanningRead) {
	if h := c.holds[read.session]; h == nil || h.spanningReadCount < maxChainLength {
		c.holdTask(read.session, &read.task)
		c.holds[read.session].spanningReadCount++
	} else if c.registerRead(read); !c.mergeReads([]*spanningRead{read}) {
		c.repeatConnectedReads(read)
	}
}

// repeatChangedRead repeats read, whose watch has failed or which is a deferred write, and those that it is ordered with.
func (c *core) repeatChangedRead(read *spanningRead) {
	var connected []*spanningRead
	for next := range iterateConnectedReads(read) {
		// Starting that transaction again for each later read could starve its members.
		if merged := next.connectedMerge; merged != nil && !merged.isFinished {
			merged.changedSuccessors = append(merged.changedSuccessors, read)
			for _, visited := range connected {
				visited.connectedMerge = merged
			}
			return
		}
		connected = append(connected, next)
	}
	isMergeable := len(connected) > maxChainLength || len(connected) > 1 && slices.ContainsFunc(connected, (*spanningRead).isWrite)
	if !isMergeable || !c.mergeReads(connected) {
		c.repeatConnectedReads(read)
	}
}

// mergeReads replaces the reads among connected by one transaction, and reports whether it could.
func (c *core) mergeReads(connected []*spanningRead) bool {
	slices.SortFunc(connected, compareReads)
	members := slices.DeleteFunc(slices.Clone(connected), (*spanningRead).isWrite)
	operations := make([]*command.Operation, len(members))
	for index, member := range members {
		operations[index] = &member.operation
	}
	compiled, isMerged := command.MergeReads(operations)
	if !isMerged {
		return false
	}
	merged := &spanningRead{session: members[0].session, members: members}
	merged.connectedMerge = merged
	merged.task = *members[0].deriveTask(compiled, func(reply operation.Reply) {
		c.deferredSteps = append(c.deferredSteps, func() { c.completeMergedRead(merged, reply) })
	})
	merged.index, merged.isMerged = members[len(members)-1].index, true // It follows whatever any member follows.
	for _, member := range members {
		c.finishRead(member)
	}
	c.registerRead(merged)
	for _, write := range connected {
		if write.isWrite() {
			write.predecessors, write.mergedIndex = []*spanningRead{merged}, merged.index
			c.linkRead(write)
		}
	}
	c.routeTask(merged.session, new(merged.task))
	return true
}

// completeMergedRead repeats the members one by one after an error that only some of them may have caused, such as the limit of a reply.
func (c *core) completeMergedRead(merged *spanningRead, reply operation.Reply) {
	if merged.isFinished {
		return
	}
	isBlocked := func(key order.KeyHash) bool {
		return merged.members[0].index <= c.unknownWrites[sessionKey{merged.session, key}]
	}
	replies := splitMergedReply(merged, reply)
	if replies == nil || len(c.unknownWrites) > 0 && slices.ContainsFunc(listConflictingKeys(&merged.operation), isBlocked) {
		c.repeatConnectedReads(merged)
		return
	}
	for index, member := range merged.members {
		c.sendReply(member.requester, replies[index])
	}
	c.completeRead(merged, reply)
}

// splitMergedReply returns a reply for each member, or nil.
func splitMergedReply(merged *spanningRead, reply operation.Reply) (replies []operation.Reply) {
	if reply.Outcome == replica.OutcomeOverloaded || reply.Reason == operation.ReasonNoQuorum {
		return slices.Repeat([]operation.Reply{reply}, len(merged.members))
	}
	count, remainder, err := resp.ParseArrayHeader(reply.Data)
	for err == nil && count == len(merged.members) && len(replies) < count {
		var element []byte
		element, remainder, err = resp.SplitReply(remainder)
		replies = append(replies, operation.NewExecutedReply(element))
	}
	if err != nil {
		return nil
	}
	return replies
}
