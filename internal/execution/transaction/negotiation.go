package transaction

import (
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Request is the replica's request for a subtransaction.
type Request interface {
	// GetNumber returns its index in the order of submission.
	GetNumber() uint64
	IsAnswered() bool
	// Refuse answers it, unless it is answered. It has no attempt.
	Refuse(Refusal)
}

// Offer states the positions at which one participant can issue its subtransaction.
type Offer struct {
	Partition slotmap.PartitionID // the sender; not coded
	Round     uint32
	Nonce     AttemptID
	// VoidAttempt is the last attempt that the sender has proven to be void, or zero.
	VoidAttempt AttemptID
	Epoch       order.Epoch
	// The timestamp must be above Minimum, and Delay after the last offer's Time.
	Time, Minimum order.Timestamp
	Delay         time.Duration
	// RetryLead is positive if the attempt must use the retry lane.
	RetryLead time.Duration
	needsRows bool
}

// Agreement is the attempt that the offers of one round determine.
type Agreement struct {
	Envelope
	RetryLead time.Duration
	// NeedsRows means that no subtransaction of the attempt may use verdicts.
	NeedsRows     bool
	lastOfferTime order.Timestamp
}

// IsRetry reports whether the attempt uses the retry lane.
func (a *Agreement) IsRetry() bool { return a.RetryLead > 0 }

type negotiationState uint8

const (
	stateUnsubmitted negotiationState = iota // only partners have got their requests
	stateUnoffered
	stateOffered
	stateScheduled
	stateAssigned
)

// Negotiation is one transaction at a replica of the client's site.
type Negotiation struct {
	Transaction
	request   Request
	state     negotiationState
	round     uint32
	offers    []Offer // the latest of each participant
	offeredAt time.Duration
	agreement Agreement
	// refusal is a partner's, after which no further attempt starts.
	refusal   Refusal
	needsRows bool
}

// RequireRows makes the further attempts exchange rows, since verdicts could not decide one (rule V8).
func (n *Negotiation) RequireRows() { n.needsRows = true }

// GetRequest returns the argument of QueueRequest.
func (n *Negotiation) GetRequest() Request { return n.request }

// GetRound returns the current round, from 0.
func (n *Negotiation) GetRound() uint32 { return n.round }

// GetAgreement returns the last attempt that this replica has derived. The caller must not modify it.
func (n *Negotiation) GetAgreement() *Agreement { return &n.agreement }

// IsAssigned reports whether the request is unanswered, and has the attempt of the current round.
func (n *Negotiation) IsAssigned() bool { return n.isIn(stateAssigned) }

func (n *Negotiation) isIn(state negotiationState) bool {
	return n.state == state && !n.request.IsAnswered()
}

// JoinLatestRound raises the round to that of the partners' offers. It precedes MakeOffer.
func (n *Negotiation) JoinLatestRound() {
	for _, known := range n.offers {
		n.round = max(n.round, known.Round)
	}
}

// BoundByPredecessor reports whether an offer of n, in the lane that isRetry selects, can follow the subtransaction of earlier, which has no
// attempt yet (rule 8). The offer must then exceed minimum, which is zero unless earlier has its timestamp.
func (n *Negotiation) BoundByPredecessor(earlier *Negotiation, isRetry bool) (minimum order.Timestamp, canFollow bool) {
	if earlier.isIn(stateScheduled) && earlier.agreement.IsRetry() == isRetry {
		return earlier.agreement.Timestamp, true
	}
	return 0, earlier.isIn(stateOffered) && n.includesPartitions(earlier.Partitions) // Its offers are then all earlier.
}

func (n *Negotiation) findOffer(partition slotmap.PartitionID) *Offer {
	for index := range n.offers {
		if n.offers[index].Partition == partition {
			return &n.offers[index]
		}
	}
	return nil
}

func (n *Negotiation) recordOffer(added Offer) {
	if known := n.findOffer(added.Partition); known == nil {
		n.offers = append(slices.Grow(n.offers, 3), added)
	} else if known.Round < added.Round {
		*known = added
	}
}

// deriveAgreement returns false until each participant has made an offer in the current round. The timestamp lacks its stream.
func (n *Negotiation) deriveAgreement() (derived Agreement, isComplete bool) {
	if len(n.offers) < len(n.Partitions) {
		return Agreement{}, false
	}
	var highest Offer
	derived.Participants = make([]Participant, len(n.Partitions))
	for index, partition := range n.Partitions {
		made := n.findOffer(partition)
		if made == nil || made.Round != n.round {
			return Agreement{}, false
		}
		derived.Participants[index], derived.Attempt = Participant{partition, made.Epoch}, (derived.Attempt+made.Nonce)&math.MaxInt64 // It is no slot key.
		highest.Time, highest.Minimum, highest.Delay = max(highest.Time, made.Time), max(highest.Minimum, made.Minimum), max(highest.Delay, made.Delay)
		derived.RetryLead, derived.NeedsRows = max(derived.RetryLead, made.RetryLead), derived.NeedsRows || made.needsRows
	}
	derived.lastOfferTime = highest.Time
	derived.Timestamp = (max(highest.Time.Add(highest.Delay+derived.RetryLead), highest.Minimum) | (order.TimestampStep - 1)) + 1
	return derived, true
}
