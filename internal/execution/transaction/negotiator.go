package transaction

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
	// OfferMargin is the least time that an offer should add to the measured delay of the last offer.
	OfferMargin = time.Millisecond
	// MaxOfferDelay clips a sample of that delay.
	MaxOfferDelay = 20 * time.Millisecond
	// offerDelayHalfLife is the age at which a sample counts half.
	offerDelayHalfLife = 500 * time.Millisecond
	// MaxInterleavedCount is the number of timestamps that the times of a replica's offers leave for the requests between two subtransactions.
	MaxInterleavedCount = 16
)

// NegotiatorHost is what a Negotiator needs of its replica.
type NegotiatorHost interface {
	// GetMonotonic and GetTimestamp return the clocks of the current or last step.
	GetMonotonic() time.Duration
	GetTimestamp() order.Timestamp
	// FindStream returns the low bits of the timestamps of this site's main or retry stream, and how long before
	// its timestamp a proposal must be assigned there. isFound is false without an epoch.
	FindStream(isRetry bool) (lowBits order.Timestamp, lead time.Duration, isFound bool)
	// RetryRequest ends the attempt of n, which is void. With needsRetryLane a partner has moved the next one to that lane.
	RetryRequest(n *Negotiation, needsRetryLane bool)
}

// Negotiator has the transactions of this site's clients. Its lists may hold elements that have left their state.
//
// Invariants:
//  1. A transaction has one request, from its first QueueRequest until RemoveNegotiation.
//  2. This replica makes one offer in each round, and only for a request without an attempt.
type Negotiator struct {
	PartnerClock PartnerClock

	exchange           *Exchange
	host               NegotiatorHost
	submitted          map[uint64]*Negotiation // until the request is finished
	unsubmitted        expiringMap[uint64, *Negotiation]
	unoffered, offered []*Negotiation
	scheduled          []scheduledAttempt // by dueTime
	lastOfferTime      order.Timestamp
	// peakOfferDelay decays from peakOfferDelayAt.
	peakOfferDelay, peakOfferDelayAt time.Duration
}

// NewNegotiator returns a Negotiator that sends its offers through exchange.
func NewNegotiator(exchange *Exchange, host NegotiatorHost) Negotiator {
	return Negotiator{exchange: exchange, host: host, submitted: map[uint64]*Negotiation{}}
}

// ExpireCaches runs at each tick. An offer waits for this replica's request for one to two requestTimeout.
func (t *Negotiator) ExpireCaches(requestTimeout time.Duration) {
	t.unsubmitted.expireEntries(t.host.GetMonotonic(), requestTimeout)
}

// estimateOfferDelay returns a decaying maximum of the time from the last offer of a round until this replica has all.
func (t *Negotiator) estimateOfferDelay(now time.Duration) time.Duration {
	return t.peakOfferDelay * offerDelayHalfLife / (offerDelayHalfLife + now - t.peakOfferDelayAt)
}

func (t *Negotiator) recordOfferDelay(now, delay time.Duration) {
	if delay = min(delay, MaxOfferDelay); delay > t.estimateOfferDelay(now) {
		t.peakOfferDelay, t.peakOfferDelayAt = delay, now
	}
}

func (t *Negotiator) findOrAddNegotiation(id uint64) *Negotiation {
	n := cmp.Or(t.submitted[id], t.unsubmitted.findValue(id))
	if n == nil {
		n = &Negotiation{}
		t.unsubmitted.putValue(id, n, 0, t.exchange.options.CacheBytes)
	}
	return n
}

// FindNegotiation returns that of an unfinished request, or nil.
func (t *Negotiator) FindNegotiation(id uint64) *Negotiation { return t.submitted[id] }

// QueueRequest runs whenever request needs an attempt. It returns the same Negotiation each time.
func (t *Negotiator) QueueRequest(submitted *Transaction, request Request) *Negotiation {
	n := t.submitted[submitted.ID]
	if n == nil {
		if n = t.unsubmitted.takeValue(submitted.ID); n == nil {
			n = &Negotiation{}
		}
		n.Transaction, n.request, t.submitted[submitted.ID] = *submitted, request, n
	}
	if n.request != request {
		failInvariant("transaction %d is submitted twice", n.ID)
	}
	t.startRound(n)
	return n
}

// RemoveNegotiation follows the end of the request of n.
func (t *Negotiator) RemoveNegotiation(n *Negotiation) { delete(t.submitted, n.ID) }

