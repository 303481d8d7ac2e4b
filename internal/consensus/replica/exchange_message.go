package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// An exchange message is a list of items. It goes to a partner, which is another partition's replica at this site, or to
// a peer. It may be lost, duplicated or reordered, and depends on no unsynced fact.

// maxExchangeMessageBytes is the size from which a message gets no further item.
const maxExchangeMessageBytes = 64 << 10

type itemKind uint8

const (
	itemOffer itemKind = iota
	itemRefusal
	itemQuery
	itemAnswer
	itemKindCount
)

// query asks for the input of the producer's piece. With the attempt zero it asks for the producer's floor.
type query struct {
	attempt            attemptID
	producer, consumer participant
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
	answerKindCount
)

type answer struct {
	kind     answerKind
	attempt  attemptID
	producer slotmap.PartitionID
	site     knowledge.Site // of the consumer's replica
	input    []byte
	floor    order.Position
}

// exchangeItem uses the fields of its kind.
type exchangeItem struct {
	kind        itemKind
	transaction uint64 // of an offer or a refusal
	offer       offer
	refusal     Outcome
	query       query
	answer      answer
}

func (f format) serializeExchangeItem(c *codec.Coder, item *exchangeItem) {
	switch serializeBounded(c, &item.kind, int(itemKindCount), "exchange item kind"); item.kind {
	case itemOffer:
		codec.Fixed(c, &item.transaction)
		serializeOffer(c, &item.offer)
	case itemRefusal:
		codec.Fixed(c, &item.transaction)
		if codec.Unsigned(c, &item.refusal); item.refusal != convertRefusal(item.refusal) {
			c.Fail("outcome %d is no refusal of a partner", item.refusal)
		}
	case itemQuery:
		f.serializeQuery(c, &item.query)
	default:
		f.serializeAnswer(c, &item.answer)
	}
}

func serializeOffer(c *codec.Coder, o *offer) {
	codec.Unsigned(c, &o.round)
	codec.Fixed(c, &o.nonce)
	codec.Unsigned(c, &o.voidAttempt)
	codec.Unsigned(c, &o.epoch)
	codec.Signed(c, &o.time, 0)
	codec.Signed(c, &o.minimum, o.time)
	codec.Signed(c, &o.delay, 0)
	codec.Signed(c, &o.retryLead, 0)
}

func (f format) serializeQuery(c *codec.Coder, q *query) {
	codec.Fixed(c, &q.attempt)
	serializeParticipant(c, &q.producer)
	serializeParticipant(c, &q.consumer)
	codec.Signed(c, &q.timestamp, 0)
	f.serializeSite(c, &q.site)
	codec.Unsigned(c, &q.knownLength)
	serializeCoarseDelay(c, &q.waitDuration)
}

func (f format) serializeAnswer(c *codec.Coder, a *answer) {
	serializeBounded(c, &a.kind, int(answerKindCount), "answer kind")
	codec.Fixed(c, &a.attempt)
	codec.Unsigned(c, &a.producer)
	f.serializeSite(c, &a.site)
	if codec.Bytes(c, &a.input); a.kind == answerFloor {
		serializePosition(c, &a.floor, 0)
	}
}

// convertRefusal returns what the partners of a piece answer after it has got outcome, once their own attempts are void.
func convertRefusal(outcome Outcome) Outcome {
	switch outcome {
	case OutcomeMoved, OutcomeReturned:
		return OutcomeReturned
	case OutcomeOverloaded, OutcomeRestoring:
		return outcome
	default:
		return OutcomeNoQuorum
	}
}

// EncodeRefusal returns the exchange message that tells a partner that a piece was answered with outcome, and gets no further attempt.
func EncodeRefusal(transactionID uint64, outcome Outcome) []byte {
	return appendEncoded(nil, &exchangeItem{kind: itemRefusal, transaction: transactionID, refusal: convertRefusal(outcome)}, format{}.serializeExchangeItem)
}

// ReceiveExchange takes a message of another replica's Options.SendExchange, and keeps references into it. It ignores
// a malformed item, and those after it.
func (r *Replica) ReceiveExchange(now Clock, partition slotmap.PartitionID, site knowledge.Site, encoded []byte) error {
	r.transactions.isUsed = true
	for decoder := codec.NewDecoder(encoded); len(decoder.GetBytes()) > 0; {
		var item exchangeItem
		if r.format.serializeExchangeItem(decoder, &item); len(decoder.GetBytes()) == 0 && decoder.Finish() != nil {
			return decoder.Finish()
		}
		switch isFromPartner := site == r.site && partition != r.transactions.partition; {
		case item.kind == itemQuery:
			r.receiveQuery(&item.query)
		case item.kind == itemAnswer:
			r.receiveAnswer(&item.answer, isFromPartner)
		case !isFromPartner:
		case item.kind == itemOffer:
			if item.offer.partition = partition; r.transactions.partnerClock.time == 0 {
				r.transactions.partnerClock = clockSample{item.offer.time, now.Monotonic}
			}
			r.receiveOffer(item.transaction, item.offer)
		default:
			r.receiveRefusal(item.transaction, item.refusal)
		}
	}
	return nil
}

type exchangeAddress struct {
	partition slotmap.PartitionID
	site      knowledge.Site
}

// exchangeLink has the next message to one replica.
type exchangeLink struct {
	exchangeAddress
	message        []byte
	isDisconnected bool // at the last message
}

// sendToPartner ignores this replica's own partition.
func (r *Replica) sendToPartner(partition slotmap.PartitionID, item *exchangeItem) {
	if partition != r.transactions.partition {
		r.queueExchangeItem(exchangeAddress{partition, r.site}, item)
	}
}

// sendToPeer drops item if the link is full, so that it delays no vote.
func (r *Replica) sendToPeer(site knowledge.Site, item *exchangeItem) {
	if site != r.site && (r.getSendBudget == nil || r.peers[site].linkBudget > 0) {
		r.queueExchangeItem(exchangeAddress{r.transactions.partition, site}, item)
	}
}

func (r *Replica) queueExchangeItem(to exchangeAddress, item *exchangeItem) {
	x := &r.transactions.exchange
	link := x.links[to]
	if link == nil {
		link = &exchangeLink{exchangeAddress: to}
		putEntry(&x.links, to, link)
	}
	if len(link.message) == 0 {
		x.unsentLinks = append(x.unsentLinks, link)
	}
	encoder := codec.NewEncoder(link.message)
	r.format.serializeExchangeItem(encoder, item)
	if link.message = encoder.GetBytes(); len(link.message) >= maxExchangeMessageBytes {
		r.sendExchangeMessages()
		link.message = nil
	}
}

func (r *Replica) sendExchangeMessages() {
	x := &r.transactions.exchange
	for _, link := range x.unsentLinks {
		if !r.isHalted() && r.maySendInputs() { // Rules 16 and L7.
			link.isDisconnected = !x.send(link.partition, link.site, link.message)
		}
		link.message = link.message[:0]
	}
	x.unsentLinks = x.unsentLinks[:0]
}

func (r *Replica) isPartnerDisconnected(partition slotmap.PartitionID) bool {
	link := r.transactions.exchange.links[exchangeAddress{partition, r.site}]
	return link != nil && link.isDisconnected
}
