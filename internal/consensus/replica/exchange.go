package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A replica sends each of its inputs to its partners unasked. One that still lacks an input asks its partner, and then its
// peers, which ask theirs. A query that cannot be answered yet is dropped, and its sender repeats it (rules X7 and X9).

const (
	// maxQueryInterval applies to a piece that leads its queues, until a suspended piece is stalled. suspendedQueryInterval bounds the others.
	maxQueryInterval, suspendedQueryInterval = 50 * time.Millisecond, 500 * time.Millisecond
	// maxQueriedPieces bounds the pieces that one tick asks about.
	maxQueriedPieces = 2048
	// maxRowQueries bounds the queries that wait for the state machine. Further ones are dropped.
	maxRowQueries = 4096
	// relayDuration is how long after its query a peer gets every answer of that partner.
	relayDuration = time.Second
)

// exchangeState has the links for exchange messages. None of it affects safety.
type exchangeState struct {
	send        func(slotmap.PartitionID, knowledge.Site, []byte) bool
	isRetired   func(slotmap.PartitionID) bool // may be nil
	links       map[exchangeAddress]*exchangeLink
	unsentLinks []*exchangeLink
	partners    map[slotmap.PartitionID]*partner
	// rowQueries wait for the end of the running batch.
	rowQueries []query
}

// partner is what this replica knows of another partition.
type partner struct {
	answeredAt time.Duration // by its replica at this site
	// inputAt is the arrival of that replica's last input, or zero.
	inputAt    time.Duration
	relayUntil [knowledge.MaxSites]time.Duration
	floor      order.Position
}

func (x *exchangeState) getPartner(partition slotmap.PartitionID) *partner {
	if x.partners[partition] == nil {
		putEntry(&x.partners, partition, &partner{})
	}
	return x.partners[partition]
}

func (p *partner) hasInputSince(since time.Duration) bool {
	return p.inputAt != 0 && p.inputAt >= since
}

// arePartnersExecuting reports whether each other one of partitions has sent an input at or after since. A wait for them is then due
// to a queue, not to a failure.
func (r *Replica) arePartnersExecuting(partitions []slotmap.PartitionID, since time.Duration) bool {
	return !slices.ContainsFunc(partitions, func(partition slotmap.PartitionID) bool {
		return partition != r.transactions.partition && !r.transactions.exchange.getPartner(partition).hasInputSince(since)
	})
}

// isQueuedBehindPieces reports whether q has waited for its partners, its predecessors or the queues of its keys while pieces executed.
func (r *Replica) isQueuedBehindPieces(q *request) bool {
	if q.Transaction != nil {
		return r.arePartnersExecuting(q.Transaction.Partitions, q.arrivalTime)
	}
	for _, p := range r.transactions.exchange.partners {
		if p.hasInputSince(q.arrivalTime) {
			return len(q.predecessors) > 0 || !q.isCollection && r.hasKeyBacklog(r.listAwaitedKeys(q), 0) && !r.isRefusedForPartner(&q.Request)
		}
	}
	return false
}

// publishAnswer sends the input of c, or that it is void, to its partners.
func (r *Replica) publishAnswer(c *piece, published answer) {
	published.attempt, published.producer, published.site = c.attempt, r.transactions.partition, r.site
	item := exchangeItem{kind: itemAnswer, answer: published}
	for _, consumer := range c.participants {
		r.sendToPartner(consumer.partition, &item)
	}
}

// queryMissingInputs runs at each tick.
func (r *Replica) queryMissingInputs() {
	t, now := &r.transactions.pieces, r.now.Monotonic
	t.arrivals = slices.DeleteFunc(t.arrivals, func(c *piece) bool { return c.proposal == nil })
	if r.positions.needsSnapshot = false; len(t.arrivals) == 0 {
		return
	}
	peers, queriedCount := r.listPeersByDistance(), 0
	for _, c := range t.arrivals {
		if r.positions.frontier.IsBefore(c.getPosition(c.ownIndex)) {
			continue
		}
		if c.coveredAt == 0 {
			c.coveredAt, c.queriedAt = now, now
		}
		if c.isVoid || c.hasPartnerInputs() && c.isRunnable() {
			continue
		}
		r.positions.needsSnapshot = r.positions.needsSnapshot || c.isCollected
		interval := min((now-c.coveredAt)/4, maxQueryInterval)
		switch {
		case c.proposal.isSuspended && r.isSuspensionStalled():
			interval = suspendedQueryInterval
		case r.areMissingPartnersExecuting(c) && !r.isInputLate(c):
			continue
		case !c.proposal.schedule.LeadsAllQueues(): // Its partners usually wait too, and queries for a whole queue would slow the exchange of its head.
			interval = min(3*(c.queriedAt-c.coveredAt), suspendedQueryInterval)
		}
		if now-c.queriedAt > interval && queriedCount < maxQueriedPieces {
			c.queriedAt, queriedCount = now, queriedCount+1
			r.queryInputs(c, peers)
		}
	}
}

