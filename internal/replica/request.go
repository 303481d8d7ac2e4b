package replica

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/hashindex"
	"github.com/vurelia/onetrip/internal/order"
)

const (
	// refusalDelay is how long a replica has had no majority before it refuses requests at once.
	refusalDelay = time.Second
	// maxLeadDoublings caps the timestamp lead of a retry.
	maxLeadDoublings = 3
	// maxFreeRequests bounds the requests kept for reuse.
	maxFreeRequests = 1 << 12
)

// request is a submitted Request until it is finished: answered, and unable to take effect later.
type request struct {
	Request
	number   uint64 // order of submission
	deadline time.Duration
	// predecessors are the session's latest earlier requests on the same keys that were unfinished at
	// submission. successors is the inverse relation.
	predecessors, successors []*request
	// These save most requests two allocations.
	inlinePredecessor, inlineSuccessor [1]*request

	isProposal             bool      // false for a read that uses a barrier
	attempt                *proposal // nil unless a proposal for this request may still take effect
	loadCursor             int       // of a barrier read; see loadLongRows
	attemptCount           int
	assignedAt             time.Duration // of the attempt
	exclusionCount         int           // consecutive aborts in excludedEpoch
	excludedEpoch          order.Epoch
	isAnswered, isFinished bool
	hasConflict            bool
	// isReusable marks a finished barrier read to which only timeouts refers.
	isReusable bool
}

// hashSessionKey is distinct for the keys of one session.
func hashSessionKey(session SessionID, key order.KeyHash) uint64 {
	return uint64(key) + session.Source*(2*session.Connection+1)
}

// requestState is the part of a Replica that tracks requests.
type requestState struct {
	sessions           hashindex.Index[request] // each session's latest unfinished request on each key
	timeouts           []*request               // in deadline order
	unassigned         []*request               // need a proposal
	freeRequests       []*request
	isUnassignedSorted bool
	deferral           deferral // of unassigned
	lastRequestNumber  uint64
	requestCount       int
	requestBytes       int
}

// Submit starts a request. The replica keeps its Keys and Payload.
func (r *Replica) Submit(now Clock, submitted Request) {
	switch {
	case r.GetSlotTable().Supersedes(submitted.Claims):
		submitted.Done(Result{Outcome: OutcomeMoved})
		return
	case now.Monotonic-r.quorumAt > refusalDelay && !r.hasQuorum():
		submitted.Done(Result{Outcome: OutcomeNoQuorum})
		return
	case r.requestCount >= r.limits.MaxRequests || r.requestBytes >= r.limits.MaxRequestBytes:
		submitted.Done(Result{Outcome: OutcomeOverloaded})
		return
	}
	r.lastRequestNumber++
	q := r.allocateRequest()
	*q = request{Request: submitted, number: r.lastRequestNumber, deadline: now.Monotonic + r.limits.RequestTimeout}
	q.Keys, q.predecessors, q.successors = normalizeKeys(q.Keys), q.inlinePredecessor[:0], q.inlineSuccessor[:0]
	r.requestCount++
	r.requestBytes += len(q.Payload)
	r.addTimeout(q)
	r.isUrgent = true
	r.linkPredecessors(q)
	if !q.IsRead || slices.ContainsFunc(q.predecessors, func(p *request) bool { return p.isProposal }) {
		r.convertToProposal(q)
		return
	}
	r.unsentReads = append(r.unsentReads, q)
	r.machine.Prefetch(q.Payload)
}

