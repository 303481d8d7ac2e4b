package transaction

import (
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// An early verdict lets a partner execute a transaction before its ancestors: the proposals that precede it through a chain of conflicts,
// in any partition. A request that starts afterwards must not become one of them. So a partner uses the verdict only once each partition that can
// have an ancestor has decided its order that far (rule V9). Replicas learn that from the reports that end their exchange messages.
// Until then the verdict is provisional. Its producer or its consumer may find that first.

// maxReportedCount bounds the subtransactions that one report, or one search for candidates, examines.
const maxReportedCount = 2048

// report stays true for ever: every proposal of its partition through decided is committed or aborted, and each of its
// subtransactions there has had an input from each partner, unless that partner is in dependencies.
type report struct {
	decided      order.Position
	dependencies []dependency
	// The ancestors of those subtransactions are decided too, through the timestamp fixed.
	fixed order.Timestamp
	// evaluated does not affect safety. Through it, the sender has published each verdict that a forecast determines.
	evaluated order.Position
}

// dependency describes the subtransactions of a report that lack the input of one partner.
type dependency struct {
	// Participant has the partner, and the highest epoch of its subtransactions.
	Participant
	lowestTimestamp order.Timestamp
}

func serializeReport(c *codec.Coder, coded *report) {
	order.SerializePosition(c, &coded.decided, 0)
	codec.Signed(c, &coded.fixed, coded.decided.Timestamp)
	order.SerializePosition(c, &coded.evaluated, coded.decided.Timestamp)
	if count := codec.Length(c, len(coded.dependencies)); c.IsDecoding() {
		coded.dependencies = make([]dependency, count)
	}
	for index := range coded.dependencies {
		serializeParticipant(c, &coded.dependencies[index].Participant)
		codec.Signed(c, &coded.dependencies[index].lowestTimestamp, coded.decided.Timestamp)
	}
}

// updateOwnReport recomputes x.ownReport.
func (x *Exchange) updateOwnReport() {
	own := &x.ownReport
	own.decided, own.dependencies = x.host.GetDecidedPosition(), own.dependencies[:0]
	own.evaluated = own.decided
	for index, s := range x.table.listUnfinished() {
		if own.decided.IsBefore(s.position) {
			break
		}
		previous := order.Position{Epoch: s.position.Epoch, Timestamp: s.position.Timestamp - 1}
		isUnevaluated := s.Proposal != nil && s.usesVerdicts && !s.isVoid && !s.isForecast && s.GetOwnInput() == nil
		if (isUnevaluated || index == maxReportedCount) && previous.IsBefore(own.evaluated) {
			own.evaluated = previous
		}
		if index == maxReportedCount {
			own.decided = previous
			break
		}
		for partnerIndex := 0; s.Proposal != nil && !s.isVoid && partnerIndex < len(s.inputs); partnerIndex++ {
			if s.inputs[partnerIndex] == nil && partnerIndex != s.ownIndex {
				own.addDependency(s.envelope.Participants[partnerIndex], s.position.Timestamp)
			}
		}
	}
	own.fixed = x.findFixedTimestamp()
}

// hasFixed reports whether the ancestors of the subtransaction at position are decided.
func (r *report) hasFixed(position order.Position) bool {
	return !r.decided.IsBefore(position) && position.Timestamp <= r.fixed
}

// provisionalAnswer waits for rule V9.
type provisionalAnswer struct {
	answer
	subtransaction *Subtransaction
	producerIndex  int
}

// deferProvisionalAnswer reports whether received is provisional. ConfirmVerdicts then passes it, or an earlier one of its producer, to applyAnswer.
func (x *Exchange) deferProvisionalAnswer(s *Subtransaction, received *answer) bool {
	index := s.envelope.findParticipant(received.producer)
	if received.kind == answerProvisionalInput && index >= 0 && s.provisionalMask&getParticipantBit(index) == 0 {
		s.provisionalMask |= getParticipantBit(index)
		x.provisionalAnswers, x.hasNewReport = append(x.provisionalAnswers, provisionalAnswer{*received, s, index}), true
	}
	return received.kind == answerProvisionalInput
}

// ConfirmVerdicts applies the provisional verdicts whose ancestors are decided. It precedes the execution of each step.
func (x *Exchange) ConfirmVerdicts() {
	if len(x.provisionalAnswers) == 0 || !x.hasNewReport && x.host.GetDecidedPosition() == x.ownReport.decided {
		return
	}
	x.updateOwnReport()
	x.hasNewReport = false
	x.provisionalAnswers = slices.DeleteFunc(x.provisionalAnswers, func(p provisionalAnswer) bool {
		s := p.subtransaction
		if s.Proposal == nil || s.isVoid || s.inputs[p.producerIndex] != nil {
			return true
		}
		// The own report depends on the producer, since s lacks its input.
		if !x.ownReport.hasFixed(s.GetPosition()) && !x.getReport(p.producer).hasFixed(s.envelope.getPosition(p.producerIndex)) {
			return false
		}
		s.provisionalMask &^= getParticipantBit(p.producerIndex)
		p.kind = answerConditionalInput
		x.applyAnswer(&p.answer)
		return true
	})
}

func (r *report) addDependency(partner Participant, timestamp order.Timestamp) {
	for index := range r.dependencies {
		if d := &r.dependencies[index]; d.Partition == partner.Partition {
			d.Epoch, d.lowestTimestamp = max(d.Epoch, partner.Epoch), min(d.lowestTimestamp, timestamp)
			return
		}
	}
	r.dependencies = append(r.dependencies, dependency{partner, timestamp})
}

// findFixedTimestamp returns a timestamp through which the ancestors of the subtransactions that x.ownReport covers are decided.
func (x *Exchange) findFixedTimestamp() order.Timestamp {
	fixed, visited := order.MaxTimestamp, append(make([]slotmap.PartitionID, 0, 8), x.options.Partition)
	for index := 0; index < len(visited); index++ {
		for _, d := range x.getReport(visited[index]).dependencies {
			fixed = min(fixed, max(d.lowestTimestamp-1, x.getReport(d.Partition).findCoveredTimestamp(d.Epoch)))
			if d.lowestTimestamp <= fixed && !slices.Contains(visited, d.Partition) {
				visited = append(visited, d.Partition)
			}
		}
	}
	return fixed
}

// getReport returns the zero report for a partition that has sent none.
func (x *Exchange) getReport(partition slotmap.PartitionID) *report {
	if partition == x.options.Partition {
		return &x.ownReport
	}
	return &x.getPartner(partition).report
}

// findCoveredTimestamp returns the timestamp through which r covers epoch. It then covers all earlier epochs.
func (r *report) findCoveredTimestamp(epoch order.Epoch) order.Timestamp {
	switch {
	case r.decided.Epoch > epoch:
		return order.MaxTimestamp
	case r.decided.Epoch == epoch:
		return r.decided.Timestamp
	}
	return math.MinInt64
}
