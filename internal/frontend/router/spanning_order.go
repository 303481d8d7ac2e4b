package router

import (
	"cmp"
	"iter"
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

// A spanningRead may have to be repeated, which must not reorder it in its session. A later read of its keys is therefore answered
// after it, and repeated with it. Before any other operation on its keys starts, it is repeated at once, as a transaction.
// See spanning_start.go for the order of their snapshots, spanning_chain.go for long chains of reads, and spanning_script.go for scripts.

// orderAfterReads precedes the routing of t, and reports whether it has started t itself.
func (c *core) orderAfterReads(session operation.Session, t *task) (isStarted bool) {
	earlier, operation := c.listEarlierReads(session, t), &t.operation
	isPlainRead := operation.Kind == command.KindRead && !operation.HasScript && !operation.IsMultiSlot && t.requester.receiveReply == nil
	switch {
	case len(earlier) == 0, slices.ContainsFunc(earlier, (*spanningRead).isWrite):
	case isPlainRead:
		c.startDependentRead(&spanningRead{task: *t, session: session, predecessors: earlier})
		return true
	case c.deferWrite(session, t, earlier):
		return true
	}
	for _, read := range earlier {
		c.repeatConnectedReads(read)
	}
	return false
}

// listEarlierReads returns the latest unfinished read on each key that t may access.
func (c *core) listEarlierReads(session operation.Session, t *task) (earlier []*spanningRead) {
	addRead := func(read *spanningRead) {
		if read != nil && read.index < t.index && (len(earlier) == 0 || earlier[len(earlier)-1] != read) {
			earlier = append(earlier, read)
		}
	}
	switch reads := c.spanningReads[session]; {
	case len(reads) == 0, t.isMerged, t.operation.Kind == command.KindStaleRead: // That never waits for earlier operations.
	case t.operation.HasScript:
		for _, read := range c.listReadsInSlots(session, &t.operation) {
			addRead(read)
		}
	default:
		keys := t.operation.Keys
		if c.slotReadIndexes[session] != nil { // A script may be deferred.
			keys = listConflictingKeys(&t.operation)
		}
		for _, key := range keys {
			addRead(reads[key])
		}
	}
	slices.SortFunc(earlier, compareReads)
	return slices.Compact(earlier)
}

func compareReads(a, b *spanningRead) int { return cmp.Compare(a.index, b.index) }

// startDependentRead treats a read that would be held as changed.
func (c *core) startDependentRead(read *spanningRead) {
	hasSeveralKeys := len(read.operation.Keys) > 1
	if hasSeveralKeys && read.operation.MaySpanSlots() {
		read.parts, read.partIndexes, _ = command.SplitRead(read.operation, c.table) // routeTask reports the error.
	} else if hasSeveralKeys {
		read.parts = []command.Operation{read.operation}
		c.claimSlot(&read.parts[0])
	}
	switch c.linkRead(read); {
	case hasSeveralKeys && !c.areOwnersKnown(read.parts), c.holds[read.session].conflictsWith(&read.operation):
		read.awaitedCount = 1 // It takes no snapshot.
		c.failSpanningRead(read, operation.ReplyChanged)
	case hasSeveralKeys:
		c.startWatches(read)
	default:
		c.scheduleSnapshots(read)
		c.routeTask(read.session, read.deriveTask(read.operation, func(reply operation.Reply) { c.completeRead(read, reply) }))
	}
}

// linkRead registers read as the successor of its predecessors.
func (c *core) linkRead(read *spanningRead) {
	for _, predecessor := range read.predecessors {
		predecessor.successors = append(predecessor.successors, read)
	}
	c.registerRead(read)
}

// completeRead takes the reply of each part, or one reply for the whole read.
func (c *core) completeRead(read *spanningRead, replies ...operation.Reply) {
	if read.replies != nil || read.hasChanged {
		return
	}
	read.replies = replies
	for pending := []*spanningRead{read}; len(pending) > 0; pending = pending[1:] {
		next := pending[0]
		if next.isFinished || next.replies == nil && !next.isWrite() || slices.ContainsFunc(next.predecessors, func(p *spanningRead) bool { return !p.isFinished }) {
			continue
		}
		if next.isWrite() {
			c.deferredSteps = append(c.deferredSteps, func() { c.repeatConnectedReads(next) })
			continue
		}
		pending = append(pending, next.successors...)
		if !next.hasSnapshot { // It has failed.
			c.scheduleSnapshots(next.successors...)
		}
		if c.finishRead(next); next.members != nil {
			continue
		}
		for index, done := range newPartCallbacks(len(next.replies), next.partIndexes, next.requester.done) {
			c.sendReply(requester{done: done}, next.replies[index])
		}
	}
}

// repeatConnectedReads starts read again, and with it each unfinished read that it is ordered with.
func (c *core) repeatConnectedReads(read *spanningRead) {
	var connected []*spanningRead
	for _, next := range slices.Collect(iterateConnectedReads(read)) {
		if c.finishRead(next); next.members == nil {
			connected = append(connected, next)
		}
		connected = append(connected, next.members...)
	}
	slices.SortFunc(connected, compareReads)
	for _, next := range connected {
		if next.isWrite() && c.isTooLateToStart(&next.task) {
			c.sendReply(next.requester, c.refuseForLoad(flowcontrol.CauseDeadline))
		} else {
			c.routeTaskAgain(next.session, &next.task)
		}
	}
}

// iterateConnectedReads yields the unfinished ones of reads, and those that they are ordered with, nearest first.
// The caller must finish none of them meanwhile.
func iterateConnectedReads(reads ...*spanningRead) iter.Seq[*spanningRead] {
	return func(yield func(*spanningRead) bool) {
		isVisited := map[*spanningRead]bool{}
		for pending := [][]*spanningRead{reads}; len(pending) > 0; pending = pending[1:] {
			for _, read := range pending[0] {
				if read.isFinished || isVisited[read] {
					continue
				}
				if !yield(read) {
					return
				}
				isVisited[read], pending = true, append(pending, read.predecessors, read.successors)
			}
		}
	}
}

// routeTaskAgain is routeTask for a task that later ones of its session may follow already. They would not be ordered with a
// new spanningRead, so a read that is now on several partitions runs as a transaction.
func (c *core) routeTaskAgain(session operation.Session, t *task) {
	if operation := &t.operation; operation.Kind == command.KindRead && operation.MaySpanSlots() {
		operation.IsMultiSlot = true
	}
	c.routeTask(session, t)
}

func (c *core) finishRead(read *spanningRead) {
	if read.isWrite() {
		c.requestBytes -= getChargedBytes(&read.operation)
	}
	for _, changed := range read.changedSuccessors {
		c.deferredSteps = append(c.deferredSteps, func() { c.repeatChangedRead(changed) })
	}
	read.isFinished, read.predecessors, read.successors, read.connectedMerge = true, nil, nil, nil
	c.unregisterRead(read)
}

func (c *core) registerRead(read *spanningRead) {
	reads := c.spanningReads[read.session]
	if reads == nil {
		reads = make(map[order.KeyHash]*spanningRead, len(read.operation.Keys))
		c.spanningReads[read.session] = reads
	}
	for _, key := range read.listRegisteredKeys() {
		reads[key] = read
	}
	c.slotReadIndexes[read.session].addRead(read)
}

func (c *core) unregisterRead(read *spanningRead) {
	reads := c.spanningReads[read.session]
	for _, key := range read.listRegisteredKeys() {
		if reads[key] == read {
			delete(reads, key)
		}
	}
	if c.slotReadIndexes[read.session].removeRead(read); len(reads) == 0 {
		delete(c.spanningReads, read.session)
		delete(c.slotReadIndexes, read.session)
	}
}
