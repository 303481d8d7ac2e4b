package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// The participants' replicas at the client's site send each other one offer for each round of a transaction. Each derives
// the same attempt from a round's offers (rules X1 to X3).

const (
	// offerMargin is added to the measured delay of the last offer. It doubles in each of the first maxLeadDoublings further rounds.
	offerMargin = time.Millisecond
	// maxOfferDelay clips a sample of that delay, and offerDelayHalfLife is the age at which a sample counts half.
	maxOfferDelay, offerDelayHalfLife = 20 * time.Millisecond, 500 * time.Millisecond
	// timestampStep separates the timestamps of one stream.
	timestampStep = streamIDMask + 1
)

// offer states the positions at which one participant can issue its piece.
type offer struct {
	partition slotmap.PartitionID // the sender; not coded
	round     uint32
	nonce     attemptID
	// voidAttempt is the last attempt that the sender has proven to be void, or zero.
	voidAttempt attemptID
	epoch       order.Epoch
	// The timestamp must be above minimum, and delay after the last offer's time.
	time, minimum order.Timestamp
	delay         time.Duration
	// retryLead is positive if the attempt must use the retry lane.
	retryLead time.Duration
}

type negotiationState uint8

const (
	stateUnsubmitted negotiationState = iota // only partners have got their requests
	stateUnoffered
	stateOffered
	stateScheduled
	stateAssigned
)

// negotiation is one transaction at a replica of the client's site.
type negotiation struct {
	Transaction
	request   *request
	state     negotiationState
	round     uint32
	offers    []offer // the latest of each participant
	offeredAt time.Duration
	// agreement is the last attempt that this replica has derived.
	agreement agreement
	// refusal is a partner's, after which no further attempt starts. It is OutcomeExecuted until then.
	refusal Outcome
}

// negotiationTable has the transactions of this site's clients. Its lists may hold elements that have left their state.
type negotiationTable struct {
	submitted          map[uint64]*negotiation // until the request is finished
	unsubmitted        expiringMap[uint64, *negotiation]
	unoffered, offered []*negotiation
	scheduled          []scheduledPiece // by dueTime
	lastOfferTime      order.Timestamp
	// peakOfferDelay decays from peakOfferDelayAt.
	peakOfferDelay, peakOfferDelayAt time.Duration
}

// estimateOfferDelay returns a decaying maximum of the time from the last offer of a round until this replica has all.
func (t *negotiationTable) estimateOfferDelay(now time.Duration) time.Duration {
	return t.peakOfferDelay * offerDelayHalfLife / (offerDelayHalfLife + now - t.peakOfferDelayAt)
}

func (t *negotiationTable) recordOfferDelay(now, delay time.Duration) {
	if delay = min(delay, maxOfferDelay); delay > t.estimateOfferDelay(now) {
		t.peakOfferDelay, t.peakOfferDelayAt = delay, now
	}
}

func (t *negotiationTable) findOrAddNegotiation(id uint64, cacheBytes int) *negotiation {
	n := cmp.Or(t.submitted[id], t.unsubmitted.findValue(id))
	if n == nil {
		n = &negotiation{}
		t.unsubmitted.putValue(id, n, 0, cacheBytes)
	}
	return n
}

// queueRequest runs whenever the piece q needs an attempt.
func (t *negotiationTable) queueRequest(q *request) {
	n := t.submitted[q.Transaction.ID]
	if n == nil {
		if n = t.unsubmitted.takeValue(q.Transaction.ID); n == nil {
			n = &negotiation{}
		}
		n.Transaction, n.request, q.negotiation = *q.Transaction, q, n
		putEntry(&t.submitted, n.ID, n)
	}
	if n.request != q {
		failInvariant("transaction %d is submitted twice", n.ID)
	}
	t.startRound(n)
}

// startRound needs proof that the attempt of the current round, if there is one, is void (rule X8).
func (t *negotiationTable) startRound(n *negotiation) {
	if n.state >= stateOffered {
		n.round++
	}
	n.state, t.unoffered = stateUnoffered, append(t.unoffered, n)
}

func (n *negotiation) isIn(state negotiationState) bool {
	return n.state == state && !n.request.isAnswered
}