func (r *Replica) allocateRequest() (q *request) {
	last := len(r.freeRequests) - 1
	if last < 0 {
		return new(request)
	}
	q, r.freeRequests[last], r.freeRequests = r.freeRequests[last], nil, r.freeRequests[:last]
	return q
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

// addTimeout keeps the deadlines in order, although admission may start a later request first.
func (r *Replica) addTimeout(q *request) {
	index := len(r.timeouts)
	if index > 0 && r.timeouts[index-1].deadline > q.deadline {
		index = sort.Search(index, func(index int) bool { return r.timeouts[index].deadline > q.deadline })
	}
	r.timeouts = slices.Insert(r.timeouts, index, q)
}

// normalizeKeys returns keys without duplicates. It may reorder its argument.
func normalizeKeys(keys []order.KeyHash) []order.KeyHash {
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (r *Replica) linkPredecessors(q *request) {
	if q.Session == (SessionID{}) {
		return
	}
	for _, key := range q.Keys {
		hash := hashSessionKey(q.Session, key)
		predecessor := r.sessions.Find(hash, func(other *request) bool { return other.Session == q.Session })
		r.sessions.Insert(hash, q)
		if predecessor == nil {
			continue
		}
		r.sessions.Remove(hash, predecessor)
		if count := len(predecessor.successors); count == 0 || predecessor.successors[count-1] != q {
			q.predecessors = append(q.predecessors, predecessor)
			predecessor.successors = append(predecessor.successors, q)
		}
	}
}

// convertToProposal queues q for a proposal, with the barrier reads that must precede it (rule 8).
func (r *Replica) convertToProposal(q *request) {
	for pending := []*request{q}; len(pending) > 0; {
		q, pending = pending[len(pending)-1], pending[:len(pending)-1]
		if !q.isProposal && !q.isFinished {
			q.isProposal = true
			r.queueForAssignment(q)
			pending = append(pending, q.predecessors...)
		}
	}
}

func (r *Replica) queueForAssignment(q *request) {
	if count := len(r.unassigned); count > 0 && r.unassigned[count-1].number > q.number {
		r.isUnassignedSorted = false
	}
	r.unassigned = append(r.unassigned, q)
	r.isUrgent = true
}

// assignRequests gives each request that is ready a sequence number in one of this site's streams.
func (r *Replica) assignRequests() {
	if !r.isUnassignedSorted {
		slices.SortFunc(r.unassigned, func(a, b *request) int { return cmp.Compare(a.number, b.number) })
		r.isUnassignedSorted = true
	}
	e := r.getIssuingEpoch()
	canAssign := r.IsServing() && r.canVote(e) && !r.isFinished(e)
	// A replica that has left on purpose does not return soon, and its router waits for these answers.
	hasLeft := r.isLeaving() && e != nil && !r.isVoter(e)
	budget := r.getIssueBudget(true)
	isPaused, hasDeferred := budget == 0, false
	r.unassigned = slices.DeleteFunc(r.unassigned, func(q *request) bool {
		claimStatus := r.checkRequest(q)
		if claimStatus == ClaimMoved {
			q.deliverResult(OutcomeMoved, nil)
		}
		if claimStatus == ClaimRestoring {
			q.deliverResult(OutcomeRestoring, nil)
		}
		if hasLeft || r.isSealedBacklog(q) {
			q.deliverResult(OutcomeOverloaded, nil)
		}
		if q.isAnswered { // It is never proposed again (rule 7), but still orders its predecessors before its successors.
			if q.hasUnfinishedPredecessor() {
				return false
			}
			r.finishRequest(q)
			return true
		}
		hasDeferred = hasDeferred || budget <= 0
		if !canAssign || claimStatus != ClaimValid || budget <= 0 || !r.assignRequest(q, e) {
			return false
		}
		budget -= getWireSize(q.Keys, q.Payload)
		return true
	})
	r.deferral.recordFlush(r.now.Monotonic, hasDeferred, isPaused)
	r.isUrgent = r.isUrgent || hasDeferred
}

// assignRequest appends a proposal for q to the backlog of a stream of e, unless q has a predecessor
// that the proposal could not name and be certain to follow, or the state machine defers it.
func (r *Replica) assignRequest(q *request, e *epoch) bool {
	s, lead := e.getStream(r.site, mainLane), time.Duration(0)
	if q.excludedEpoch == e.number {
		s, lead = e.getStream(r.site, retryLane), e.configuration.Scheme.RetryLead<<min(q.exclusionCount-1, maxLeadDoublings)
	}
	if s.horizon == order.MaxTimestamp {
		return false
	}
	var names []proposalID
	for _, predecessor := range q.predecessors {
		if predecessor.isFinished {
			continue
		}
		named := predecessor.attempt
		if named == nil || named.stream != s && named.stream.epoch.number+1 != e.number ||
			named.stream.assigned-named.sequence >= namingWindow-1 {
			return false
		}
		names = append(names, named.getID())
	}
	payload, ok := r.machine.StampPayload(q.Payload)
	if !ok {
		return false
	}
	s.assigned++
	q.attempt = &proposal{
		timestamp: order.Timestamp(lead), isRead: q.IsRead, predecessors: names, keys: q.Keys, payload: payload,
		stream: s, sequence: s.assigned, request: q,
	}
	q.attemptCount++
	q.assignedAt = r.now.Monotonic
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
		q.deliverResult(q.getTimeoutOutcome(), nil)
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
			r.queueForAssignment(voided)
			pending = append(pending, voided.successors...)
		}
	}
}