// areMissingPartnersExecuting reports whether each partner whose input c lacks has lately sent another input.
func (r *Replica) areMissingPartnersExecuting(c *piece) bool {
	for index, producer := range c.participants {
		if index != c.ownIndex && c.inputs[index] == nil && !r.transactions.exchange.getPartner(producer.partition).hasInputSince(r.now.Monotonic-maxQueryInterval) {
			return false
		}
	}
	return true
}

// isInputLate reports whether executing partners should have sent their inputs for c. They reach their pieces at about the time
// at which this replica publishes its own input. Before that, a query can only find that the attempt is void.
func (r *Replica) isInputLate(c *piece) bool {
	if c.inputs[c.ownIndex] == nil {
		return r.now.Monotonic-c.coveredAt > r.roundTimeout
	}
	return r.now.Monotonic-c.publishedAt > transactionTickInterval
}

func (r *Replica) listPeersByDistance() []knowledge.Site {
	return slices.SortedStableFunc(r.links.getConnectedPeers().All(), func(a, b knowledge.Site) int {
		return cmp.Compare(r.peers[a].delay.GetRoundTrip(), r.peers[b].delay.GetRoundTrip())
	})
}

// queryInputs also asks one of peers, in turn, for the input of a partner that is silent or far behind.
func (r *Replica) queryInputs(c *piece, peers []knowledge.Site) {
	needsLongerInput, waitDuration, peerIndex := c.hasPartnerInputs(), r.now.Monotonic-c.coveredAt, c.peerQueryCount
	for index, producer := range c.participants {
		if index == c.ownIndex || c.inputs[index] != nil && !needsLongerInput {
			continue
		}
		item := exchangeItem{kind: itemQuery, query: query{
			attempt: c.attempt, producer: producer, consumer: c.participants[c.ownIndex], timestamp: c.timestamp,
			site: r.site, knownLength: uint32(len(c.inputs[index])), waitDuration: waitDuration,
		}}
		r.counters.InputQueries++
		r.sendToPartner(producer.partition, &item)
		isSilent := r.now.Monotonic-r.transactions.exchange.getPartner(producer.partition).answeredAt > maxQueryInterval
		if len(peers) > 0 && (isSilent || waitDuration > r.roundTimeout/2) {
			c.peerQueryCount = peerIndex + 1
			r.sendToPeer(peers[peerIndex%len(peers)], &item)
		}
	}
}

func (r *Replica) receiveAnswer(received *answer, isFromPartner bool) {
	producer := r.transactions.exchange.getPartner(received.producer)
	if isFromPartner {
		if producer.answeredAt = r.now.Monotonic; received.kind == answerInput {
			producer.inputAt = r.now.Monotonic
		}
		for site := range r.getOtherSites().All() {
			if site == received.site || received.site == r.site && r.now.Monotonic < producer.relayUntil[site] && len(received.input) <= maxUnsplitBytes {
				r.sendToPeer(site, &exchangeItem{kind: itemAnswer, answer: *received})
			}
		}
	}
	if received.kind != answerFloor {
		r.applyAnswer(received)
	} else if producer.floor.IsBefore(received.floor) {
		producer.floor = received.floor
	}
}

