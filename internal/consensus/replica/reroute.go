package replica

import "slices"

// SetReturningRequests states whether the driver sends new requests to other replicas. Meanwhile a request with
// IsReturnable that cannot start gets OutcomeReturned, instead of waiting for its timeout.
func (r *Replica) SetReturningRequests(isReturning bool) {
	if r.requests.isReturning && !isReturning {
		r.requests.sortUnassigned()
		for _, q := range r.requests.unassigned {
			if q.hasReturnedPredecessor() { // The next flush would no longer see that.
				q.returnRequest()
			}
		}
		for _, q := range r.requests.unassigned {
			q.isReturned = false // Its resent copy, which follows it, would be returned again at every flush.
		}
	}
	r.requests.isReturning = isReturning
}

// returnRequest takes a request without an attempt, which is therefore proven to have no effect (rule 7).
func (q *request) returnRequest() {
	if q.IsReturnable && !q.isAnswered {
		q.isReturned = true
		q.deliverResult(OutcomeReturned, nil)
	}
}

// hasReturnedPredecessor reports whether q would overtake a request that is to run at another replica.
func (q *request) hasReturnedPredecessor() bool {
	return slices.ContainsFunc(q.predecessors, func(p *request) bool { return p.isReturned })
}

// returnBarrierReads returns the reads of a replica that may be too far behind to complete a barrier.
func (r *Replica) returnBarrierReads() {
	if !r.requests.isReturning || r.IsServing() {
		return
	}
	for _, q := range r.requests.timeouts {
		if q.IsReturnable && !q.isProposal && !q.isAnswered {
			q.returnRequest()
			r.convertToProposal(q) // assignRequests finishes it.
		}
	}
}
