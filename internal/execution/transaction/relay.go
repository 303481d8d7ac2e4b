package transaction

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Inputs and reports are facts about a partition, so any site may supply them (rules X9 and V10). A query subscribes its sender to the peer
// that it asks. That peer then relays each new input and report of the producer, including those that its own peers relay.
// A slow partner thus delays a replica by the path from the nearest site at which it is not slow. See journal/design/relayed-verdicts.md.

const (
	// subscriptionDuration is how long a peer relays after a query. A subscriber renews it after half of that.
	subscriptionDuration = time.Second
	// renewalDuration is how long a subscriber renews after the peer was the first to supply an input.
	renewalDuration = 3 * time.Second
	// relayInterval is the least time between two messages that have only relayed items.
	relayInterval = 4 * time.Millisecond
	// maxHedgedPeerCount bounds the subscriptions that a short wait starts, since a partner may be late at every site.
	maxHedgedPeerCount = 2
	// A new subscriber gets the inputs of up to maxHistoryLength finished subtransactions, and at most maxBacklogBytes in all.
	maxHistoryLength = 2048
	maxBacklogBytes  = 4 * maxMessageBytes
)

// subscription has both directions of the relay of one partner between this replica and one peer. It does not affect safety.
type subscription struct {
	// relayUntil is the end of the peer's subscription.
	relayUntil time.Duration
	// This replica's subscription needs no query before renewAt, and gets none after renewUntil unless an input is late.
	renewAt, renewUntil time.Duration
}

// updateSubscriptions runs at each tick. It judges each partner by the first subtransaction that lacks its input.
func (x *Exchange) updateSubscriptions(peers []knowledge.Site, now time.Duration) (queryCount uint64) {
	for _, s := range x.table.ordered[:min(len(x.table.ordered), maxQueriedSubtransactions)] {
		for index, producer := range s.envelope.Participants {
			if index == s.ownIndex || s.inputs[index] != nil || s.isVoid {
				continue
			}
			if p := x.getPartner(producer.Partition); p.examinedAt != now {
				p.examinedAt = now
				queryCount += x.subscribeToPeers(s.Subtransaction, index, peers, now)
			}
		}
	}
	return queryCount
}

// subscribeToPeers asks each of peers that has lately been the fastest source, or that could have supplied the input producerIndex of s by now.
func (x *Exchange) subscribeToPeers(s *Subtransaction, producerIndex int, peers []knowledge.Site, now time.Duration) (queryCount uint64) {
	p := x.getPartner(s.envelope.Participants[producerIndex].Partition)
	for rank, site := range peers {
		isLate := rank < maxHedgedPeerCount && s.GetOwnInput() != nil && now-s.publishedAt > max(x.host.GetRoundTrip(site)/2, TickInterval)
		if state := &p.subscriptions[site]; now >= state.renewAt && (isLate || now < state.renewUntil) {
			x.queryPeer(site, x.buildQuery(s, producerIndex, now), now)
			queryCount++
		}
	}
	return queryCount
}

func (x *Exchange) queryPeer(site knowledge.Site, sent *item, now time.Duration) {
	x.getPartner(sent.query.producer.Partition).subscriptions[site].renewAt = now + subscriptionDuration/2
	x.sendToPeer(site, sent)
}

// acceptSubscription follows a peer's query for an input. A new subscriber first gets the inputs that have arrived for later positions.
func (x *Exchange) acceptSubscription(asked *query) {
	now, producer := x.host.GetMonotonic(), asked.producer.Partition
	p := x.getPartner(producer)
	isNew := now >= p.subscriptions[asked.site].relayUntil
	p.subscriptions[asked.site].relayUntil, p.relayUntil = now+subscriptionDuration, now+subscriptionDuration
	if !isNew {
		return
	}
	start, byteCount := asked.getPosition(asked.consumer), 0
	relayKnownInput := func(s *Subtransaction) {
		if index := s.envelope.findParticipant(producer); index >= 0 && byteCount < maxBacklogBytes {
			byteCount += x.relayInput(asked.site, s, index)
		}
	}
	for _, entry := range x.table.history {
		if start.IsBefore(entry.position) {
			if s := x.table.finished.findValue(entry.attempt); s != nil {
				relayKnownInput(s)
			}
		}
	}
	for _, s := range x.table.listUnfinished() {
		if s.Proposal != nil && start.IsBefore(s.position) {
			relayKnownInput(s.Subtransaction)
		}
	}
	x.relayReport(asked.site, producer)
}

// relayInput sends the input producerIndex of s, or that s is void, unless that input is missing or long. It returns the length of the input.
func (x *Exchange) relayInput(site knowledge.Site, s *Subtransaction, producerIndex int) (byteCount int) {
	relayed := answer{kind: answerVoid, attempt: s.envelope.Attempt, producer: s.envelope.Participants[producerIndex].Partition, site: site}
	if !s.isVoid {
		if relayed.kind, relayed.input = answerInput, s.inputs[producerIndex]; relayed.input == nil || len(relayed.input) > x.options.LongInputBytes {
			return 0
		}
	}
	x.relayToPeer(site, &item{kind: itemAnswer, answer: relayed})
	return len(relayed.input)
}

// relayReport does nothing until a report of partition has arrived, which needs cluster version 3.
func (x *Exchange) relayReport(site knowledge.Site, partition slotmap.PartitionID) {
	if known := x.getPartner(partition).report; known.decided != (order.Position{}) {
		x.relayToPeer(site, &item{kind: itemRelayedReport, reporter: partition, report: known})
	}
}

// relayNewAnswer follows an answer that has changed s. Since a duplicate changes nothing, no answer circulates.
func (x *Exchange) relayNewAnswer(s *Subtransaction, received *answer) {
	now, p := x.host.GetMonotonic(), x.getPartner(received.producer)
	if p.suppliedAt = now; received.source != x.options.Site {
		p.subscriptions[received.source].renewUntil = now + renewalDuration
		x.relayedInputCount++
	}
	for site := range x.selectSubscribers(p, now).Without(received.source).All() {
		x.relayInput(site, s, s.envelope.findParticipant(received.producer))
	}
}

// receiveReport keeps the report of partition that reaches furthest, whichever site it is from.
func (x *Exchange) receiveReport(partition slotmap.PartitionID, source knowledge.Site, received report) {
	p := x.getPartner(partition)
	if received.decided.IsBefore(p.report.decided) {
		return
	}
	isNew := received.decided != p.report.decided
	if p.report, x.hasNewReport = received, true; isNew {
		for site := range x.selectSubscribers(p, x.host.GetMonotonic()).Without(source).All() {
			x.relayReport(site, partition)
		}
	}
}

func (x *Exchange) selectSubscribers(p *partner, now time.Duration) (sites knowledge.SiteSet) {
	for site := 0; site < x.options.SiteCount && now < p.relayUntil; site++ {
		if now < p.subscriptions[site].relayUntil {
			sites = sites.With(knowledge.Site(site))
		}
	}
	return sites
}

// GetRelayedInputCount returns the number of inputs that a peer has supplied before this site's partner.
func (x *Exchange) GetRelayedInputCount() uint64 { return x.relayedInputCount }
