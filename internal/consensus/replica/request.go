package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

const (
	// refusalDelay is how long a replica has had no majority before it refuses requests at once.
	refusalDelay = time.Second
	// maxLeadDoublings caps the timestamp lead of a retry.
	maxLeadDoublings = 3
)

// request is a submitted Request until it is finished: answered, and unable to take effect later.
type request struct {
	Request
	number      uint64        // order of submission
	arrivalTime time.Duration // not before the client sent it (rule T9)
	deadline    time.Duration
	// deadlineTimestamp is Request.Deadline by the protocol clock at submission, or zero without either.
	deadlineTimestamp order.Timestamp
	// predecessors are the session's latest earlier requests on the same keys that were unfinished at
	// submission. successors is the inverse relation.
	predecessors, successors []*request
	// These save most requests two allocations.
	inlinePredecessor, inlineSuccessor [1]*request

	isProposal             bool           // false for a read that uses a barrier
	attempt                *proposal      // nil unless a proposal for this request may still take effect
	loadCursor             int            // of a barrier read; see loadLongRows
	prefetchTicket         PrefetchTicket // of a barrier read; see hasPrefetchedRead
	attemptCount           int
	requiredInput          InputNumber
	assignedAt             time.Duration // of the attempt
	committedAt, batchedAt time.Duration
	exclusionCount         int // consecutive aborts in excludedEpoch
	excludedEpoch          order.Epoch
	isAnswered, isFinished bool
	isReturned             bool // with OutcomeReturned
	refusalCause           flowcontrol.Cause
	hasConflict            bool
	hasAwaitedClaim        bool // its slots were still arriving at some check
	needsUndeclaredKeys    bool // see declareUndeclaredKeys
	hasSlotPredecessors    bool // see listAttemptKeys
	isInBatch              bool // as a readTask
	isLocal                bool // a read that has no barrier
	// These two are set for a barrier read or local read of several keys: its watch, and the position whose state it returns.
	watchedAfter     watchNumber
	snapshotPosition order.Position
	// wasOffloaded marks a large read that has had a batch of its own. If that is interrupted, Step evaluates the read.
	wasOffloaded bool
	// usage is zero unless IsMeasured.
	usage Usage
	// isReusable marks a finished write or barrier read to which only timeouts refers.
	isReusable bool
	slotKeys   []order.KeyHash // nil until listSlotKeys sets it
	waitQueue  *waitQueue      // see waitQueueTable
	// These two are for a piece. isPaced is set once the links could take it.
	negotiation *transaction.Negotiation
	isPaced     bool
}

// Submit starts a request. The replica keeps its Keys and Payload.
func (r *Replica) Submit(now Clock, submitted Request) {
	switch {
	case r.GetSlotTable().Supersedes(submitted.Claims):
		submitted.Done(Result{Outcome: OutcomeMoved})
		return
	case now.Monotonic-r.links.quorumAt > refusalDelay && !r.links.hasQuorum():
		submitted.Done(Result{Outcome: OutcomeNoQuorum})
		return
	case r.isRefusedForPartner(&submitted):
		submitted.Done(Result{Outcome: r.selectStallOutcome()})
		return
	case r.requests.count >= r.limits.MaxRequests || r.requests.byteCount >= r.limits.MaxRequestBytes:
		submitted.Done(Result{Outcome: OutcomeOverloaded, Cause: flowcontrol.CauseMemory})
		return
	case submitted.Transaction != nil && (r.exceedsPieceWindow(submitted.Keys, submitted.Transaction) || r.exceedsKeyBacklog(submitted.Keys, submitted.Transaction)):
		submitted.Done(Result{Outcome: OutcomeOverloaded, Cause: flowcontrol.CauseKeyBacklog})
		return
	case submitted.Transaction != nil:
		r.enterPieceWindows(&submitted)
	}
	submitted.Guard = r.selectGuard(submitted.Guard, now.Monotonic)
	q := r.requests.addRequest(&submitted, now.Monotonic, r.getRequestTimeout())
	if now.Timestamp != 0 && q.Deadline != 0 {
		q.deadlineTimestamp = now.Timestamp.Add(q.Deadline - now.Monotonic)
	}
	if q.Transaction != nil || !q.IsRead || order.IsSlotWide(q.Keys) || slices.ContainsFunc(q.predecessors, func(p *request) bool { return p.isProposal }) {
		r.convertToProposal(q)
		return
	}
	r.queueRead(now, q)
}