// startRound needs proof that the attempt of the current round, if there is one, is void (rule X8).
func (t *Negotiator) startRound(n *Negotiation) {
	if n.state >= stateOffered {
		n.round++
	}
	n.state, t.unoffered = stateUnoffered, append(t.unoffered, n)
}

// HasUnoffered reports whether VisitUnoffered may have work.
func (t *Negotiator) HasUnoffered() bool { return len(t.unoffered) > 0 }

// VisitUnoffered visits the negotiations that need an offer, in the order of their requests. visit may call MakeOffer.
func (t *Negotiator) VisitUnoffered(visit func(*Negotiation)) {
	slices.SortFunc(t.unoffered, func(a, b *Negotiation) int { return cmp.Compare(a.request.GetNumber(), b.request.GetNumber()) })
	t.unoffered = slices.DeleteFunc(t.unoffered, func(n *Negotiation) bool {
		if n.refusal != noRefusal {
			n.request.Refuse(n.refusal)
		}
		if n.isIn(stateUnoffered) {
			visit(n)
		}
		return !n.isIn(stateUnoffered)
	})
}

// MakeOffer completes made, of which the caller sets Epoch, Minimum, Delay and RetryLead, and sends it to the partners.
func (t *Negotiator) MakeOffer(n *Negotiation, made Offer) {
	if n.state != stateUnoffered {
		failInvariant("transaction %d gets an offer in round %d and state %d", n.ID, n.round, n.state)
	}
	now, timestamp := t.host.GetMonotonic(), t.host.GetTimestamp()
	made.Partition, made.Round, made.Nonce, made.VoidAttempt = t.exchange.options.Partition, n.round, AttemptID(t.exchange.options.Random()), n.agreement.Attempt
	// A random increment makes it unlikely that two transactions get one timestamp.
	t.lastOfferTime = max(timestamp, min(t.lastOfferTime, timestamp.Add(OfferMargin))) + order.TimestampStep*order.Timestamp(1+MaxInterleavedCount+made.Nonce>>60)
	made.Time, made.Delay, made.needsRows = t.lastOfferTime, made.Delay+t.estimateOfferDelay(now), n.needsRows
	n.state, n.offeredAt, t.offered = stateOffered, now, append(t.offered, n)
	n.recordOffer(made)
	t.sendOffer(n)
	t.scheduleIfAgreed(n)
}

func (t *Negotiator) sendOffer(n *Negotiation) {
	sent := item{kind: itemOffer, transaction: n.ID, offer: *n.findOffer(t.exchange.options.Partition)}
	if sent.offer.needsRows {
		sent.kind = itemRowsOffer
	}
	for _, partition := range n.Partitions {
		t.exchange.sendToPartner(partition, &sent)
	}
}

// RepeatOffers runs at each tick. It refuses each request whose offer hasTimedOut, and sends the others again once they are older than interval.
func (t *Negotiator) RepeatOffers(interval time.Duration, hasTimedOut func(n *Negotiation, age time.Duration) bool) {
	now := t.host.GetMonotonic()
	t.offered = slices.DeleteFunc(t.offered, func(n *Negotiation) bool {
		switch age := now - n.offeredAt; {
		case !n.isIn(stateOffered):
			return true
		case hasTimedOut(n, age):
			n.request.Refuse(RefusalReturned)
		case age > interval:
			t.sendOffer(n)
		}
		return false
	})
}

// ReceiveOffer takes a partner's offer for the transaction id, whose request may arrive later.
func (t *Negotiator) ReceiveOffer(id uint64, received Offer) {
	n := t.findOrAddNegotiation(id)
	switch n.recordOffer(received); {
	case received.Round <= n.round:
		t.scheduleIfAgreed(n)
	case n.state == stateOffered || n.state == stateScheduled: // This round's subtransaction will never be issued.
		t.startRound(n)
	case n.state == stateAssigned && received.VoidAttempt == n.agreement.Attempt:
		t.host.RetryRequest(n, received.RetryLead > 0)
	}
}

func (t *Negotiator) receiveRefusal(id uint64, refusal Refusal) {
	n := t.findOrAddNegotiation(id)
	if n.refusal = refusal; n.state == stateOffered || n.state == stateScheduled {
		n.request.Refuse(refusal)
	}
}

func (t *Transaction) includesPartitions(partitions []slotmap.PartitionID) bool {
	return !slices.ContainsFunc(partitions, func(partition slotmap.PartitionID) bool { return !slices.Contains(t.Partitions, partition) })
}
