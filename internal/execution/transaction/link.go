package transaction

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// maxMessageBytes is the size from which a message gets no further item.
const maxMessageBytes = 64 << 10

type address struct {
	partition slotmap.PartitionID
	site      knowledge.Site
}

// link has the next message to one replica.
type link struct {
	address
	message        []byte
	isDisconnected bool // at the last message
	// isUrgent is false while message has only relayed items, which wait until relayAt.
	isUrgent bool
	relayAt  time.Duration
}

// ReceiveMessage takes a message of another replica's Options.Send, and keeps references into it. It passes offers and refusals
// to negotiator. It ignores a malformed item, and those after it.
func (x *Exchange) ReceiveMessage(negotiator *Negotiator, arrivalTime time.Duration, partition slotmap.PartitionID, site knowledge.Site, encoded []byte) error {
	for decoder := codec.NewDecoder(encoded); len(decoder.GetBytes()) > 0; {
		var received item
		if serializeItem(decoder, &received, x.options.SiteCount); len(decoder.GetBytes()) == 0 && decoder.Finish() != nil {
			return decoder.Finish()
		}
		switch isFromPartner := site == x.options.Site && partition != x.options.Partition; {
		case received.kind == itemQuery:
			x.receiveQuery(&received.query)
		case received.kind == itemAnswer:
			received.answer.source = site
			x.receiveAnswer(&received.answer, isFromPartner)
		case received.kind == itemRelayedReport:
			x.receiveReport(received.reporter, site, received.report)
		case !isFromPartner:
		case received.kind == itemReport:
			x.getPartner(partition).evaluated = received.report.evaluated
			x.receiveReport(partition, site, received.report)
		case received.kind == itemOffer || received.kind == itemRowsOffer:
			received.offer.Partition = partition
			negotiator.PartnerClock.recordSample(received.offer.Time, arrivalTime)
			negotiator.ReceiveOffer(received.transaction, received.offer)
		default:
			negotiator.receiveRefusal(received.transaction, received.refusal)
		}
	}
	return nil
}

// sendToPartner ignores this replica's own partition.
func (x *Exchange) sendToPartner(partition slotmap.PartitionID, sent *item) {
	if partition != x.options.Partition {
		x.queueItem(address{partition, x.options.Site}, sent, true)
	}
}

// sendToPeer drops sent if the link is full, so that it delays no vote.
func (x *Exchange) sendToPeer(site knowledge.Site, sent *item) {
	if site != x.options.Site && x.host.HasLinkBudget(site) {
		x.queueItem(address{x.options.Partition, site}, sent, true)
	}
}

// relayToPeer is sendToPeer for an item that may wait for relayInterval.
func (x *Exchange) relayToPeer(site knowledge.Site, sent *item) {
	if site != x.options.Site && x.host.HasLinkBudget(site) {
		x.queueItem(address{x.options.Partition, site}, sent, false)
	}
}

func (x *Exchange) queueItem(to address, sent *item, isUrgent bool) {
	l := x.links[to]
	if l == nil {
		l = &link{address: to}
		x.links[to] = l
	}
	if len(l.message) == 0 {
		x.unsentLinks = append(x.unsentLinks, l)
	}
	encoder := codec.NewEncoder(l.message)
	serializeItem(encoder, sent, x.options.SiteCount)
	l.message = encoder.GetBytes()
	if l.isUrgent = l.isUrgent || isUrgent; len(l.message) >= maxMessageBytes {
		l.isUrgent = true
		x.sendQueuedItems()
		l.message = nil
	}
}

// SendMessages sends the queued items, or drops them unless ExchangeHost.MaySend holds. It ends each step.
func (x *Exchange) SendMessages() {
	if x.usesVerdicts && slices.ContainsFunc(x.unsentLinks, func(l *link) bool { return l.site == x.options.Site }) {
		x.updateOwnReport()
		for _, l := range x.unsentLinks {
			if l.site == x.options.Site {
				encoder := codec.NewEncoder(l.message)
				serializeItem(encoder, &item{kind: itemReport, report: x.ownReport}, x.options.SiteCount)
				l.message = encoder.GetBytes()
				x.getPartner(l.partition).sentReport = report{decided: x.ownReport.decided, fixed: x.ownReport.fixed}
			}
		}
	}
	x.sendQueuedItems()
}

func (x *Exchange) sendQueuedItems() {
	now := x.host.GetMonotonic()
	x.unsentLinks = slices.DeleteFunc(x.unsentLinks, func(l *link) bool {
		if !l.isUrgent && now < l.relayAt {
			return false
		}
		if x.host.MaySend() {
			l.isDisconnected = !x.options.Send(l.partition, l.site, l.message)
		}
		l.message, l.isUrgent, l.relayAt = l.message[:0], false, now+relayInterval
		return true
	})
}

// IsPartnerDisconnected reports whether the last message to the replica of partition at this site could not be sent.
func (x *Exchange) IsPartnerDisconnected(partition slotmap.PartitionID) bool {
	l := x.links[address{partition, x.options.Site}]
	return l != nil && l.isDisconnected
}
