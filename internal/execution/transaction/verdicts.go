package transaction

import (
	"slices"

	"github.com/vurelia/onetrip/internal/execution/verdict"
)

// This file publishes verdicts before their subtransactions lead their queues, and delays those that depend on a predecessor (rules V3 and V6).
// It also tracks an assembler that has stored its writes, and waits for the partners' results (rule V7).

// IsApplied reports whether s has stored its writes, and awaits only the results for its reply and its token.
func (s *Subtransaction) IsApplied() bool { return s.isApplied }

// IsCertain reports whether the attempt is known to take effect.
func (s *Subtransaction) IsCertain() bool { return s.isCertain }

// GetOwnInput returns nil until this replica has published one.
func (s *Subtransaction) GetOwnInput() []byte { return s.inputs[s.ownIndex] }

// summarizeVerdicts omits the participant omittedIndex, which may be -1.
func (s *Subtransaction) summarizeVerdicts(omittedIndex int) verdict.Summary {
	summary, err := verdict.Summarize(s.inputs, omittedIndex)
	if err != nil {
		failInvariant("the subtransaction at %v has an input that is no verdict: %v", s.GetPosition(), err)
	}
	return summary
}

// WillAwaitResults reports whether an effective execution with the present inputs gives order.PieceResult.NeedsResults.
func (s *Subtransaction) WillAwaitResults() bool {
	if !s.usesVerdicts || s.isApplied {
		return false
	}
	partners := s.summarizeVerdicts(s.ownIndex)
	return partners.MissingCount == 0 && !partners.HasAssembler && partners.MissingResultCount > 0
}

// MarkApplied follows an execution that gave order.PieceResult.NeedsResults. It stores the own input.
func (x *Exchange) MarkApplied(s *Subtransaction) {
	if s.isApplied || s.isVoid || !s.HasPartnerInputs() {
		failInvariant("the subtransaction at %v is applied with isApplied=%t, isVoid=%t and HasPartnerInputs=%t", s.GetPosition(), s.isApplied, s.isVoid, s.HasPartnerInputs())
	}
	s.isApplied = true
	x.Rows.putInput(s)
	x.markCertain(s)
}

// RestoreApplied follows AddSubtransaction for one that a checkpoint has as applied.
func (x *Exchange) RestoreApplied(s *Subtransaction, ownInput []byte) {
	s.inputs[s.ownIndex], s.isApplied = ownInput, true
	x.markCertain(s)
}

// CanBeConditionOf reports whether every participant of later can find out by itself whether s takes effect.
func (s *Subtransaction) CanBeConditionOf(later *Subtransaction) bool {
	return !slices.ContainsFunc(later.envelope.Participants, func(p Participant) bool { return s.envelope.findParticipant(p.Partition) < 0 })
}

// PublishVerdict publishes a forecast verdict of s, which ListForecastCandidates has returned. It reports false if that is no longer needed.
// Rule 8 must allow s if all of conditions take effect, and each must satisfy CanBeConditionOf.
func (x *Exchange) PublishVerdict(s *Subtransaction, encoded []byte, conditions []*Subtransaction) bool {
	if s.Proposal == nil || s.isVoid || s.GetOwnInput() != nil {
		return false
	}
	for _, condition := range conditions {
		if !condition.isCertain {
			s.conditions = append(s.conditions, condition)
			condition.deferredAnswers = append(condition.deferredAnswers, answer{attempt: s.envelope.Attempt, producer: x.options.Partition})
		}
	}
	s.setInput(s.ownIndex, encoded)
	s.publishedAt, s.isEarly = x.host.GetMonotonic(), true
	x.publishAnswer(s, x.buildInputAnswer(s, s.ownIndex))
	x.updateCertainty(s)
	return true
}

// hasOpenConditions reports whether the own verdict depends on an attempt that is not known to take effect.
func (s *Subtransaction) hasOpenConditions() bool {
	return slices.ContainsFunc(s.conditions, func(condition *Subtransaction) bool { return !condition.isCertain })
}

// buildInputAnswer has no conditions for a partner's input, which s records only once they hold.
func (x *Exchange) buildInputAnswer(s *Subtransaction, index int) answer {
	built := answer{kind: answerInput, input: s.inputs[index]}
	for _, condition := range s.conditions {
		if index == s.ownIndex && !condition.isCertain {
			built.kind, built.conditions = answerConditionalInput, append(built.conditions, condition.envelope.Attempt)
		}
	}
	if index == s.ownIndex && s.isEarly && !x.ownReport.hasFixed(s.GetPosition()) {
		built.kind, s.wasProvisional = answerProvisionalInput, true
	}
	return built
}

// publishResult follows the early verdict of s. It sends the result to the partners that may be the assembler, or that no report has confirmed it to.
func (x *Exchange) publishResult(s *Subtransaction) {
	own := s.GetOwnInput()
	for index, consumer := range s.envelope.Participants {
		if !verdict.IsAssemblerInput(own) && (s.inputs[index] == nil || verdict.IsAssemblerInput(s.inputs[index])) ||
			s.wasProvisional && index != s.ownIndex && !x.getPartner(consumer.Partition).sentReport.hasFixed(s.GetPosition()) {
			x.sendOwnAnswer(s, consumer, answer{kind: answerInput, input: own})
		}
	}
}

// deferAnswer reports whether received has a condition that is not known to hold. applyAnswer then gets it again once that does.
// If this replica lacks that attempt, the answer is dropped, and a query repeats it.
func (x *Exchange) deferAnswer(s *Subtransaction, received *answer) bool {
	if x.deferProvisionalAnswer(s, received) {
		return true
	}
	for _, attempt := range received.conditions {
		if condition := x.table.pending[attempt]; condition == nil {
			if finished := x.table.finished.findValue(attempt); finished == nil || !finished.isCertain {
				return true
			}
		} else if !condition.isCertain {
			condition.deferredAnswers = append(condition.deferredAnswers, *received)
			return true
		}
	}
	return false
}

// updateCertainty follows a new input of the pending s, or the certainty of one of its conditions.
func (x *Exchange) updateCertainty(s *Subtransaction) {
	if s.isCertain || !s.usesVerdicts || s.isVoid || slices.ContainsFunc(s.inputs, func(input []byte) bool { return input == nil }) || s.hasOpenConditions() {
		return
	}
	if summary := s.summarizeVerdicts(-1); !summary.GetOutcome().IsVoid() {
		x.markCertain(s)
	}
}

func (x *Exchange) markCertain(s *Subtransaction) {
	deferred := s.deferredAnswers
	s.isCertain, s.conditions, s.deferredAnswers = true, nil, nil
	for index := range deferred {
		x.applyAnswer(&deferred[index])
	}
}
