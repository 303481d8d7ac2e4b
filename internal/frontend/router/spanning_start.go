package router

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A watched read takes effect when its parts are sent, which is its snapshot. A replica orders a part behind the session's earlier
// operations on its keys, but such an operation may also see other keys, later than the read's other parts do. So the snapshot waits
// until each of those has taken effect: for that of an earlier spanningRead, and for a preliminary read behind any other.
// An operation on one key needs neither, since that key is watched.

func (c *core) scheduleSnapshots(reads ...*spanningRead) {
	c.deferredSteps = append(c.deferredSteps, func() { c.startSnapshots(reads) })
}

// startSnapshots starts the parts of each of pending, and of their successors, that has nothing left to wait for.
func (c *core) startSnapshots(pending []*spanningRead) {
	lacksSnapshot := func(read *spanningRead) bool { return !read.hasSnapshot && !read.isFinished }
	for pending = slices.Clip(pending); len(pending) > 0; pending = pending[1:] {
		read := pending[0]
		if !lacksSnapshot(read) || read.isWrite() || read.awaitedCount > 0 || c.startPreliminaryReads(read) || slices.ContainsFunc(read.predecessors, lacksSnapshot) {
			continue
		}
		read.hasSnapshot, pending = true, append(pending, read.successors...)
		if len(read.parts) > 0 {
			c.startReadParts(read)
		}
	}
}

// startPreliminaryReads reports whether it has started any. It follows the watches, since a later write has usually repeated read by then.
func (c *core) startPreliminaryReads(read *spanningRead) bool {
	if read.hasPreliminaryReads || c.hasMovedPart(read) { // startReadParts then repeats it.
		return false
	}
	parts := c.listPreliminaryReads(read)
	read.hasPreliminaryReads, read.awaitedCount = true, len(parts)
	for _, part := range parts {
		c.startOrHoldTask(read.session, c.deriveAwaitedTask(read, part))
	}
	return len(parts) > 0
}

// listPreliminaryReads returns the parts of read that must follow an unfinished request for which observesSeveralKeys is true.
func (c *core) listPreliminaryReads(read *spanningRead) (parts []command.Operation) {
	for _, part := range read.parts {
		if f := c.flows[flowKey{read.session, part.Partition}]; f != nil && f.hasObserver(&part) {
			parts = append(parts, part)
		}
	}
	return parts
}

// observesSeveralKeys is false for the requests of a spanningRead. A write counts, since no watch notices one that changes nothing.
func (r *request) observesSeveralKeys() bool {
	operation := &r.operation
	return operation.Participation != nil ||
		r.requester.receiveReply == nil && operation.Kind != command.KindStaleRead && (len(operation.Keys) > 1 || operation.HasScript)
}

func (f *flow) hasObserver(operation *command.Operation) bool {
	if f.observerCounts == nil {
		f.observerCounts = map[order.KeyHash]int{}
		for r := f.first; r != nil; r = r.next {
			f.countObserver(r, 1)
		}
	}
	return len(f.observerCounts) > 0 &&
		slices.ContainsFunc(listConflictingKeys(operation), func(key order.KeyHash) bool { return f.observerCounts[key] > 0 })
}

// countObserver takes a delta of 1 when r joins f, and of -1 when it leaves.
func (f *flow) countObserver(r *request, delta int) {
	if f.observerCounts == nil || !r.observesSeveralKeys() {
		return
	}
	f.observerCount += delta
	for _, key := range listRecordedKeys(&r.operation) {
		if f.observerCounts[key] += delta; f.observerCounts[key] == 0 {
			delete(f.observerCounts, key)
		}
	}
}
