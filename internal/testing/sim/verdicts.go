package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/verdict"
)

// This file models separable transactions. A participant's verdict is Passes unless it lacks a key, and its result is the lengths of its keys.
// The first of the assembler's keys stands for the token. Each piece enters its partition's history at its own first execution.

// A payload without padding has verdictFlag in its byte verdictFlagIndex if its piece uses verdicts.
const verdictFlagIndex, verdictFlag = 3, 0x80

// UsesVerdicts implements replica.PieceMachine.
func (*machine) UsesVerdicts(payload []byte) bool {
	return len(payload) == verdictFlagIndex+1 && payload[verdictFlagIndex]&verdictFlag != 0
}

// RequireRows implements replica.PieceMachine.
func (m *machine) RequireRows(payload []byte) {
	m.node.cluster.counts["RowFallbacks"]++
	payload[verdictFlagIndex] &^= verdictFlag
}

// TrimPiece implements replica.PieceMachine.
func (*machine) TrimPiece(payload []byte) []byte { return payload }

// FindTokenKey implements replica.PieceMachine.
func (m *machine) FindTokenKey(payload []byte) (key Key, hasToken bool) {
	operation := m.history.getOperation(payload)
	return operation.Keys[0], operation.transaction.hasToken()
}

func (t *transaction) hasToken() bool { return t.ID%4 != 0 }

func (o *Operation) getParticipantIndex() int {
	return slices.Index(o.transaction.Partitions, o.node.cluster.partition)
}

func (o *Operation) buildVerdict(lacksKeys bool) verdict.Verdict {
	t, index := o.transaction, o.getParticipantIndex()
	built := verdict.Verdict{IsAssembler: index == int(t.ID>>8%uint64(len(t.Partitions))), Deadline: 1}
	if t.needsRows && index == 0 {
		built.Outcome = verdict.NeedsRows
	} else if lacksKeys {
		built.Outcome = verdict.LacksKeys
	}
	return built
}

// summarizeInputs checks that each input is one that its participant has derived.
func (m *machine) summarizeInputs(operation *Operation, position order.Position, inputs [][]byte) verdict.Summary {
	c := m.node.cluster
	for index, input := range inputs {
		if _, result, _ := verdict.SplitInput(input); len(result) > 0 && string(result) != operation.transaction.attempts[position.Timestamp][index].line {
			c.failf("site %d has the input %q for %v, which no replica has derived", m.node.site, input, operation)
		}
	}
	summary, err := verdict.Summarize(inputs, operation.getParticipantIndex())
	c.failOnError(err)
	return summary
}

func (m *machine) executeSubtransaction(position order.Position, keys []Key, payload []byte, inputs [][]byte, needsReply bool) (result order.PieceResult) {
	c, operation := m.node.cluster, m.history.getOperation(payload)
	t, ownIndex := operation.transaction, operation.getParticipantIndex()
	published := m.publishPiece(operation, position, keys, ownIndex)[ownIndex]
	own := operation.buildVerdict(published.missing != nil)
	if result.Input = append(own.AppendTo(nil), published.line...); !bytes.HasPrefix(result.Input, inputs[ownIndex]) {
		c.failf("site %d has the input %q for %v, but has published %q", m.node.site, result.Input, operation, inputs[ownIndex])
	}
	for _, forecast := range operation.forecasts {
		if length := m.lengths[forecast.key]; forecast.position == position && (length < forecast.minLength || forecast.maxLength < length) {
			c.failf("%v follows %d writes on key %d, but a forecast had %d to %d", operation, length, forecast.key, forecast.minLength, forecast.maxLength)
		}
	}
	summary := m.summarizeInputs(operation, position, inputs)
	if summary.AddVerdict(&own); summary.MissingCount > 0 {
		return result
	}
	if result.IsFinished = true; summary.GetOutcome().IsVoid() {
		result.NeedsRows, result.Undeclared = summary.GetOutcome() == verdict.NeedsRows, published.missing
		return result
	}
	t.recordEffect(c, position.Timestamp)
	result.Reply, _ = m.Execute(position, keys, payload, needsReply)
	if result.HasEffect, result.NeedsResults = true, own.IsAssembler && summary.MissingResultCount > 0; result.NeedsResults {
		result.Reply, m.appliedInputs[position] = nil, result.Input
	}
	return result
}

func (t *transaction) recordEffect(c *Cluster, timestamp order.Timestamp) {
	if t.effectiveTimestamp != 0 && t.effectiveTimestamp != timestamp {
		c.failf("%v takes effect at the timestamps %d and %d", t.pieces[0], t.effectiveTimestamp, timestamp)
	}
	t.effectiveTimestamp = timestamp
}

// AssembleReply implements replica.PieceMachine.
func (m *machine) AssembleReply(position order.Position, payload []byte, inputs [][]byte, needsReply bool) (reply []byte) {
	m.checkAccess()
	c, operation := m.node.cluster, m.history.getOperation(payload)
	if _, ownResult, _ := verdict.SplitInput(inputs[operation.getParticipantIndex()]); len(ownResult) == 0 || m.summarizeInputs(operation, position, inputs).MissingResultCount > 0 {
		c.failf("site %d assembles the reply of %v without all results", m.node.site, operation)
	}
	for index, key := range operation.Keys {
		if expected := operation.indexes[key] + 1; m.lengths[key] < expected || index == 0 && operation.transaction.hasToken() && m.lengths[key] > expected {
			c.failf("site %d assembles the reply of %v after %d writes on key %d; expected %d", m.node.site, operation, m.lengths[key], key, expected)
		}
		if needsReply {
			reply = binary.AppendUvarint(reply, uint64(operation.indexes[key]+1))
		}
	}
	if m.isLate(position) {
		c.counts["LateAssemblies"]++
	}
	return reply
}