// unlinkSuccessors removes q from the successors that have no other predecessor, and reports whether those are all.
func (q *request) unlinkSuccessors() bool {
	for _, successor := range q.successors {
		if len(successor.predecessors) > 1 {
			return false
		}
		successor.predecessors = nil
	}
	return true
}

// normalizeKeys returns keys without duplicates. It may reorder its argument.
func normalizeKeys(keys []order.KeyHash) []order.KeyHash {
	slices.Sort(keys)
	return slices.Compact(keys)
}

// convertToProposal queues q for a proposal, with the barrier reads that must precede it (rule 8).
func (r *Replica) convertToProposal(q *request) {
	for pending := []*request{q}; len(pending) > 0; {
		q, pending = pending[len(pending)-1], pending[:len(pending)-1]
		if !q.isProposal && !q.isFinished {
			r.reads.watches.endWatch(q)
			q.isProposal, q.needsUndeclaredKeys = true, q.IsRead
			r.queueForAssignment(q)
			pending = append(pending, q.predecessors...)
		}
	}
}

func (r *Replica) queueForAssignment(q *request) {
	if r.requests.addUnassigned(q); q.Transaction != nil {
		r.transactions.isUsed = true
		q.negotiation = r.transactions.negotiator.QueueRequest(q.Transaction, q)
		return
	}
	r.cadence.scheduleMessages(r.site)
}

func (r *Replica) canAssign(e *epoch) bool {
	return r.IsServing() && r.canVote(e) && !r.positions.isFinished(e) && r.links.isResponsive
}

// assignRequests gives each request that is ready a sequence number in one of this site's streams.
func (r *Replica) assignRequests() {
	r.returnBarrierReads()
	e := r.epochs.getIssuing()
	canAssign := r.canAssign(e)
	r.releaseWaitingRequests(!canAssign || r.requests.isReturning)
	r.requests.sortUnassigned()
	r.declareUndeclaredKeys()
	r.requests.reachedTime = r.computeReachedTime(e)
	r.assignDuePieces(e, canAssign)
	// A replica that has left on purpose does not return soon, and its router waits for these answers.
	hasLeft := r.isLeaving() && e != nil && !r.isVoter(e)
	pacer := r.newRequestPacer()
	r.requests.unassigned = slices.DeleteFunc(r.requests.unassigned, func(q *request) bool {
		claimStatus := r.checkRequest(q)
		if claimStatus == ClaimMoved {
			q.deliverResult(OutcomeMoved, nil)
		}
		if claimStatus == ClaimRestoring {
			q.deliverResult(OutcomeRestoring, nil)
		}
		if claimStatus == ClaimPaused {
			q.deliverResult(OutcomePaused, nil)
		}
		if hasLeft || q.hasReturnedPredecessor() || q.IsAbandoned != nil && q.IsAbandoned() {
			q.returnRequest()
		}
		if hasLeft || r.isSealedBacklog(q) {
			q.refuseForLoad(flowcontrol.CauseLinkBacklog)
		}
		if r.isRefusedForPartner(&q.Request) {
			q.deliverResult(r.selectStallOutcome(), nil)
		}
		if q.isAnswered { // It is never proposed again (rule 7), but still orders its predecessors before its successors.
			if q.hasUnfinishedPredecessor() && !r.requests.bypassRefusedPiece(q) {
				return false
			}
			r.finishRequest(q)
			return true
		}
		if canAssign && claimStatus == ClaimValid && !r.requests.isReturning && r.enqueueBehindBacklog(q) {
			return true
		}
		pacer.hasDeferred = pacer.hasDeferred || pacer.budget <= 0
		if !canAssign || claimStatus != ClaimValid || pacer.budget <= 0 || !r.paceRequest(&pacer, q, e) || !r.assignRequest(q, e) {
			if r.requests.isReturning {
				q.returnRequest() // The next flush finishes it.
			}
			return false
		}
		pacer.budget -= getWireSize(q.getAttemptContent())
		return true
	})
	r.requests.deferral.recordFlush(r.now.Monotonic, pacer.hasDeferred, pacer.isPaused)
	r.cadence.isUrgent = r.cadence.isUrgent || pacer.hasDeferred
}

