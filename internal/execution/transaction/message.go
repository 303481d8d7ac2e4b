package transaction

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// An exchange message is a list of items. It goes to a partner, which is another partition's replica at this site, or to
// a peer. It may be lost, duplicated or reordered, and depends on no unsynced fact.

type itemKind uint8

const (
	itemOffer itemKind = iota
	itemRefusal
	itemQuery
	itemAnswer
	// These three are sent only once a subtransaction uses verdicts, which needs cluster version 3.
	itemRowsOffer
	itemReport
	itemRelayedReport
	itemKindCount
)

// Refusal is what the partners of a refused subtransaction answer, once their own attempts are void. Its values are part of the format.
type Refusal uint8

// The refusals. After RefusalReturned another site may run the transaction.
const (
	noRefusal         Refusal = 0
	RefusalNoQuorum   Refusal = 1
	RefusalOverloaded Refusal = 2
	RefusalRestoring  Refusal = 5
	RefusalReturned   Refusal = 6
	RefusalPaused     Refusal = 7
)

func (r Refusal) isValid() bool {
	return r == RefusalNoQuorum || r == RefusalOverloaded || r == RefusalRestoring || r == RefusalReturned || r == RefusalPaused
}

// query asks for the input of the producer's subtransaction. With the attempt zero it asks for the producer's floor.
type query struct {
	attempt            AttemptID
	producer, consumer Participant
	timestamp          order.Timestamp
	site               knowledge.Site // of the consumer's replica
	knownLength        uint32
	waitDuration       time.Duration
}

type answerKind uint8

const (
	answerInput answerKind = iota
	answerVoid
	answerCollected
	answerFloor
	answerConditionalInput // a verdict that holds if its conditions take effect (rule V6)
	answerProvisionalInput // a conditional one whose ancestors may be undecided (rule V9)
	answerMajority         // the producer is late, but neither it nor a partner for which it waits lacks a majority
	answerKindCount
)

type answer struct {
	kind       answerKind
	attempt    AttemptID
	producer   slotmap.PartitionID
	site       knowledge.Site // of the consumer's replica
	input      []byte
	floor      order.Position
	conditions []AttemptID
	source     knowledge.Site // of the sender; not coded
}

func (a *answer) hasInput() bool { return a.kind == answerInput || a.hasConditions() }

func (a *answer) hasConditions() bool {
	return a.kind == answerConditionalInput || a.kind == answerProvisionalInput
}

// item uses the fields of its kind.
type item struct {
	kind        itemKind
	transaction uint64 // of an offer or a refusal
	offer       Offer
	refusal     Refusal
	query       query
	answer      answer
	report      report
	reporter    slotmap.PartitionID // of a relayed report
}

func serializeItem(c *codec.Coder, coded *item, siteCount int) {
	switch codec.Bounded(c, &coded.kind, int(itemKindCount), "exchange item kind"); coded.kind {
	case itemOffer, itemRowsOffer:
		codec.Fixed(c, &coded.transaction)
		serializeOffer(c, &coded.offer)
		coded.offer.needsRows = coded.kind == itemRowsOffer
	case itemReport:
		serializeReport(c, &coded.report)
	case itemRelayedReport:
		codec.Unsigned(c, &coded.reporter)
		serializeReport(c, &coded.report)
	case itemRefusal:
		codec.Fixed(c, &coded.transaction)
		if codec.Unsigned(c, &coded.refusal); !coded.refusal.isValid() {
			c.Fail("outcome %d is no refusal of a partner", coded.refusal)
		}
	case itemQuery:
		serializeQuery(c, &coded.query, siteCount)
	default:
		serializeAnswer(c, &coded.answer, siteCount)
	}
}

func serializeOffer(c *codec.Coder, o *Offer) {
	codec.Unsigned(c, &o.Round)
	codec.Fixed(c, &o.Nonce)
	codec.Unsigned(c, &o.VoidAttempt)
	codec.Unsigned(c, &o.Epoch)
	codec.Signed(c, &o.Time, 0)
	codec.Signed(c, &o.Minimum, o.Time)
	codec.Signed(c, &o.Delay, 0)
	codec.Signed(c, &o.RetryLead, 0)
}

func serializeQuery(c *codec.Coder, q *query, siteCount int) {
	codec.Fixed(c, &q.attempt)
	serializeParticipant(c, &q.producer)
	serializeParticipant(c, &q.consumer)
	codec.Signed(c, &q.timestamp, 0)
	codec.Bounded(c, &q.site, siteCount, "site")
	codec.Unsigned(c, &q.knownLength)
	codec.CoarseDuration(c, &q.waitDuration)
}

func serializeAnswer(c *codec.Coder, a *answer, siteCount int) {
	codec.Bounded(c, &a.kind, int(answerKindCount), "answer kind")
	codec.Fixed(c, &a.attempt)
	codec.Unsigned(c, &a.producer)
	codec.Bounded(c, &a.site, siteCount, "site")
	if codec.Bytes(c, &a.input); a.kind == answerFloor {
		order.SerializePosition(c, &a.floor, 0)
	}
	if a.hasConditions() {
		if count := codec.Length(c, len(a.conditions)); c.IsDecoding() {
			a.conditions = make([]AttemptID, count)
		}
		for index := range a.conditions {
			codec.Fixed(c, &a.conditions[index])
		}
	}
}

// EncodeRefusal returns the message that tells a partner that a subtransaction was refused, and gets no further attempt.
func EncodeRefusal(transactionID uint64, refusal Refusal) []byte {
	encoder := codec.NewEncoder(nil)
	serializeItem(encoder, &item{kind: itemRefusal, transaction: transactionID, refusal: refusal}, 0)
	return encoder.GetBytes()
}