// sendAnswer withholds an input that the consumer has, or that is long and probably on its way.
func (r *Replica) sendAnswer(asked *query, sent answer) {
	if sent.kind == answerInput && (len(sent.input) <= int(asked.knownLength) || len(sent.input) > maxUnsplitBytes && asked.waitDuration < minRoundTimeout) {
		return
	}
	sent.attempt, sent.producer, sent.site = asked.attempt, asked.producer.partition, asked.site
	if item := (exchangeItem{kind: itemAnswer, answer: sent}); asked.consumer.partition == r.transactions.partition {
		r.sendToPeer(asked.site, &item)
	} else {
		r.sendToPartner(asked.consumer.partition, &item)
	}
}

func (r *Replica) receiveQuery(asked *query) {
	t := &r.transactions
	known := cmp.Or(t.pieces.pending[asked.attempt], t.pieces.finished.findValue(asked.attempt))
	isAnswered := known != nil && r.answerFromPiece(asked, known)
	switch position := (order.Position{Epoch: asked.producer.epoch, Timestamp: asked.timestamp}); {
	case asked.producer.partition != t.partition:
		t.exchange.getPartner(asked.producer.partition).relayUntil[asked.site] = r.now.Monotonic + relayDuration
		if !isAnswered {
			r.passQueryOn(asked, known != nil)
		}
	case asked.attempt == 0:
		r.sendAnswer(asked, answer{kind: answerFloor, floor: r.getFloor()})
	case known != nil:
	case r.positions.frontier.IsBefore(position): // The piece may still arrive.
		r.hastenFrontier(position)
	case len(t.exchange.rowQueries) < maxRowQueries:
		t.exchange.rowQueries = append(t.exchange.rowQueries, *asked)
	}
}

func (r *Replica) answerFromPiece(asked *query, c *piece) (isAnswered bool) {
	switch index := c.findParticipant(asked.producer.partition); {
	case c.isVoid:
		r.sendAnswer(asked, answer{kind: answerVoid})
	case index >= 0 && len(c.inputs[index]) > int(asked.knownLength):
		r.sendAnswer(asked, answer{kind: answerInput, input: c.inputs[index]})
	default:
		return false
	}
	return true
}

// passQueryOn asks this site's producer for a peer. If the producers are retired or have not answered for long, a snapshot of this replica replaces the input.
func (r *Replica) passQueryOn(asked *query, hasPiece bool) {
	r.sendToPartner(asked.producer.partition, &exchangeItem{kind: itemQuery, query: *asked})
	isRetired := r.transactions.exchange.isRetired
	isUnavailable := asked.waitDuration > snapshotDelay || isRetired != nil && isRetired(asked.producer.partition)
	if !hasPiece && isUnavailable && !r.positions.durable.IsBefore(order.Position{Epoch: asked.consumer.epoch, Timestamp: asked.timestamp}) {
		r.sendAnswer(asked, answer{kind: answerCollected})
	}
}

// hastenFrontier ends quiescence, and ends the latest epoch if a clock error has put position far ahead (rule X12).
func (r *Replica) hastenFrontier(position order.Position) {
	r.quiescence.restartDelay(r.now)
	if position.Epoch == r.epochs.getLatestNumber() && r.now.Timestamp != 0 && position.Timestamp.Sub(r.now.Timestamp) > r.limits.RequestTimeout {
		r.reconfiguration.hasTimedOutRequest = true
	}
}

// answerRowQueries answers for the positions that the frontier covers, and that have no pending piece of the attempt.
func (r *Replica) answerRowQueries() {
	t := &r.transactions
	if len(t.exchange.rowQueries) == 0 {
		return
	}
	t.rows.writeChanges(r.executor.machine)
	for index := range t.exchange.rowQueries {
		asked := &t.exchange.rowQueries[index]
		stored := loadInputRow(r.executor.machine, order.Position{Epoch: asked.producer.epoch, Timestamp: asked.timestamp})
		switch {
		case stored.attempt == asked.attempt:
			r.sendAnswer(asked, answer{kind: answerInput, input: stored.input})
		case !t.rows.bounds[asked.consumer.partition].IsBefore(order.Position{Epoch: asked.consumer.epoch, Timestamp: asked.timestamp}):
			r.counters.CollectedAnswers++
			r.sendAnswer(asked, answer{kind: answerCollected})
		default:
			r.sendAnswer(asked, answer{kind: answerVoid})
		}
	}
	t.exchange.rowQueries = t.exchange.rowQueries[:0]
}
