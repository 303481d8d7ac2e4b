package router

import (
	"math/rand/v2"
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/operation"
)

// An MGET or EXISTS on several partitions is a snapshot. Each partition first starts a watch of its keys, and the parts are
// sent once all have. A part whose keys have changed since gets ReplyChanged, and the whole read then runs as a transaction.
// So it does if one part's tombstone expires another part's key.
// See journal/design/transaction-routing.md.

// spanningRead is such a read, or a later read of its session and keys, until it is answered or repeated.
type spanningRead struct {
	task
	session     operation.Session
	parts       []command.Operation
	partIndexes []uint16
	// predecessors are the session's latest earlier reads on its keys. successors is the inverse relation.
	predecessors, successors []*spanningRead
	// members are the reads that this one merges. changedSuccessors are repeated once it is answered.
	members, changedSuccessors []*spanningRead
	// connectedMerge caches a merged read that this one is, or is ordered with. So no search for one visits a chain twice.
	connectedMerge *spanningRead
	replies        []operation.Reply
	watch          command.WatchID
	// awaitedCount is the number of watches and preliminary reads without a successful reply.
	awaitedCount                                             int
	hasPreliminaryReads, hasSnapshot, hasChanged, isFinished bool
}

func (c *core) startSpanningRead(read *spanningRead) {
	if !c.areOwnersKnown(read.parts) || c.holds[read.session].conflictsWith(&read.operation) {
		c.holdSpanningRead(read)
		return
	}
	c.registerRead(read)
	c.startWatches(read)
}

func (c *core) startWatches(read *spanningRead) {
	read.watch, read.awaitedCount = command.MinWatchID+command.WatchID(rand.Int64()), len(read.parts)
	read.watch |= command.WatchWithExpiryBounds
	for _, part := range read.parts {
		part.Kind, part.Watch = command.KindStaleRead, read.watch
		c.startRequest(read.session, c.deriveAwaitedTask(read, part))
	}
}

// deriveAwaitedTask returns a task that awaitedCount includes.
func (c *core) deriveAwaitedTask(read *spanningRead, compiled command.Operation) *task {
	return read.deriveTask(compiled, func(reply operation.Reply) {
		if reply.Outcome != replica.OutcomeExecuted {
			c.failSpanningRead(read, reply)
		} else if read.awaitedCount--; read.awaitedCount == 0 {
			c.scheduleSnapshots(read)
		}
	})
}

// hasMovedPart reports whether a slot of read has moved since its watches were sent. No hold would await a request with those claims.
func (c *core) hasMovedPart(read *spanningRead) bool {
	return slices.ContainsFunc(read.parts, func(part command.Operation) bool { return c.table.Supersedes(part.Claims) })
}

func (c *core) startReadParts(read *spanningRead) {
	if c.hasMovedPart(read) {
		c.failSpanningRead(read, operation.ReplyChanged)
		return
	}
	replies, pendingCount := make([]operation.Reply, len(read.parts)), len(read.parts)
	var merged command.ExpiryBounds
	for index := 0; index < len(read.parts) && !read.isFinished; index++ {
		read.parts[index].Watch = read.watch
		c.startOrHoldTask(read.session, read.deriveTask(read.parts[index], func(reply operation.Reply) {
			var bounds command.ExpiryBounds
			reply.Data, bounds = command.CutExpiryBounds(reply.Data)
			merged.MergeBounds(bounds)
			switch replies[index], pendingCount = reply, pendingCount-1; {
			case resp.Type(reply.Data[0]) == resp.TypeError:
				c.failSpanningRead(read, reply)
			case merged.HasConflict():
				c.failSpanningRead(read, operation.ReplyChanged)
			case pendingCount == 0:
				c.completeRead(read, replies...)
			}
		}))
	}
}

func (c *core) failSpanningRead(read *spanningRead, reply operation.Reply) {
	if reply.Reason == operation.ReasonChanged {
		read.hasChanged, c.deferredSteps = true, append(c.deferredSteps, func() { c.repeatChangedRead(read) })
	} else {
		c.completeRead(read, reply)
	}
}
