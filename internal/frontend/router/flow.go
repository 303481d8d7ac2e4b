package router

import (
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

// noRouteTimeout refuses a request for which no replica is reachable. It counts from the submission.
const noRouteTimeout = time.Second

type flowKey struct {
	session   operation.Session
	partition placement.PartitionID
}

// flow holds the requests of one session and partition in submission order, from the oldest that is
// unanswered. It exists only while it has one. No outstanding request follows a waiting one.
type flow struct {
	key flowKey
	// isForwarded is set if the requests came from another node. They stay inside this site.
	isForwarded bool

	first, last, firstWaiting *request
	// observerCounts is nil, and observerCount zero, until hasObserver has run.
	observerCounts map[order.KeyHash]int
	observerCount  int
	// affinity is that of the session, once the flow has followed it.
	affinity *affinity
	// route is where the outstanding requests are.
	route            route
	outstandingCount int
	outstandingBytes int // of their payloads
	returnedCount    int // of requests in stateReturned
	// minDeadline is at or before the deadline of each request.
	minDeadline time.Duration
	// awaitedLink is the link for whose budget requests have waited, until none waits or their route fails.
	awaitedLink *link
	// linkWaitStart is when awaitedLink was set.
	linkWaitStart time.Duration
	// A request that is submitted before overloadEnd may wait behind one that a replica has returned with ReplyOverloaded.
	overloadEnd time.Duration
	// One that is submitted before partnerDelayEnd may wait behind a piece that was returned although its participants served.
	partnerDelayEnd time.Duration
}

// submitOperation routes a client's operation by its slots, and any other to operation.Partition.
func (c *core) submitOperation(session operation.Session, compiled command.Operation, from requester) {
	c.taskCount++
	submitted := task{operation: compiled, requester: from, submitTime: c.now, deadline: c.convertDeadline(&compiled), index: c.taskCount}
	switch {
	case c.isTooLateToStart(&submitted):
		c.sendReply(from, c.refuseForLoad(flowcontrol.CauseDeadline))
	case c.requestBytes+getChargedBytes(&compiled) > c.maxHeldBytes:
		c.sendReply(from, c.refuseForLoad(flowcontrol.CauseMemory))
	case from.link != nil && !canUseLink(from.link, c.flows[flowKey{session, compiled.Partition}], &compiled):
		c.sendReply(from, c.refuseForLoad(flowcontrol.CauseLinkBacklog))
	case from.connection.IsBlocked(&submitted.operation):
		c.sendReply(from, operation.ReplyBehindUnknown)
	case from.link != nil || from.isAddressed:
		c.startRequest(session, &submitted)
	default:
		c.routeTask(session, &submitted)
	}
}

func (c *core) startRequest(session operation.Session, t *task) {
	c.advanceFlow(c.addRequest(session, t).flow)
}

func (c *core) addRequest(session operation.Session, t *task) *request {
	c.requestBytes += getChargedBytes(&t.operation)
	key := flowKey{session: session, partition: t.operation.Partition}
	f := c.flows[key]
	if f == nil {
		f = c.freeFlows.takeItem()
		f.key, f.isForwarded = key, t.requester.link != nil
		c.flows[key] = f
	}
	created := c.freeRequests.takeItem()
	created.task, created.wasThrottled, created.queueTime = *t, f.awaitedLink != nil, c.now
	f.appendRequest(created)
	f.countObserver(created, 1)
	c.takeCredit(created)
	return created
}

func (f *flow) appendRequest(r *request) {
	r.flow, r.next = f, nil
	if f.first == nil {
		f.first, f.minDeadline = r, r.deadline
	} else {
		f.last.next, f.minDeadline = r, min(f.minDeadline, r.deadline)
	}
	f.last = r
	if f.firstWaiting == nil && r.state == stateWaiting {
		f.firstWaiting = r
	}
}

func (f *flow) advanceFirstWaiting() {
	for f.firstWaiting != nil && f.firstWaiting.state != stateWaiting {
		f.firstWaiting = f.firstWaiting.next
	}
	if f.firstWaiting == nil {
		f.awaitedLink = nil
	}
}

// advanceFlow hands over a flow's waiting requests if it can, and releases its answered ones. It
// deletes a flow that becomes empty.
func (c *core) advanceFlow(f *flow) {
	if f.returnedCount > 0 && f.outstandingCount == 0 {
		c.requeueRequests(f, 0)
	}
	if f.returnedCount > 0 {
		c.recordDrain(f)
	}
	if f.firstWaiting != nil && f.firstWaiting.transaction == nil && f.returnedCount == 0 {
		if selected := c.selectRoute(f); f.canUseRoute(selected) {
			f.route = selected
			for f.firstWaiting != nil && f.firstWaiting.transaction == nil && !c.shouldWaitForLink(f) {
				switch r := f.firstWaiting; {
				case r.mustEnterHold():
					c.moveToHold(r)
				case c.isBehindUnknownWrite(r):
					c.recordRefusedSuccessor(r)
					c.answerRequest(r, operation.ReplyBehindUnknown)
				case r.wasReturned() && c.isTooLateToStart(&r.task):
					c.answerRequest(r, c.getReturnRefusal(r))
				case !canUseLink(selected.link, f, &r.operation), c.hasWaitedTooLong(f):
					selected.link.congestion.sheddingEnd = c.now + flowcontrol.SheddingDuration
					c.answerRequest(r, c.refuseForLoad(flowcontrol.CauseLinkBacklog))
				default:
					c.dispatchRequest(r)
					f.advanceFirstWaiting()
				}
			}
			if f.firstWaiting != nil && f.firstWaiting.transaction == nil {
				c.waitForLink(selected.link, f)
			}
		} else {
			f.awaitedLink = nil
			c.recordDrain(f)
		}
	}
	if f.firstWaiting != nil && f.firstWaiting.transaction != nil {
		c.scheduleTransaction(f.firstWaiting.transaction)
	}
	// A forwarded request does not wait for a route, since its sender may abandon it meanwhile.
	for f.isForwarded && f.firstWaiting != nil {
		refusal := operation.ReplyNoQuorum
		// A fallback route may follow an outdated advertisement, while another site serves.
		if from := f.firstWaiting.requester.link; from != nil && from.isRemote {
			refusal = operation.NewReturnedReply(refusal)
		}
		c.answerRequest(f.firstWaiting, refusal)
	}
	for f.first != nil && f.first.state == stateAnswered {
		answered := f.first
		f.first, answered.flow = answered.next, nil
		f.countObserver(answered, -1)
		c.releaseRequest(answered)
	}
	if f.first == nil {
		c.setAffinity(f, nil)
		delete(c.flows, f.key)
		*f = flow{}
		c.freeFlows.returnItem(f)
	}
}

// canUseRoute keeps a returned request from a replica that would return it again, and any from a link that cannot convert its deadline.
func (f *flow) canUseRoute(selected route) bool {
	_, canConvertDeadline := selected.link.computeDeadlineCorrection(f.firstWaiting)
	return canConvertDeadline && selected.isReachable() && (f.outstandingCount == 0 || selected == f.route) &&
		(!f.firstWaiting.wasReturned() || selected.isServing(f.key.partition) || f.firstWaiting.transaction != nil && selected.isRedirecting(f.key.partition))
}

// removeFromRoute precedes a change of r.state.
func (f *flow) removeFromRoute(r *request) {
	if r.state == stateReturned {
		f.returnedCount--
	}
	if r.state == stateOutstanding {
		f.outstandingCount--
		f.outstandingBytes -= len(r.operation.Payload)
		if f.route.link != nil {
			f.route.link.outstanding.removeRequest(r)
		}
	}
}

func (c *core) dispatchRequest(r *request) {
	f := r.flow
	r.state, r.dispatchTime = stateOutstanding, c.now
	if !f.isForwarded {
		r.operation.IsPipelined = f.outstandingCount > 0
		r.operation.IsDetoured = f.route.isRemote()
	}
	f.outstandingCount++
	f.outstandingBytes += len(r.operation.Payload)
	if f.route.link != nil {
		c.forwardRequest(f.route.link, r)
		return
	}
	if r.localCallback == nil {
		r.localCallback = c.newLocalCallback(r)
	}
	r.isHeldByLocal, r.operation.Deadline = true, c.startTime.Add(r.getNextHopDeadline())
	c.submissions = append(c.submissions,
		submission{local: f.route.local, session: f.key.session, operation: r.operation, done: r.localCallback})
}

// answerRequest sends the only reply to a request. The caller must advance the flow afterwards.
func (c *core) answerRequest(r *request, reply operation.Reply) {
	if r.isWrite() && reply.Outcome == replica.OutcomeUnknown && !r.transaction.hasOutcome() {
		c.recordUnknownWrite(r.flow.key.session, &r.task, c.taskCount)
	}
	r.isRefusedRead = reply.Outcome != replica.OutcomeExecuted && !r.isWrite() && r.operation.Participation == nil
	if c.finishRequest(r); !r.isMoved {
		c.sendReply(r.requester, reply)
	}
}

// finishRequest takes r out of its route, throttle and hold.
func (c *core) finishRequest(r *request) {
	r.flow.removeFromRoute(r)
	r.state = stateAnswered
	r.flow.advanceFirstWaiting()
	c.returnCredit(r)
	if r.hold != nil {
		c.finishAwaitedRequest(r)
	}
	if r.transaction != nil {
		c.removePiece(r)
	}
}

func (c *core) sendReply(to requester, reply operation.Reply) {
	if to.receiveReply != nil {
		to.receiveReply(reply)
		return
	}
	if to.link != nil {
		c.forwardReply(to, reply)
		return
	}
	if reply.Cost > 0 && to.connection != nil && to.connection.Credits != nil {
		to.connection.Credits.RecordCost(reply.Cost)
	}
	c.completions = append(c.completions, completion{done: to.done, reply: reply.Data})
}

func (c *core) receiveLocalReply(r *request, reply operation.Reply) {
	r.isHeldByLocal = false
	switch {
	case r.state == stateOutstanding:
		c.receiveReply(r, reply)
	case r.flow == nil:
		c.releaseRequest(r)
	}
}

func (c *core) receiveReply(r *request, reply operation.Reply) {
	if r.transaction != nil || r.mustEnterHold() {
		reply = c.convertMultiSlotReply(r, reply)
	}
	if r.requester.link == nil && reply.Outcome == replica.OutcomeReturned {
		c.receiveReturnedRequest(r, reply)
		return
	}
	if reply.Outcome == replica.OutcomeOverloaded && c.isLateAfterWaiting(r) && !c.isDelayedByPartner(r) {
		if reply = c.getRouteRefusal(r); r.wasReturned() {
			reply = c.getReturnRefusal(r)
		}
	}
	if r.operation.IsDetoured && r.requester.link == nil && reply.Outcome == replica.OutcomeExecuted && r.operation.Kind != command.KindStaleRead && c.recordDetour != nil {
		c.recordDetour(r.isWrite(), c.now-r.submitTime)
	}
	c.adjustCredits(r, reply)
	if r.requester.link != nil && c.outboxBytes+len(reply.Data) > c.maxHeldBytes && !r.isWrite() {
		reply = c.refuseForLoad(flowcontrol.CauseMemory)
	}
	if r.requester.link == nil && reply.Outcome == replica.OutcomeMoved {
		reply = c.handleMovedReply(r, reply)
	}
	h := r.hold
	c.answerRequest(r, reply)
	c.advanceFlow(r.flow)
	if h != nil {
		c.advanceHold(h)
	}
}

// hasLateRequest reports whether it is too late to start a request of f. It visits them only once minDeadline allows that.
func (f *flow) hasLateRequest(now time.Duration) bool {
	if now >= f.minDeadline-operation.MinExecutionTime {
		f.minDeadline = math.MaxInt64
		for r := f.first; r != nil; r = r.next {
			f.minDeadline = min(f.minDeadline, r.deadline)
		}
	}
	return now >= f.minDeadline-operation.MinExecutionTime
}

// expireRequests checks every request, since one that was held or split follows requests with later deadlines.
func (c *core) expireRequests(f *flow) {
	for r, isAnyLate := f.first, f.hasLateRequest(c.now); isAnyLate && r != f.firstWaiting; r = r.next {
		if r.state == stateOutstanding && c.now >= r.deadline {
			c.answerRequest(r, c.getLostReply(r))
		} else if r.state == stateReturned && c.isTooLateToStart(&r.task) {
			c.answerRequest(r, c.getReturnRefusal(r))
		}
	}
	if f.firstWaiting != nil {
		selected := c.selectRoute(f)
		if !selected.isServing(f.key.partition) {
			c.unblockStaleReads(f)
		}
		for r := f.firstWaiting; r != nil; r = r.next {
			switch isTooLate := c.isTooLateToStart(&r.task); {
			case r.state != stateWaiting:
			case r.wasReturned():
				if isTooLate {
					c.answerRequest(r, c.getReturnRefusal(r))
				}
			case isTooLate && selected.isServing(f.key.partition), // The old route has not drained.
				isTooLate && selected.isReachable() && r.followsOverload():
				c.answerRequest(r, c.getRouteRefusal(r))
			case isTooLate, !selected.isReachable() && c.now-r.submitTime >= noRouteTimeout:
				c.answerRequest(r, c.getNoRouteRefusal(r))
			}
		}
	}
	c.advanceFlow(f)
}

// recoverFlow settles a flow whose link has failed.
func (c *core) recoverFlow(f *flow, firstUnsentNumber requestNumber) {
	c.requeueRequests(f, firstUnsentNumber)
	c.advanceFlow(f)
}

// requeueRequests takes every request off the flow's route. Those from firstUnsentNumber on never left this node,
// and wait for a new route. So does a returned request, or a read that was sent, unless a later operation on
// one of its keys was answered, except by refusing a read, or may take effect: the repeated request would then run after it.
func (c *core) requeueRequests(f *flow, firstUnsentNumber requestNumber) {
	var requests []*request
	for r := f.first; r != nil; r = r.next {
		requests = append(requests, r)
	}
	laterKeys := overtakingKeys{}
	for _, r := range slices.Backward(requests) {
		conflictingKeys := listConflictingKeys(&r.operation)
		isOvertaken := slices.ContainsFunc(conflictingKeys, laterKeys.containsKey)
		// The other pieces of a read-only transaction may answer it, with this one's keys at its first position.
		isLostPiece := r.operation.Participation != nil && r.state == stateOutstanding && r.number < firstUnsentNumber
		switch {
		case r.state == stateReturned && isOvertaken:
			c.answerRequest(r, c.getReturnRefusal(r))
		case r.state == stateOutstanding && r.number < firstUnsentNumber && r.isWrite():
			r.transaction.recordSuccessors(conflictingKeys, laterKeys)
			c.deferUnknownReply(r, isOvertaken)
		case r.state == stateOutstanding && r.number < firstUnsentNumber && isOvertaken,
			isLostPiece && f.isForwarded && r.operation.IsPipelined: // If it were returned, its sender would repeat the earlier returned reads.
			c.answerRequest(r, c.getRouteRefusal(r))
		case r.state != stateAnswered:
			f.removeFromRoute(r)
			r.state = stateWaiting
		}
		if isLostPiece || r.state == stateAnswered && !r.isMoved && !r.isRefusedRead && r.operation.Kind != command.KindStaleRead { // A stale read never waits for earlier operations.
			laterKeys.addRequest(r, conflictingKeys)
		}
	}
	// Answered requests move to the front, where advanceFlow releases them.
	f.first, f.last, f.firstWaiting = nil, nil, nil
	for _, state := range []requestState{stateAnswered, stateWaiting} {
		for _, r := range requests {
			if r.state == state {
				f.appendRequest(r)
			}
		}
	}
}