// assignRequest leaves a piece to assignDuePieces.
func (r *Replica) assignRequest(q *request, e *epoch) bool {
	if q.Transaction != nil {
		q.isPaced = true
		return false
	}
	s, lead := r.selectStream(q, e)
	return r.assignAttempt(q, s, lead)
}

// selectStream returns the stream of e for the next attempt of q, and the lead of its timestamp.
func (r *Replica) selectStream(q *request, e *epoch) (s *stream, lead time.Duration) {
	if q.excludedEpoch == e.number {
		return e.getStream(r.site, retryLane), e.configuration.Scheme.RetryLead << min(q.exclusionCount-1, maxLeadDoublings)
	}
	return e.getStream(r.site, mainLane), 0
}

// canName reports whether the next proposal of s can name the attempt named, and is certain to follow it.
func (s *stream) canName(named *proposal) bool {
	return named != nil && (named.stream == s || named.stream.epoch.number+1 == s.epoch.number) && named.stream.assigned-named.sequence < namingWindow-1
}

func (r *Replica) addTimeBounds(q *request, s *stream) (payload []byte, ok bool) {
	if q.isCollection {
		return q.Payload, true
	}
	_, payload = q.getAttemptContent()
	return r.executor.machine.AddTimeBounds(payload, r.now.Monotonic-q.arrivalTime, q.excludedEpoch == s.epoch.number || r.hasSlowLinks())
}

// assignAttempt appends a proposal for q to the backlog of s, unless q has a predecessor
// that the proposal could not name and be certain to follow, or the state machine defers it.
func (r *Replica) assignAttempt(q *request, s *stream, lead time.Duration) bool {
	if s.horizon == order.MaxTimestamp {
		return false
	}
	timestamp, deadline := max(r.now.Timestamp.Add(s.role.Offset+lead), s.horizon), r.computeAttemptDeadline(q)
	if s.epoch.missesDeadline(timestamp, q.IsRead, deadline) || r.exceedsSwitchLimit(s.epoch, timestamp) {
		return false
	}
	if q.isClientWrite() && deadline <= r.epochs.minDeadline {
		return false
	}
	var names []proposalID
	for _, predecessor := range q.predecessors {
		if predecessor.isFinished {
			continue
		}
		named := predecessor.attempt
		if !s.canName(named) {
			return false
		}
		names = append(names, named.getID())
	}
	payload, ok := r.addTimeBounds(q, s)
	if !ok {
		return false
	}
	s.assigned++
	q.attempt = r.epochs.freeProposals.allocateProposal(s.id)
	*q.attempt = proposal{
		timestamp: order.Timestamp(lead), isRead: q.IsRead, predecessors: names, keys: q.listAttemptKeys(), payload: payload,
		stream: s, sequence: s.assigned, request: q, block: q.attempt.block, isCollection: q.isCollection,
	}
	q.attemptCount++
	if q.assignedAt = r.now.Monotonic; q.isClientWrite() {
		q.deadlineTimestamp = deadline // The origin compares the final timestamp with it.
	}
	s.backlog = append(s.backlog, q.attempt)
	if s.origin != r.site {
		r.counters.Forwards++
	}
	if q.IsRead {
		r.counters.ProposedReads++
	}
	return true
}

// moveRequestTo makes issued, the delegate's version of the forwarded p, the attempt of p's request.
func (p *proposal) moveRequestTo(issued *proposal) {
	if p.request != nil {
		issued.request, p.request.attempt = p.request, issued
	}
}

// abandonBacklog ends the proposals of s that this replica has not seen issued. With stateAborted they
// are known to have no effect; with stateRestored their outcome is unknown.
func (r *Replica) abandonBacklog(s *stream, state proposalState) {
	r.resolveAttempts(s.backlog, state)
	s.backlog = nil
}

func (r *Replica) resolveAttempts(proposals []*proposal, state proposalState) {
	for _, p := range proposals {
		if p.request != nil {
			r.resolveAttempt(p.request, state)
		}
	}
}

