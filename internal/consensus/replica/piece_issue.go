package replica

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file holds a piece until a flush would pass its timestamp, and then issues it at exactly that timestamp (rule X3).

// issueTolerance exceeds the range of the timestamps that one flush gives to other proposals.
const issueTolerance = 100 * time.Microsecond

// agreement is the attempt that the offers of one round determine.
type agreement struct {
	envelope
	lane          lane
	retryLead     time.Duration
	lastOfferTime order.Timestamp
}

type scheduledPiece struct {
	dueTime     order.Timestamp
	negotiation *negotiation
	attempt     attemptID
	timestamp   order.Timestamp
	lane        lane
}

// deriveAgreement returns false until each participant has made an offer in the current round. The timestamp lacks its stream.
func (n *negotiation) deriveAgreement() (derived agreement, isComplete bool) {
	if len(n.offers) < len(n.Partitions) {
		return agreement{}, false
	}
	var highest offer
	derived.participants = make([]participant, len(n.Partitions))
	for index, partition := range n.Partitions {
		made := n.findOffer(partition)
		if made == nil || made.round != n.round {
			return agreement{}, false
		}
		derived.participants[index], derived.attempt = participant{partition, made.epoch}, (derived.attempt+made.nonce)&math.MaxInt64 // It is no slot key.
		highest.time, highest.minimum, highest.delay = max(highest.time, made.time), max(highest.minimum, made.minimum), max(highest.delay, made.delay)
		derived.retryLead = max(derived.retryLead, made.retryLead)
	}
	if derived.retryLead > 0 {
		derived.lane = retryLane
	}
	derived.lastOfferTime = highest.time
	derived.timestamp = (max(highest.time.Add(highest.delay+derived.retryLead), highest.minimum) | streamIDMask) + 1
	return derived, true
}

func (r *Replica) scheduleIfAgreed(n *negotiation) {
	if n.state != stateOffered {
		return
	}
	derived, isComplete := n.deriveAgreement()
	e := r.epochs.getIssuing()
	if !isComplete || e == nil {
		return
	}
	t, s := &r.transactions.negotiations, e.getStream(r.site, derived.lane)
	t.recordOfferDelay(r.now.Monotonic, r.now.Timestamp.Sub(derived.lastOfferTime))
	derived.timestamp += order.Timestamp(s.id)
	n.state, n.agreement = stateScheduled, derived
	dueTime := derived.timestamp.Add(-s.role.Offset - r.estimateForwardDelay(s) - derived.retryLead)
	t.schedulePiece(scheduledPiece{dueTime, n, derived.attempt, derived.timestamp, derived.lane})
}

// schedulePiece keeps the pieces of the retry lane in the order of their timestamps, although their leads differ.
// One with a long lead would otherwise be issued first, and make the others late in every round.
func (t *negotiationTable) schedulePiece(added scheduledPiece) {
	for index := 0; added.lane == retryLane && index < len(t.scheduled); index++ {
		switch other := &t.scheduled[index]; {
		case other.lane != retryLane:
		case other.timestamp > added.timestamp:
			added.dueTime = min(added.dueTime, other.dueTime)
		default:
			other.dueTime = min(other.dueTime, added.dueTime)
		}
	}
	if added.lane == retryLane {
		slices.SortStableFunc(t.scheduled, compareScheduledPieces)
	}
	index := sort.Search(len(t.scheduled), func(index int) bool { return compareScheduledPieces(t.scheduled[index], added) > 0 })
	t.scheduled = slices.Insert(t.scheduled, index, added)
}

func compareScheduledPieces(a, b scheduledPiece) int {
	return cmp.Or(cmp.Compare(a.dueTime, b.dueTime), cmp.Compare(a.timestamp, b.timestamp))
}

// limitIntervalForPieces shortens the time from the last flush to the next, so that it issues the first scheduled piece.
func (r *Replica) limitIntervalForPieces(interval time.Duration) time.Duration {
	if scheduled := r.transactions.negotiations.scheduled; len(scheduled) > 0 {
		return min(interval, scheduled[0].dueTime.Sub(r.flush.startedAt.Timestamp))
	}
	return interval
}

// assignDuePieces precedes the other assignments of a flush, which get higher timestamps.
func (r *Replica) assignDuePieces(e *epoch, canAssign bool) {
	t, dueCount := &r.transactions.negotiations, 0
	for ; dueCount < len(t.scheduled) && t.scheduled[dueCount].dueTime <= r.now.Timestamp.Add(issueTolerance); dueCount++ {
		n := t.scheduled[dueCount].negotiation
		if !n.isIn(stateScheduled) || n.agreement.attempt != t.scheduled[dueCount].attempt {
			continue
		}
		if !canAssign || !r.assignPiece(n, e) {
			r.counters.UnissuedPieces++
			t.startRound(n)
		}
	}
	if dueCount > 0 {
		t.scheduled = slices.Delete(t.scheduled, 0, dueCount)
		r.requests.unassigned = slices.DeleteFunc(r.requests.unassigned, func(q *request) bool { return q.attempt != nil })
		r.cadence.scheduleMessages(r.site)
	}
}

func (r *Replica) assignPiece(n *negotiation, e *epoch) bool {
	q, agreed := n.request, &n.agreement
	s := e.getStream(r.site, agreed.lane)
	if agreed.lane == retryLane && q.excludedEpoch != e.number { // A further offer waits until it can name its predecessors there.
		q.excludedEpoch, q.exclusionCount = e.number, 1
	}
	isLate := agreed.participants[agreed.findParticipant(r.transactions.partition)].epoch != e.number || agreed.timestamp <= s.horizon
	lead := max(agreed.retryLead+r.estimateForwardDelay(s), agreed.timestamp.Sub(r.now.Timestamp)-s.role.Offset) // schedulePiece may advance it.
	if isLate || r.checkRequest(q) != ClaimValid || r.isRefusedForPartner(&q.Request) || q.IsAbandoned != nil && q.IsAbandoned() ||
		!r.assignInterleavedRequests(n, s) || !r.assignAttempt(q, s, lead) {
		return false
	}
	p := q.attempt
	p.isPiece, p.payload, p.keys = true, agreed.wrapCommand(p.payload), normalizeKeys(append(slices.Clip(p.keys), agreed.attempt))
	n.state = stateAssigned
	return true
}

// getTimestampBound returns the timestamp after which the origin of s would issue p, if it had closed nothing.
func (p *proposal) getTimestampBound(s *stream, now order.Timestamp) order.Timestamp {
	if p.isPiece {
		return p.decodeEnvelope().timestamp - timestampStep
	}
	bound := now.Add(s.role.Offset + time.Duration(p.timestamp))
	if count := len(s.proposals); count > 0 && p.request != nil && p.request.MayBecomeSlotWide {
		return max(bound, s.proposals[count-1].timestamp.Add(time.Microsecond)) // A script's TIME has these microseconds.
	}
	return bound
}