func (n *negotiation) findOffer(partition slotmap.PartitionID) *offer {
	for index := range n.offers {
		if n.offers[index].partition == partition {
			return &n.offers[index]
		}
	}
	return nil
}

func (n *negotiation) recordOffer(added offer) {
	if known := n.findOffer(added.partition); known == nil {
		n.offers = append(slices.Grow(n.offers, 3), added)
	} else if known.round < added.round {
		*known = added
	}
}

// refuseRequest needs a request without an attempt.
func (n *negotiation) refuseRequest(outcome Outcome) {
	if outcome == OutcomeReturned {
		n.request.returnRequest()
		outcome = OutcomeNoQuorum
	}
	n.request.deliverResult(outcome, nil)
}

func (r *Replica) makeOffers() {
	t := &r.transactions.negotiations
	if len(t.unoffered) == 0 {
		return
	}
	e := r.epochs.getIssuing()
	canOffer := r.canAssign(e) && !r.positions.stable.IsBefore(order.Position{Epoch: e.number - 1, Timestamp: order.MaxTimestamp}) // Rule X1.
	slices.SortFunc(t.unoffered, func(a, b *negotiation) int { return compareNumbers(a.request, b.request) })
	t.unoffered = slices.DeleteFunc(t.unoffered, func(n *negotiation) bool {
		if n.refusal != OutcomeExecuted {
			n.refuseRequest(n.refusal)
		}
		if canOffer && n.isIn(stateUnoffered) {
			r.makeOffer(n, e)
		}
		return !n.isIn(stateUnoffered)
	})
}

// makeOffer does nothing while the piece is unlikely to be issued.
func (r *Replica) makeOffer(n *negotiation, e *epoch) {
	t, q := &r.transactions.negotiations, n.request
	r.followRetryLane(q, e)
	s, lead := r.selectStream(q, e)
	minimum, canFollow := n.boundPredecessors(s, r.listInterleavedRequests(n, s))
	needsPacing := len(q.Payload) > maxUnsplitBytes || r.hasSlowLinks()
	if !canFollow || s.horizon == order.MaxTimestamp || needsPacing && !q.isPaced || r.checkRequest(q) != ClaimValid {
		return
	}
	for _, known := range n.offers {
		n.round = max(n.round, known.round)
	}
	if n.round > 0 || r.hasSlowLinks() {
		if _, ok := r.addTimeBounds(q, s); !ok {
			return
		}
	}
	if lead > 0 { // A timestamp just above the horizon would be taken by the next retry of any request.
		lead = max(lead, s.horizon.Sub(r.now.Timestamp)-s.role.Offset)
	}
	// A random increment makes it unlikely that two transactions get one timestamp.
	nonce := attemptID(r.random())
	t.lastOfferTime = max(r.now.Timestamp, min(t.lastOfferTime, r.now.Timestamp.Add(offerMargin))) + timestampStep*order.Timestamp(1+maxInterleavedCount+nonce>>60)
	made := offer{
		partition: r.transactions.partition, round: n.round, nonce: nonce, voidAttempt: n.agreement.attempt, epoch: e.number,
		time: t.lastOfferTime, minimum: max(minimum, s.horizon, r.transactions.suspension.highestTimestamp), retryLead: lead,
		delay: s.role.Offset + r.estimateForwardDelay(s) + t.estimateOfferDelay(r.now.Monotonic) +
			(offerMargin+r.cadence.batchingInterval/2)<<min(n.round, maxLeadDoublings),
	}
	n.state, n.offeredAt, t.offered = stateOffered, r.now.Monotonic, append(t.offered, n)
	n.recordOffer(made)
	r.sendOffer(n)
	r.scheduleIfAgreed(n)
}

