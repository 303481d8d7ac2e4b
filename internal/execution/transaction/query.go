package transaction

import (
	"cmp"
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
	queryCount = x.updateSubscriptions(peers, now)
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
		case !x.isInputOverdue(s, now):
			queryCount += x.probeOmittedVerdicts(s, now)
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

// isInputOverdue is false while the partners supply other inputs, and will probably publish those of s unasked. They reach their
// subtransactions at about the time at which s leads its queues and has published its own input.
func (x *Exchange) isInputOverdue(s *Subtransaction, now time.Duration) bool {
	if now-s.coveredAt > x.host.GetRoundTimeout() {
		return true
	}
	for index, producer := range s.envelope.Participants {
		if index != s.ownIndex && s.inputs[index] == nil && x.getPartner(producer.Partition).isSilent(now) {
			return true
		}
	}
	delay := TickInterval
	if s.usesVerdicts { // probeOmittedVerdicts finds a void sooner.
		delay = x.host.GetRoundTimeout() / 2
	}
	return s.GetOwnInput() != nil && s.Proposal.LeadsAllQueues() && now-s.publishedAt > delay
}

// probeOmittedVerdicts asks each partner once that has passed s without a verdict. Its subtransaction was probably never issued, and
// only a query finds that. If s first had to lead its queues, each such attempt would stop a hot key for two messages.
func (x *Exchange) probeOmittedVerdicts(s *Subtransaction, now time.Duration) (queryCount uint64) {
	for index, producer := range s.envelope.Participants {
		if bit := getParticipantBit(index); s.usesVerdicts && index != s.ownIndex && s.inputs[index] == nil && s.probedMask&bit == 0 &&
			!x.getPartner(producer.Partition).evaluated.IsBefore(s.envelope.getPosition(index)) {
			s.probedMask, queryCount = s.probedMask|bit, queryCount+1
			x.sendToPartner(producer.Partition, x.buildQuery(s, index, now))
		}
	}
	return queryCount
}

// isSilent reports whether no site has lately supplied an answer of p.
func (p *partner) isSilent(now time.Duration) bool {
	return now-max(p.answeredAt, p.suppliedAt) > MaxQueryInterval
}

// queryInputs also asks one of peers, in turn, for the input of a partner that is silent or far behind.
func (x *Exchange) queryInputs(s *Subtransaction, peers []knowledge.Site, now time.Duration) (queryCount uint64) {
	needsLongerInput, peerIndex := s.HasPartnerInputs(), s.peerQueryCount
	for index, producer := range s.envelope.Participants {
		if index == s.ownIndex || s.inputs[index] != nil && !needsLongerInput {
			continue
		}
		sent := x.buildQuery(s, index, now)
		queryCount++
		x.sendToPartner(producer.Partition, sent)
		if len(peers) > 0 && (x.getPartner(producer.Partition).isSilent(now) || sent.query.waitDuration > x.host.GetRoundTimeout()/2) {
			s.peerQueryCount = peerIndex + 1
			x.queryPeer(peers[peerIndex%len(peers)], sent, now)
		}
	}
	return queryCount
}

func (x *Exchange) buildQuery(s *Subtransaction, producerIndex int, now time.Duration) *item {
	return &item{kind: itemQuery, query: query{
		attempt: s.envelope.Attempt, producer: s.envelope.Participants[producerIndex], consumer: s.envelope.Participants[s.ownIndex], timestamp: s.envelope.Timestamp,
		site: x.options.Site, knownLength: uint32(len(s.inputs[producerIndex])), waitDuration: now - cmp.Or(s.coveredAt, now),
	}}
}

func (x *Exchange) receiveAnswer(received *answer, isFromPartner bool) {
	producer := x.getPartner(received.producer)
	if isFromPartner {
		x.sendToPeer(received.site, &item{kind: itemAnswer, answer: *received}) // if that peer's query was forwarded
	}
	now := x.host.GetMonotonic()
	if received.kind == answerMajority {
		producer.majorityAt = now
		return
	}
	if isFromPartner {
		if producer.answeredAt = now; received.hasInput() {
			producer.inputAt = now
		}
	}
	if received.kind != answerFloor {
		x.applyAnswer(received)
	} else if producer.floor.IsBefore(received.floor) {
		producer.floor = received.floor
	}
}

// MayLackMajority reports whether s waits for a partner that has not answered the last few queries with answerMajority.
func (x *Exchange) MayLackMajority(s *Subtransaction) bool {
	since, needsLongerInput := x.host.GetMonotonic()-3*suspendedQueryInterval, s.HasPartnerInputs()
	for index, producer := range s.envelope.Participants {
		isAwaited := index != s.ownIndex && !s.isVoid && !s.IsRunnable() && (s.inputs[index] == nil || needsLongerInput)
		if isAwaited && x.getPartner(producer.Partition).majorityAt <= max(since, s.coveredAt) {
			return true
		}
	}
	return false
}

func (q *query) getPosition(p Participant) order.Position {
	return order.Position{Epoch: p.Epoch, Timestamp: q.timestamp}
}
