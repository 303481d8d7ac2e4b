package router

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
)

// hold keeps the operations of one session in order while their slots change owner.
//
// It awaits the session's requests that went to a former owner, each of which runs there or is refused
// as moved. It holds the refused ones, those without a known owner, and every new one that shares a key
// with any of these. Once nothing is awaited, it routes the held tasks again, in their original order.
type hold struct {
	session      operation.Session
	awaitedCount int
	tasks        []task
	keys         map[order.KeyHash]struct{}
	// spansSlots is set once it awaits an operation on several slots. See hold_multislot.go.
	spansSlots bool
	// hasLostPiece is set once it awaits the partner of a lost piece. See lost.go.
	hasLostPiece bool
	// expiredCount is the number of tasks that have expired. keys still has theirs.
	expiredCount int
	// spanningReadCount is the number of calls of holdSpanningRead that have added a task.
	spanningReadCount int
}

// getOvertakenReply returns the refusal of an operation of h that has lost its order.
func (h *hold) getOvertakenReply() operation.Reply {
	if h.hasLostPiece {
		return operation.ReplyNoQuorum
	}
	return operation.ReplyOvertaken
}

// conflictsWith is false for a nil hold.
func (h *hold) conflictsWith(operation *command.Operation) bool {
	return h != nil && slices.ContainsFunc(listConflictingKeys(operation), func(key order.KeyHash) bool {
		_, isPresent := h.keys[key]
		return isPresent
	})
}

// extendHold adds keys to the hold of session, which it creates if necessary.
func (c *core) extendHold(session operation.Session, keys []order.KeyHash) *hold {
	h := c.holds[session]
	if h == nil {
		h = &hold{session: session, keys: map[order.KeyHash]struct{}{}}
		c.holds[session] = h
	}
	for _, key := range keys {
		h.keys[key] = struct{}{}
	}
	return h
}

func (c *core) holdTask(session operation.Session, t *task) {
	h := c.extendHold(session, listRecordedKeys(&t.operation))
	t.wasHeld = true
	h.tasks = append(h.tasks, *t)
	c.requestBytes += getChargedBytes(&t.operation)
}

func (c *core) awaitRequest(r *request) {
	if r.hold == nil {
		r.hold = c.extendHold(r.flow.key.session, listRecordedKeys(&r.operation))
		r.hold.awaitedCount++
		r.hold.spansSlots = r.hold.spansSlots || r.spansSlots()
	}
}

// finishAwaitedRequest refuses the held tasks on the keys of r that r has overtaken.
func (c *core) finishAwaitedRequest(r *request) {
	h := r.hold
	r.hold = nil
	h.awaitedCount--
	if !r.isMoved {
		c.refuseHeldTasks(h, h.getOvertakenReply(), r.mustFollow)
	}
}

func (c *core) refuseHeldTasks(h *hold, reply operation.Reply, isRefused func(*task) bool) {
	remaining := h.tasks[:0]
	for index := range h.tasks {
		if t := &h.tasks[index]; isRefused(t) {
			c.requestBytes -= getChargedBytes(&t.operation)
			c.sendReply(t.requester, reply)
		} else {
			remaining = append(remaining, *t)
		}
	}
	h.tasks = remaining
}

// advanceHold ends h unless it awaits a request. Tasks whose owner is still unknown form a new hold.
func (c *core) advanceHold(h *hold) {
	if h.awaitedCount > 0 {
		return
	}
	delete(c.holds, h.session)
	slices.SortStableFunc(h.tasks, func(a, b task) int { return cmp.Compare(a.index, b.index) })
	for index := range h.tasks {
		c.requestBytes -= getChargedBytes(&h.tasks[index].operation)
		c.routeTaskAgain(h.session, &h.tasks[index])
	}
}

func (c *core) advanceHolds() {
	for _, h := range slices.Collect(maps.Values(c.holds)) {
		c.advanceHold(h)
	}
}

// expireHolds routes a hold's tasks again only if one may start, or half have expired. While a cluster's stores open, all commands are held.
func (c *core) expireHolds() {
	for _, h := range slices.Collect(maps.Values(c.holds)) {
		heldCount := len(h.tasks)
		c.refuseHeldTasks(h, operation.ReplyNoQuorum, c.isTooLateToStart)
		if h.expiredCount += heldCount - len(h.tasks); h.expiredCount >= len(h.tasks) || c.hasRoutableTask(h) {
			c.advanceHold(h)
		}
	}
}

// hasRoutableTask reports whether a task of h has no claim on a slot whose owner is still unknown.
func (c *core) hasRoutableTask(h *hold) bool {
	lacksOwner := func(claim slotmap.Run) bool { return c.findClaim(claim.First).Version == 0 }
	for index := range h.tasks {
		if !slices.ContainsFunc(h.tasks[index].operation.Claims, lacksOwner) {
			return true
		}
	}
	return false
}
