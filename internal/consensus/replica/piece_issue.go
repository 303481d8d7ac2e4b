package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
)

// This file issues a piece at exactly its agreed timestamp (rule X3).

func (r *Replica) getAgreedStream(e *epoch, isRetry bool) *stream {
	if isRetry {
		return e.getStream(r.site, retryLane)
	}
	return e.getStream(r.site, mainLane)
}

func (h transactionHost) FindStream(isRetry bool) (lowBits order.Timestamp, lead time.Duration, isFound bool) {
	e := h.replica.epochs.getIssuing()
	if e == nil {
		return 0, 0, false
	}
	s := h.replica.getAgreedStream(e, isRetry)
	return order.Timestamp(s.id), s.role.Offset + h.replica.estimateForwardDelay(s), true
}

// limitIntervalForPieces shortens the time from the last flush to the next, so that it issues the first scheduled piece.
func (r *Replica) limitIntervalForPieces(interval time.Duration) time.Duration {
	if dueTime, isFound := r.transactions.negotiator.FindFirstDueTime(); isFound {
		return min(interval, dueTime.Sub(r.flush.startedAt.Timestamp))
	}
	return interval
}

// assignDuePieces precedes the other assignments of a flush, which get higher timestamps.
func (r *Replica) assignDuePieces(e *epoch, canAssign bool) {
	isAnyDue := r.transactions.negotiator.AssignDueAttempts(r.now.Timestamp, func(n *transaction.Negotiation) bool {
		isAssigned := canAssign && r.assignPiece(getNegotiatedRequest(n), e)
		if !isAssigned {
			r.counters.UnissuedPieces++
		}
		return isAssigned
	})
	if isAnyDue {
		r.requests.unassigned = slices.DeleteFunc(r.requests.unassigned, func(q *request) bool { return q.attempt != nil })
		r.cadence.scheduleMessages(r.site)
	}
}

func (r *Replica) assignPiece(q *request, e *epoch) bool {
	agreed := q.negotiation.GetAgreement()
	s := r.getAgreedStream(e, agreed.IsRetry())
	if agreed.IsRetry() && q.excludedEpoch != e.number { // A further offer waits until it can name its predecessors there.
		q.excludedEpoch, q.exclusionCount = e.number, 1
	}
	isLate := agreed.GetEpoch(r.transactions.partition) != e.number || agreed.Timestamp <= s.horizon
	lead := max(agreed.RetryLead+r.estimateForwardDelay(s), agreed.Timestamp.Sub(r.now.Timestamp)-s.role.Offset) // The schedule may advance it.
	if isLate || r.checkRequest(q) != ClaimValid || r.isRefusedForPartner(&q.Request) || q.IsAbandoned != nil && q.IsAbandoned() ||
		!r.assignInterleavedRequests(q, s) || !r.assignAttempt(q, s, lead) {
		return false
	}
	p := q.attempt
	if agreed.NeedsRows {
		r.executor.machine.RequireRows(p.payload)
	} else if len(q.Payload) <= maxUnsplitBytes { // The proposal of a longer one refers to the transfer of all of it.
		p.payload = r.executor.machine.TrimPiece(p.payload)
	}
	p.isPiece, p.payload, p.keys = true, agreed.WrapCommand(p.payload), normalizeKeys(append(slices.Clip(p.keys), agreed.Attempt))
	return true
}

// getTimestampBound returns the timestamp after which the origin of s would issue p, if it had closed nothing.
func (p *proposal) getTimestampBound(s *stream, now order.Timestamp) order.Timestamp {
	if p.isPiece {
		return transaction.DecodeEnvelope(p.payload).Timestamp - order.TimestampStep
	}
	bound := now.Add(s.role.Offset + time.Duration(p.timestamp))
	if count := len(s.proposals); count > 0 && p.request != nil && p.request.MayBecomeSlotWide {
		return max(bound, s.proposals[count-1].timestamp.Add(time.Microsecond)) // A script's TIME has these microseconds.
	}
	return bound
}