// resolveAttempt finishes q, or has it proposed again, now that its attempt has reached state.
func (r *Replica) resolveAttempt(q *request, state proposalState) {
	if state == stateExecuted || state == stateRestored {
		q.deliverResult(q.getTimeoutOutcome(OutcomeNoQuorum), nil)
		q.attempt.request, q.attempt = nil, nil
		r.finishRequest(q)
		return
	}
	if number := q.attempt.stream.epoch.number; state == stateAborted {
		if q.excludedEpoch != number {
			q.excludedEpoch, q.exclusionCount = number, 0
		}
		q.exclusionCount++
	}
	// The attempts of its successors name this one, so they cannot take effect either (rule 8).
	for pending := []*request{q}; len(pending) > 0; pending = pending[1:] {
		if voided := pending[0]; voided.attempt != nil {
			voided.attempt.request, voided.attempt = nil, nil
			voided.excludedEpoch, voided.exclusionCount = q.excludedEpoch, q.exclusionCount
			voided.needsUndeclaredKeys = state == stateNoEffect
			voided.Guard = nil
			r.queueForAssignment(voided)
			pending = append(pending, voided.successors...)
		}
	}
}

func (q *request) hasUnfinishedPredecessor() bool {
	return slices.ContainsFunc(q.predecessors, func(p *request) bool { return !p.isFinished })
}

func (q *request) refuseForLoad(cause flowcontrol.Cause) {
	q.refusalCause = cause
	q.deliverResult(OutcomeOverloaded, nil)
}

// deliverResult calls Done, unless the request was answered before.
func (q *request) deliverResult(outcome Outcome, reply []byte) {
	if !q.isAnswered {
		q.isAnswered = true
		q.isReturned = q.isReturned || outcome == OutcomeMoved && q.Claims.CountSlots() > 1 // Its successors in the other slots must not overtake it.
		q.Done(Result{Outcome: outcome, Cause: q.refusalCause, Reply: reply, Usage: q.usage, AttemptCount: q.attemptCount, HasConflict: q.hasConflict, RequiredInput: q.requiredInput,
			Times: RequestTimes{q.arrivalTime, q.assignedAt, q.committedAt, q.batchedAt}})
	}
}

// getTimeoutOutcome returns the outcome of q if it has no result: refusal, unless it may take effect (rule 7).
func (q *request) getTimeoutOutcome(refusal Outcome) Outcome {
	if q.attempt != nil && !q.IsRead {
		return OutcomeUnknown
	}
	return refusal
}

// explainTimeout returns the refusal that names the cause of q's timeout.
func (r *Replica) explainTimeout(q *request) Outcome {
	if (r.hasSlowLinks() || r.IsPaused() || r.isQueuedBehindPieces(q) || q.hasAwaitedClaim) && r.links.hasQuorum() {
		return OutcomeOverloaded
	}
	return OutcomeNoQuorum
}

func (r *Replica) finishRequest(q *request) {
	r.reads.watches.endWatch(q)
	if q.negotiation != nil {
		r.transactions.negotiator.RemoveNegotiation(q.negotiation)
	}
	r.requests.removeRequest(q)
	if len(r.requests.unassigned) > 0 {
		r.cadence.scheduleMessages(r.site)
	}
}

// expireRequests answers the requests whose deadline has passed.
func (r *Replica) expireRequests() {
	for q := r.requests.popExpired(r.now.Monotonic); q != nil; q = r.requests.popExpired(r.now.Monotonic) {
		outcome := q.getTimeoutOutcome(r.explainTimeout(q))
		if outcome == OutcomeUnknown && q.attempt.state != stateUndecided && q.deadline < q.Deadline {
			// A committed write only waits for its turn, so it gets all of its client's time. deadlineTimestamp allows no further attempt.
			q.deadline = q.Deadline
			r.requests.addTimeout(q)
		} else {
			q.deliverResult(outcome, nil)
			r.convertToProposal(q) // assignRequests finishes it.
		}
		// Closes never move back, so after a clock error only a new epoch lets this site commit again.
		// A request that is older than the epoch may have spent its timeout on the previous seal.
		latest := r.epochs.getLatest()
		hasAttemptInLatest := q.attempt != nil && q.attempt.stream.epoch == latest && !r.awaitsInput(q.attempt) || q.exclusionCount > 0 && q.excludedEpoch == latest.number
		isExplainedByLoss := r.links.hasLossyLink && q.exclusionCount == 1 // A clock error excludes the retry too.
		if (hasAttemptInLatest && !isExplainedByLoss || r.hasFutureHorizon(latest)) && r.now.Monotonic-latest.learnedAt >= r.getRequestTimeout() && !r.IsPaused() {
			r.reconfiguration.hasTimedOutRequest = true
		}
	}
}
