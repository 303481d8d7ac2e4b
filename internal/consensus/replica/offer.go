package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

// This file computes the offers for this site's pieces (rules X1 to X3), and applies the results of their negotiations.

// These three methods implement transaction.Request.

func (q *request) GetNumber() uint64 { return q.number }
func (q *request) IsAnswered() bool  { return q.isAnswered }

func (q *request) Refuse(refusal transaction.Refusal) {
	outcome := OutcomeNoQuorum
	switch refusal {
	case transaction.RefusalReturned:
		q.returnRequest()
	case transaction.RefusalOverloaded:
		outcome, q.refusalCause = OutcomeOverloaded, flowcontrol.CausePartner
	case transaction.RefusalRestoring:
		outcome = OutcomeRestoring
	case transaction.RefusalPaused:
		outcome = OutcomePaused
	default:
	}
	q.deliverResult(outcome, nil)
}

// EncodeRefusal returns the exchange message that tells a partner that a piece was answered with outcome, and gets no further attempt.
func EncodeRefusal(transactionID uint64, outcome Outcome) []byte {
	refusal := transaction.RefusalNoQuorum
	switch outcome {
	case OutcomeMoved, OutcomeReturned:
		refusal = transaction.RefusalReturned
	case OutcomeOverloaded:
		refusal = transaction.RefusalOverloaded
	case OutcomeRestoring:
		refusal = transaction.RefusalRestoring
	case OutcomePaused:
		refusal = transaction.RefusalPaused
	default:
	}
	return transaction.EncodeRefusal(transactionID, refusal)
}

func getNegotiatedRequest(n *transaction.Negotiation) *request { return n.GetRequest().(*request) }

func (r *Replica) makeOffers() {
	if !r.transactions.negotiator.HasUnoffered() {
		return
	}
	e := r.epochs.getIssuing()
	canOffer := r.canAssign(e) && r.isAboveEarlierEpochs(e) // Rule X1.
	r.transactions.negotiator.VisitUnoffered(func(n *transaction.Negotiation) {
		if canOffer {
			r.makeOffer(getNegotiatedRequest(n), e)
		}
	})
}

// isAboveEarlierEpochs reports whether each proposal of an epoch before e is stable, or has a lower timestamp than this site can offer in e.
// A replica with a backlog of execution so offers a round trip after a switch, like the others.
func (r *Replica) isAboveEarlierEpochs(e *epoch) bool {
	if !r.positions.stable.IsBefore(order.Position{Epoch: e.number - 1, Timestamp: order.MaxTimestamp}) {
		return true
	}
	horizon := min(e.getStream(r.site, mainLane).horizon, e.getStream(r.site, retryLane).horizon)
	for number := r.positions.stable.Epoch; number < e.number; number++ {
		earlier := r.epochs.getEpoch(number)
		if earlier == nil || !r.isEpochDecided(earlier) {
			return false
		}
		for index := range earlier.streams {
			if s := &earlier.streams[index]; s.countThrough(horizon) < s.getCount() {
				return false
			}
		}
	}
	return true
}

// makeOffer does nothing while the piece q is unlikely to be issued.
func (r *Replica) makeOffer(q *request, e *epoch) {
	r.followRetryLane(q, e)
	s, lead := r.selectStream(q, e)
	minimum, canFollow := q.boundPredecessors(s, r.listInterleavedRequests(q, s))
	needsPacing := len(q.Payload) > maxUnsplitBytes || r.hasSlowLinks()
	if !canFollow || s.horizon == order.MaxTimestamp || needsPacing && !q.isPaced || r.checkRequest(q) != ClaimValid {
		return
	}
	if q.negotiation.JoinLatestRound(); q.negotiation.GetRound() > 0 || r.hasSlowLinks() {
		if _, ok := r.addTimeBounds(q, s); !ok {
			return
		}
	}
	if lead > 0 { // A timestamp just above the horizon would be taken by the next retry of any request.
		lead = max(lead, s.horizon.Sub(r.now.Timestamp)-s.role.Offset)
	}
	margin := (transaction.OfferMargin + r.cadence.batchingInterval/2) << min(q.negotiation.GetRound(), maxLeadDoublings)
	r.transactions.negotiator.MakeOffer(q.negotiation, transaction.Offer{
		Epoch: e.number, Minimum: max(minimum, s.horizon, r.transactions.suspension.GetHighestTimestamp()),
		Delay: s.role.Offset + r.estimateForwardDelay(s) + margin, RetryLead: lead,
	})
}

// boundPredecessors returns the timestamp that the piece q must exceed in s, and false if it could not name its predecessors (rule 8).
// interleaved is the result of listInterleavedRequests.
func (q *request) boundPredecessors(s *stream, interleaved []*request) (minimum order.Timestamp, canFollow bool) {
	for _, successor := range append(slices.Clip(interleaved), q) {
		for _, predecessor := range successor.predecessors {
			if predecessor.isFinished || s.canName(predecessor.attempt) || slices.Contains(interleaved, predecessor) {
				continue
			}
			if predecessor.negotiation == nil {
				return 0, false
			}
			switch timestamp, isOrdered := q.negotiation.BoundByPredecessor(predecessor.negotiation, s.id.getLane() == retryLane); {
			case !isOrdered:
				return 0, false
			case timestamp != 0:
				minimum = max(minimum, timestamp+order.Timestamp(len(interleaved))*order.TimestampStep)
			}
		}
	}
	return minimum, true
}

// estimateForwardDelay returns the time from an assignment in s until its origin issues the proposal. It omits pauses,
// because every later proposal of s waits for a piece's timestamp, whereas a late piece only takes another round.
func (r *Replica) estimateForwardDelay(s *stream) time.Duration {
	if s.origin == r.site {
		return 0
	}
	delay := &r.peers[s.origin].delay
	jitter, stall := delay.GetTransit().Highest-delay.GetTransit().Lowest, delay.GetStalls().Tail
	return r.getOutboundTransit(s.origin) + max(min(jitter, minRoundTimeout), min(stall, transaction.MaxOfferDelay)) + r.cadence.getActiveInterval()
}

// hasOfferTimedOut reports whether the piece of n is returned because its partners do not answer.
func (r *Replica) hasOfferTimedOut(n *transaction.Negotiation, age time.Duration) bool {
	exchange, timeout := &r.transactions.exchange, r.getFailoverTimeout()
	return age > timeout && !r.mayAwaitFailover(getNegotiatedRequest(n)) && !exchange.ArePartnersExecuting(n.Partitions, r.now.Monotonic-timeout) ||
		age > r.limits.SilenceTimeout/2 && slices.ContainsFunc(n.Partitions, exchange.IsPartnerDisconnected)
}

// mayAwaitFailover reports whether this partition has had a new epoch within the failover timeout, and q has over a round left.
// A site's failure affects all partitions, so a partner's failover may have restarted with that epoch.
func (r *Replica) mayAwaitFailover(q *request) bool {
	latest := r.epochs.getLatest()
	return latest != nil && r.now.Monotonic-latest.learnedAt <= r.getFailoverTimeout() && q.deadline-r.now.Monotonic > r.roundTimeout
}

func (h transactionHost) RetryRequest(n *transaction.Negotiation, needsRetryLane bool) {
	q, state := getNegotiatedRequest(n), stateNoEffect
	if needsRetryLane { // The session's later requests follow there. Only an abort in this partition doubles the lead.
		q.exclusionCount, state = max(q.exclusionCount-1, 0), stateAborted
	}
	h.replica.resolveAttempt(q, state)
}