// lengthForecast bounds the number of writes on key that precede the attempt at position.
type lengthForecast struct {
	position             order.Position
	key                  Key
	minLength, maxLength int
}

// ForecastVerdicts implements replica.PieceMachine. It records the bounds that pending gives, which executeSubtransaction checks.
func (m *machine) ForecastVerdicts(pending []verdict.Pending, isContinued bool) {
	if m.checkAccess(); isContinued {
		m.node.cluster.counts["ContinuedForecasts"]++
	} else {
		m.minLengths, m.maxLengths = map[Key]int{}, map[Key]int{}
	}
	isEffective := make([]bool, len(pending))
	for index := range pending {
		p := &pending[index]
		for _, key := range p.Keys {
			if _, isKnown := m.minLengths[key]; key < Key(len(m.lengths)) && (!isKnown || slices.Contains(p.LedKeys, key)) {
				m.minLengths[key], m.maxLengths[key] = m.lengths[key], m.lengths[key]
			}
		}
		operation := m.history.getOperation(p.Payload)
		p.HasAllKeys = p.Payload != nil && len(operation.UndeclaredKeys) == 0
		isEffective[index] = p.HasAllKeys && !p.MayBeVoid && !slices.ContainsFunc(p.Predecessors, func(other int) bool { return !isEffective[other] })
		if p.Inputs != nil {
			isEffective[index] = p.HasAllKeys && m.UsesVerdicts(p.Payload) && m.forecastSubtransaction(p, operation) && isEffective[index]
		}
		for _, key := range p.Keys {
			if !p.HasNoEffect && !operation.IsRead {
				m.maxLengths[key]++
			}
			if isEffective[index] && !operation.IsRead && slices.Contains(operation.Keys, key) {
				m.minLengths[key]++
			}
		}
	}
}

// forecastSubtransaction reports whether all verdicts are known, and pass.
func (m *machine) forecastSubtransaction(p *verdict.Pending, operation *Operation) bool {
	own := operation.buildVerdict(false)
	if own.Outcome != verdict.Passes {
		return false
	}
	p.Verdict = own.AppendTo(nil)
	for _, key := range operation.Keys {
		forecast := lengthForecast{p.Position, key, m.minLengths[key], m.maxLengths[key]}
		if !slices.Contains(operation.forecasts, forecast) {
			operation.forecasts = append(operation.forecasts, forecast)
		}
	}
	summary := m.summarizeInputs(operation, p.Position, p.Inputs)
	return summary.MissingCount == 0 && summary.GetOutcome() == verdict.Passes
}

// checkTransactions follows the convergence of all partitions. It checks that each transaction is atomic, and that no write or read was submitted
// after the revelation of a write that follows it through a chain of conflicts.
func (p *Partitions) checkTransactions() error {
	var writes []*Operation
	for _, c := range p.Clusters {
		for _, operation := range c.history.operations {
			if t := operation.transaction; t != nil && !operation.IsRead && t.effectiveTimestamp != 0 && operation.position.Timestamp != t.effectiveTimestamp {
				return fmt.Errorf("%v of partition %d has not taken effect with its partners", operation, c.partition)
			}
			if operation.HasTakenEffect() {
				writes = append(writes, operation)
			}
		}
	}
	fixedEvents := findFixedEvents(writes)
	for _, c := range p.Clusters {
		for _, operation := range c.history.operations {
			if operation.HasTakenEffect() && fixedEvents[operation] < operation.submitEvent {
				return fmt.Errorf("%v of partition %d precedes a write that was revealed before its submission", operation, c.partition)
			}
			for index := 0; operation.IsRead && operation.IsAcknowledged() && index < len(operation.observedKeys); index++ {
				if missed := c.history.lists[operation.observedKeys[index]][operation.Lengths[index]:]; len(missed) > 0 && fixedEvents[missed[0]] < operation.submitEvent {
					return fmt.Errorf("%v of partition %d lacks %v, which precedes a write that was revealed before its submission", operation, c.partition, missed[0])
				}
			}
		}
	}
	return nil
}

// findFixedEvents returns, for each of writes, the first event at which it or a write that follows it was revealed.
func findFixedEvents(writes []*Operation) map[*Operation]uint64 {
	fixedEvents := map[*Operation]uint64{}
	var lowerEvent func(write *Operation, event uint64)
	lowerEvent = func(write *Operation, event uint64) {
		if known, isKnown := fixedEvents[write]; isKnown && known <= event {
			return
		}
		fixedEvents[write] = event
		for key, index := range write.indexes {
			if index > 0 {
				lowerEvent(write.node.cluster.history.lists[key][index-1], event)
			}
		}
		if write.transaction != nil {
			for _, piece := range write.transaction.pieces {
				lowerEvent(piece, event)
			}
		}
	}
	for _, write := range writes {
		if write.revealEvent == 0 {
			lowerEvent(write, math.MaxUint64)
		} else {
			lowerEvent(write, write.revealEvent)
		}
	}
	return fixedEvents
}

// countEvent returns the number of a submission or revelation among those of all partitions, or zero with only one.
func (c *Cluster) countEvent() uint64 {
	if c.partitions == nil {
		return 0
	}
	c.partitions.eventCount++
	return c.partitions.eventCount
}