func (q *request) hasUnfinishedPredecessor() bool {
	return slices.ContainsFunc(q.predecessors, func(p *request) bool { return !p.isFinished })
}

// deliverResult calls Done, unless the request was answered before.
func (q *request) deliverResult(outcome Outcome, reply []byte) {
	if !q.isAnswered {
		q.isAnswered = true
		q.Done(Result{Outcome: outcome, Reply: reply, AttemptCount: q.attemptCount, HasConflict: q.hasConflict})
	}
}

// getTimeoutOutcome returns the outcome of q if it has no result (rule 7).
func (q *request) getTimeoutOutcome() Outcome {
	if q.attempt != nil && !q.IsRead {
		return OutcomeUnknown
	}
	return OutcomeNoQuorum
}

func (r *Replica) finishRequest(q *request) {
	if q.Session != (SessionID{}) {
		for _, key := range q.Keys {
			r.sessions.Remove(hashSessionKey(q.Session, key), q)
		}
	}
	r.requestCount--
	r.requestBytes -= len(q.Payload)
	r.isUrgent = r.isUrgent || len(r.unassigned) > 0
	q.isFinished, q.Request, q.predecessors, q.successors = true, Request{}, nil, nil
	q.inlinePredecessor[0], q.inlineSuccessor[0] = nil, nil
}

// expireRequests answers the requests whose deadline has passed.
func (r *Replica) expireRequests() {
	for len(r.timeouts) > 0 && (r.timeouts[0].isAnswered || r.timeouts[0].deadline <= r.now.Monotonic) {
		q := r.timeouts[0]
		r.timeouts[0], r.timeouts = nil, r.timeouts[1:]
		if q.isReusable && len(r.freeRequests) < maxFreeRequests {
			r.freeRequests = append(r.freeRequests, q)
		}
		if q.isAnswered {
			continue
		}
		outcome := q.getTimeoutOutcome()
		if outcome == OutcomeNoQuorum && (r.hasSlowLinks() || r.IsPaused()) && r.hasQuorum() {
			outcome = OutcomeOverloaded
		}
		q.deliverResult(outcome, nil)
		r.convertToProposal(q) // assignRequests finishes it.
		// Closes never move back, so after a clock error only a new epoch lets this site commit again.
		// A request that is older than the epoch may have spent its timeout on the previous seal.
		latest := r.getLatestEpoch()
		hasAttemptInLatest := q.attempt != nil && q.attempt.stream.epoch == latest || q.exclusionCount > 0 && q.excludedEpoch == latest.number
		if hasAttemptInLatest && r.now.Monotonic-latest.learnedAt >= r.limits.RequestTimeout && !r.IsPaused() {
			r.hasTimedOutRequest = true
		}
	}
}
