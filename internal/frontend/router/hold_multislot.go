package router

import (
	"cmp"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
)

// An operation on several slots is refused as a whole when one of them moves, and its replicas return its successors on the
// others. So its hold awaits all requests of the session that depend on it, and takes each that is returned or not yet sent.

func (r *request) spansSlots() bool {
	return r.transaction != nil || r.operation.HasKeysInSeveralSlots()
}

func (r *request) mustEnterHold() bool { return r.hold != nil && r.hold.spansSlots }

// awaitDependentRequests extends h to each request that conflicts with an earlier one of h.
func (c *core) awaitDependentRequests(h *hold) {
	var requests []*request
	for partition := range placement.PartitionID(len(c.ownSiteRoutes)) {
		if f := c.flows[flowKey{h.session, partition}]; f != nil {
			for r := f.first; r != nil; r = r.next {
				requests = append(requests, r)
			}
		}
	}
	slices.SortStableFunc(requests, func(a, b *request) int { return cmp.Compare(a.index, b.index) })
	for _, r := range requests {
		operation := &r.operation
		if r.transaction != nil {
			operation = &r.transaction.operation
		}
		if r.state != stateAnswered && r.hold == nil && h.conflictsWith(operation) {
			c.awaitRequest(r)
		}
	}
}

// moveToHold replaces the dispatch of a request for which mustEnterHold is true.
func (c *core) moveToHold(r *request) {
	r.isMoved = true
	c.holdTask(r.flow.key.session, &r.task)
	c.scheduleHold(r.hold)
	c.finishRequest(r)
}

// scheduleHold defers advanceHold for h, which may be nil.
func (c *core) scheduleHold(h *hold) {
	if h == nil {
		return
	}
	c.deferredSteps = append(c.deferredSteps, func() {
		if c.holds[h.session] == h {
			c.advanceHold(h)
		}
	})
}

// convertMultiSlotReply treats as returned a piece whose slot has moved, and a read that has overtaken a held task.
func (c *core) convertMultiSlotReply(r *request, reply operation.Reply) operation.Reply {
	switch {
	case r.transaction != nil && reply.Outcome == replica.OutcomeMoved:
		c.mergeMovedSlots(r, reply)
	case r.transaction != nil || r.isWrite() || reply.Outcome != replica.OutcomeExecuted || !r.hasOvertakenHeldTask():
		return reply
	}
	return operation.NewReturnedReply(r.hold.getOvertakenReply())
}

// hasOvertakenHeldTask reports whether r must follow a task of its hold.
func (r *request) hasOvertakenHeldTask() bool {
	for index := range r.hold.tasks {
		if r.mustFollow(&r.hold.tasks[index]) {
			return true
		}
	}
	return false
}

func (r *request) mustFollow(t *task) bool {
	return !r.isRefusedRead && max(t.index, t.mergedIndex) < r.index && needsOrder(&t.operation, &r.operation)
}
