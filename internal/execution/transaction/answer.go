package transaction

import "cmp"

// This file publishes inputs, and answers the queries of partners and peers (rules X7 and X9).

// maxRowQueries bounds the queries that wait for the state machine. Further ones are dropped.
const maxRowQueries = 4096

// publishAnswer sends the input of s, or that it is void, to its partners.
func (x *Exchange) publishAnswer(s *Subtransaction, published answer) {
	for _, consumer := range s.envelope.Participants {
		x.sendOwnAnswer(s, consumer, published)
	}
}

func (x *Exchange) sendOwnAnswer(s *Subtransaction, consumer Participant, published answer) {
	if consumer.Partition != x.options.Partition {
		published.attempt, published.producer, published.site = s.envelope.Attempt, x.options.Partition, x.options.Site
		x.sendToPartner(consumer.Partition, &item{kind: itemAnswer, answer: published})
	}
}

// sendAnswer withholds an input that the consumer has, or that is long and probably on its way.
func (x *Exchange) sendAnswer(asked *query, reply answer) {
	isInTransit := len(reply.input) > x.options.LongInputBytes && asked.waitDuration < x.options.LongInputDelay
	if reply.hasInput() && (len(reply.input) <= int(asked.knownLength) || isInTransit) {
		return
	}
	reply.attempt, reply.producer, reply.site = asked.attempt, asked.producer.Partition, asked.site
	if sent := (item{kind: itemAnswer, answer: reply}); asked.consumer.Partition == x.options.Partition {
		x.sendToPeer(asked.site, &sent)
	} else {
		x.sendToPartner(asked.consumer.Partition, &sent)
	}
}

func (x *Exchange) receiveQuery(asked *query) {
	known := cmp.Or(x.table.pending[asked.attempt], x.table.finished.findValue(asked.attempt))
	isAnswered := known != nil && x.answerFromSubtransaction(asked, known)
	if asked.producer.Partition == x.options.Partition && x.usesVerdicts && asked.waitDuration > SuspensionDelay/2 && x.host.MayProgress() {
		x.sendAnswer(asked, answer{kind: answerMajority})
	}
	switch position := asked.getPosition(asked.producer); {
	case asked.producer.Partition != x.options.Partition:
		if asked.attempt != 0 {
			x.acceptSubscription(asked)
		}
		if !isAnswered {
			x.forwardQuery(asked, known != nil)
		}
	case asked.attempt == 0:
		x.sendAnswer(asked, answer{kind: answerFloor, floor: x.host.GetFloor()})
	case known != nil:
	case x.host.GetFrontier().IsBefore(position): // The subtransaction may still arrive.
		x.host.HastenFrontier(position)
	case len(x.rowQueries) < maxRowQueries:
		x.rowQueries = append(x.rowQueries, *asked)
	}
}

func (x *Exchange) answerFromSubtransaction(asked *query, s *Subtransaction) (isAnswered bool) {
	switch index := s.envelope.findParticipant(asked.producer.Partition); {
	case s.isVoid:
		x.sendAnswer(asked, answer{kind: answerVoid})
	case index >= 0 && len(s.inputs[index]) > int(asked.knownLength):
		x.sendAnswer(asked, x.buildInputAnswer(s, index))
	default:
		return false
	}
	return true
}

// forwardQuery asks this site's producer for a peer. If the producers are retired or have not answered for long, a snapshot of this replica replaces the input.
func (x *Exchange) forwardQuery(asked *query, hasSubtransaction bool) {
	x.sendToPartner(asked.producer.Partition, &item{kind: itemQuery, query: *asked})
	isUnavailable := asked.waitDuration > x.options.SnapshotDelay || x.options.IsRetired != nil && x.options.IsRetired(asked.producer.Partition)
	if !hasSubtransaction && isUnavailable && !x.host.GetDurablePosition().IsBefore(asked.getPosition(asked.consumer)) {
		x.sendAnswer(asked, answer{kind: answerCollected})
	}
}

// HasRowQueries reports whether a query waits for AnswerRowQueries.
func (x *Exchange) HasRowQueries() bool { return len(x.rowQueries) > 0 }

// AnswerRowQueries answers for the positions that the frontier covers, and that have no pending subtransaction of the attempt.
// It returns the number of queries whose input was garbage-collected. No batch may be running.
func (x *Exchange) AnswerRowQueries(store RowStore) (collectedCount uint64) {
	if len(x.rowQueries) == 0 {
		return 0
	}
	x.Rows.WriteChanges(store)
	for index := range x.rowQueries {
		asked := &x.rowQueries[index]
		stored := loadInputRow(store, asked.getPosition(asked.producer))
		switch {
		case stored.Attempt == asked.attempt:
			x.sendAnswer(asked, answer{kind: answerInput, input: stored.input})
		case !x.Rows.bounds[asked.consumer.Partition].IsBefore(asked.getPosition(asked.consumer)):
			collectedCount++
			x.sendAnswer(asked, answer{kind: answerCollected})
		default:
			x.sendAnswer(asked, answer{kind: answerVoid})
		}
	}
	x.rowQueries = x.rowQueries[:0]
	return collectedCount
}
