package replica

import "slices"

// followRetryLane moves q to the retry lane of e, if it had waited for a round when a predecessor got its attempt there. A request cannot
// name one in the other lane, and partners move single pieces. So a pipeline would otherwise wait for a round trip at every few transactions.
// Later requests wait for their predecessors, which returns the session to the main lane.
func (r *Replica) followRetryLane(q *request, e *epoch) {
	if r.transactions.isUsed && q.excludedEpoch != e.number && slices.ContainsFunc(q.predecessors, func(p *request) bool {
		return p.attempt != nil && p.attempt.stream == e.getStream(r.site, retryLane) && p.assignedAt-q.arrivalTime > r.roundTimeout
	}) {
		q.excludedEpoch, q.exclusionCount = e.number, 1
	}
}
