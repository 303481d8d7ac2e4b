package transaction

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A replica sends each of its inputs to its partners unasked. One that still lacks an input asks its partner, and then its
// peers, which ask theirs. A query that cannot be answered yet is dropped, and its sender repeats it (rules X7 and X9).

const (
	// MaxQueryInterval applies to a subtransaction that leads its queues, until a suspended one is stalled.
	MaxQueryInterval = 50 * time.Millisecond
	// suspendedQueryInterval bounds the others.
	suspendedQueryInterval = 500 * time.Millisecond
	// maxQueriedSubtransactions bounds those that one tick asks about.
	maxQueriedSubtransactions = 2048
)

// QueryMissingInputs runs at each tick. needsSnapshot means that a missing input no longer exists (rule X11).
func (x *Exchange) QueryMissingInputs(isSuspensionStalled bool) (queryCount uint64, needsSnapshot bool) {
	t := &x.table
	if t.ordered = slices.DeleteFunc(t.ordered, func(s orderedSubtransaction) bool { return s.Proposal == nil }); len(t.ordered) == 0 {
		return 0, false
	}
	now, frontier, peers, queriedCount := x.host.GetMonotonic(), x.host.GetFrontier(), x.host.ListPeersByDistance(), 0
	for _, ordered := range t.ordered {
		if frontier.IsBefore(ordered.position) {
			break
		}
		s := ordered.Subtransaction
		if s.coveredAt == 0 {
			s.coveredAt, s.queriedAt = now, now
		}
		if s.isVoid || s.HasPartnerInputs() && s.IsRunnable() {
			continue
		}
		needsSnapshot = needsSnapshot || s.isCollected
		interval := min((now-s.coveredAt)/4, MaxQueryInterval)
		switch {
		case isSuspensionStalled && s.Proposal.IsSuspended():
			interval = suspendedQueryInterval
		case x.areMissingPartnersExecuting(s, now) && !s.isInputLate(now, x.host.GetRoundTimeout()):
			continue
		case !s.Proposal.LeadsAllQueues(): // Its partners usually wait too, and queries for a whole queue would slow the exchange of its head.
			interval = min(3*(s.queriedAt-s.coveredAt), suspendedQueryInterval)
		}
		if now-s.queriedAt > interval && queriedCount < maxQueriedSubtransactions {
			s.queriedAt, queriedCount = now, queriedCount+1
			queryCount += x.queryInputs(s, peers, now)
		}
	}
	return queryCount, needsSnapshot
}

// areMissingPartnersExecuting reports whether each partner whose input s lacks has lately sent another input.
func (x *Exchange) areMissingPartnersExecuting(s *Subtransaction, now time.Duration) bool {
	for index, producer := range s.envelope.Participants {
		if index != s.ownIndex && s.inputs[index] == nil && !x.getPartner(producer.Partition).hasInputSince(now-MaxQueryInterval) {
			return false
		}
	}
	return true
}

// isInputLate reports whether executing partners should have sent their inputs for s. They reach their subtransactions at about the time
// at which s leads its queues and has published its own input. Before that, a query can only find that the attempt is void.
func (s *Subtransaction) isInputLate(now, roundTimeout time.Duration) bool {
	if s.inputs[s.ownIndex] == nil || !s.Proposal.LeadsAllQueues() {
		return now-s.coveredAt > roundTimeout
	}
	return now-s.publishedAt > TickInterval
}

// queryInputs also asks one of peers, in turn, for the input of a partner that is silent or far behind.
func (x *Exchange) queryInputs(s *Subtransaction, peers []knowledge.Site, now time.Duration) (queryCount uint64) {
	needsLongerInput, waitDuration, peerIndex := s.HasPartnerInputs(), now-s.coveredAt, s.peerQueryCount
	for index, producer := range s.envelope.Participants {
		if index == s.ownIndex || s.inputs[index] != nil && !needsLongerInput {
			continue
		}
		sent := item{kind: itemQuery, query: query{
			attempt: s.envelope.Attempt, producer: producer, consumer: s.envelope.Participants[s.ownIndex], timestamp: s.envelope.Timestamp,
			site: x.options.Site, knownLength: uint32(len(s.inputs[index])), waitDuration: waitDuration,
		}}
		queryCount++
		x.sendToPartner(producer.Partition, &sent)
		isSilent := now-x.getPartner(producer.Partition).answeredAt > MaxQueryInterval
		if len(peers) > 0 && (isSilent || waitDuration > x.host.GetRoundTimeout()/2) {
			s.peerQueryCount = peerIndex + 1
			x.sendToPeer(peers[peerIndex%len(peers)], &sent)
		}
	}
	return queryCount
}

func (x *Exchange) receiveAnswer(received *answer, isFromPartner bool) {
	producer := x.getPartner(received.producer)
	if isFromPartner {
		now, ownSite := x.host.GetMonotonic(), x.options.Site
		if producer.answeredAt = now; received.hasInput() {
			producer.inputAt = now
		}
		for site := range knowledge.NewFullSiteSet(x.options.SiteCount).Without(ownSite).All() {
			if site == received.site || received.site == ownSite && now < producer.relayUntil[site] && len(received.input) <= x.options.LongInputBytes {
				x.sendToPeer(site, &item{kind: itemAnswer, answer: *received})
			}
		}
	}
	if received.kind != answerFloor {
		x.applyAnswer(received)
	} else if producer.floor.IsBefore(received.floor) {
		producer.floor = received.floor
	}
}

func (q *query) getPosition(p Participant) order.Position {
	return order.Position{Epoch: p.Epoch, Timestamp: q.timestamp}
}