// boundPredecessors returns the timestamp that a piece in s must exceed, and false if it could not name its predecessors (rule 8).
// interleaved is the result of listInterleavedRequests.
func (n *negotiation) boundPredecessors(s *stream, interleaved []*request) (minimum order.Timestamp, canFollow bool) {
	for _, q := range append(slices.Clip(interleaved), n.request) {
		for _, predecessor := range q.predecessors {
			switch earlier := predecessor.negotiation; {
			case predecessor.isFinished || s.canName(predecessor.attempt) || slices.Contains(interleaved, predecessor):
			case earlier == nil:
				return 0, false
			case earlier.isIn(stateScheduled) && earlier.agreement.lane == s.id.getLane():
				minimum = max(minimum, earlier.agreement.timestamp+order.Timestamp(len(interleaved))*timestampStep)
			case !earlier.isIn(stateOffered) || !n.includesPartitions(earlier.Partitions): // Otherwise its offers are all earlier.
				return 0, false
			}
		}
	}
	return minimum, true
}

func (n *negotiation) includesPartitions(partitions []slotmap.PartitionID) bool {
	return !slices.ContainsFunc(partitions, func(partition slotmap.PartitionID) bool { return !slices.Contains(n.Partitions, partition) })
}

// estimateForwardDelay returns the time from an assignment in s until its origin issues the proposal. It omits pauses,
// because every later proposal of s waits for a piece's timestamp, whereas a late piece only takes another round.
func (r *Replica) estimateForwardDelay(s *stream) time.Duration {
	if s.origin == r.site {
		return 0
	}
	delay := &r.peers[s.origin].delay
	jitter, stall := delay.GetTransit().Highest-delay.GetTransit().Lowest, delay.GetStalls().Tail
	return r.getOutboundTransit(s.origin) + max(min(jitter, minRoundTimeout), min(stall, maxOfferDelay)) + r.cadence.getActiveInterval()
}

func (r *Replica) sendOffer(n *negotiation) {
	item := exchangeItem{kind: itemOffer, transaction: n.ID, offer: *n.findOffer(r.transactions.partition)}
	for _, partition := range n.Partitions {
		r.sendToPartner(partition, &item)
	}
}

// repeatOffers repairs lost offers, and returns the pieces whose partners do not answer.
func (r *Replica) repeatOffers() {
	t, timeout := &r.transactions.negotiations, r.getFailoverTimeout()
	t.offered = slices.DeleteFunc(t.offered, func(n *negotiation) bool {
		switch age := r.now.Monotonic - n.offeredAt; {
		case !n.isIn(stateOffered):
			return true
		case age > timeout && !r.mayAwaitFailover(n.request) && !r.arePartnersExecuting(n.Partitions, r.now.Monotonic-timeout) ||
			age > r.limits.SilenceTimeout/2 && slices.ContainsFunc(n.Partitions, r.isPartnerDisconnected):
			n.refuseRequest(OutcomeReturned)
		case age > r.limits.IdleInterval:
			r.sendOffer(n)
		}
		return false
	})
}

// mayAwaitFailover reports whether this partition has had a new epoch within the failover timeout, and q has over a round left.
// A site's failure affects all partitions, so a partner's failover may have restarted with that epoch.
func (r *Replica) mayAwaitFailover(q *request) bool {
	latest := r.epochs.getLatest()
	return latest != nil && r.now.Monotonic-latest.learnedAt <= r.getFailoverTimeout() && q.deadline-r.now.Monotonic > r.roundTimeout
}

func (r *Replica) receiveOffer(id uint64, received offer) {
	t := &r.transactions.negotiations
	n := t.findOrAddNegotiation(id, r.limits.ExchangeCacheBytes)
	switch n.recordOffer(received); {
	case received.round <= n.round:
		r.scheduleIfAgreed(n)
	case n.state == stateOffered || n.state == stateScheduled: // This round's piece will never be issued.
		t.startRound(n)
	case n.state != stateAssigned || received.voidAttempt != n.agreement.attempt:
	case received.retryLead > 0: // The session's later requests follow on the retry lane.
		n.request.exclusionCount = max(n.request.exclusionCount-1, 0) // Only an abort in this partition doubles its lead.
		r.resolveAttempt(n.request, stateAborted)
	default:
		r.resolveAttempt(n.request, stateNoEffect)
	}
}

func (r *Replica) receiveRefusal(id uint64, outcome Outcome) {
	n := r.transactions.negotiations.findOrAddNegotiation(id, r.limits.ExchangeCacheBytes)
	if n.refusal = outcome; n.state == stateOffered || n.state == stateScheduled {
		n.refuseRequest(outcome)
	}
}
