package transaction

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file tracks the inputs of subtransactions (rules X4 to X6). A subtransaction runs once for its own input, and again when
// it has its partners'. It leads the queues of its keys meanwhile.

// Proposal is the replica's proposal of a subtransaction.
type Proposal interface {
	// IsInBatch holds while an execution may read the result of GetInputs.
	IsInBatch() bool
	IsSuspended() bool
	LeadsAllQueues() bool
}

// Subtransaction is a proposal of an attempt, with what this replica knows of the attempt's inputs.
type Subtransaction struct {
	envelope Envelope
	// Proposal is nil once it is finished. The replica replaces it by the copy that it suspends.
	Proposal Proposal
	ownIndex int
	inputs   [][]byte // by participant
	// hasNewInput is set if a partner's input has grown since the last execution.
	hasNewInput bool
	isVoid      bool
	// isCollected means that a missing input no longer exists (rule X11).
	isCollected bool
	// coveredAt is the first tick at which the frontier covered the subtransaction, or zero.
	coveredAt, queriedAt time.Duration
	publishedAt          time.Duration // of the own input
	peerQueryCount       int
	// probedMask has a bit for each participant that probeOmittedVerdicts has asked, or whose verdict is deferred.
	probedMask uint64
	// provisionalMask has one for each whose verdict is in Exchange.provisionalAnswers.
	provisionalMask uint64

	usesVerdicts, isCertain, isApplied bool
	wasCandidate, isForecast           bool // isForecast is set once a forecast has evaluated it.
	// isEarly is set while the own input is the verdict of a forecast.
	isEarly, wasProvisional bool
	// The own verdict holds if all conditions take effect. deferredAnswers wait for this attempt to be certain (rule V6).
	conditions      []*Subtransaction
	deferredAnswers []answer

	// These save most subtransactions two allocations.
	inlineParticipants [inlineParticipantCount]Participant
	inlineInputs       [inlineParticipantCount][]byte
}

const inlineParticipantCount = 3

// getParticipantBit can be equal for two participants, which only delays an answer until its next query.
func getParticipantBit(index int) uint64 { return 1 << (index % 64) }

// orderedSubtransaction repeats the position, so that a search loads no Subtransaction.
type orderedSubtransaction struct {
	position order.Position
	*Subtransaction
}

type historyEntry struct {
	position order.Position
	attempt  AttemptID
}

// subtransactionTable has the subtransactions by their attempts.
//
// Invariants:
//  1. pending has each pending or running subtransaction that is at the position of its envelope.
//  2. A subtransaction finishes once. If it has taken effect, it has every input and is not void.
type subtransactionTable struct {
	pending map[AttemptID]*Subtransaction
	// ordered has the pending subtransactions by position, and some that have finished since the last tick.
	ordered []orderedSubtransaction
	// finished supplies this partition's other replicas, even if no replica of a partner runs.
	finished     expiringMap[AttemptID, *Subtransaction]
	earlyAnswers expiringMap[AttemptID, []answer]
	// history has the last maxHistoryLength finished subtransactions, for new subscribers.
	history []historyEntry
	// lastPositions has the highest position of a subtransaction with each partner.
	lastPositions map[slotmap.PartitionID]order.Position
}

// listUnfinished returns ordered from the first pending subtransaction on.
func (t *subtransactionTable) listUnfinished() []orderedSubtransaction {
	for len(t.ordered) > 0 && t.ordered[0].Proposal == nil {
		t.ordered[0], t.ordered = orderedSubtransaction{}, t.ordered[1:]
	}
	return t.ordered
}

// GetPosition returns the position of s in this partition.
func (s *Subtransaction) GetPosition() order.Position { return s.envelope.getPosition(s.ownIndex) }

// GetInputs returns the longest known input of each participant, or nil. The result does not change while Proposal.IsInBatch holds.
func (s *Subtransaction) GetInputs() [][]byte { return s.inputs }

// IsVoid reports whether the attempt is known to have no effect in any partition.
func (s *Subtransaction) IsVoid() bool { return s.isVoid }

// HasPartnerInputs reports whether s has an input of each other participant.
func (s *Subtransaction) HasPartnerInputs() bool {
	for index, input := range s.inputs {
		if input == nil && index != s.ownIndex {
			return false
		}
	}
	return true
}

// IsRunnable reports whether an execution would give the own input without conditions, or has new inputs of the partners to use.
func (s *Subtransaction) IsRunnable() bool {
	if s.isApplied {
		return s.summarizeVerdicts(-1).MissingResultCount == 0
	}
	return s.inputs[s.ownIndex] == nil || s.hasOpenConditions() || s.hasNewInput && s.HasPartnerInputs()
}

// HasAwaitedInput reports whether s still lacks an input, more than duration after the frontier has covered it.
func (s *Subtransaction) HasAwaitedInput(now, duration time.Duration) bool {
	return s.coveredAt != 0 && now-s.coveredAt > duration && !s.isVoid && !s.IsRunnable()
}

// recordAnswer reports whether received has made s void, or has a longer input.
func (s *Subtransaction) recordAnswer(received *answer) (isNew bool) {
	switch index := s.envelope.findParticipant(received.producer); {
	case index < 0 || index == s.ownIndex:
	case received.kind == answerVoid:
		isNew, s.isVoid = !s.isVoid, true
	case received.kind == answerCollected:
		s.isCollected = true
	case len(received.input) > len(s.inputs[index]):
		s.setInput(index, received.input)
		isNew, s.hasNewInput, s.isCollected = true, true, false
	}
	return isNew
}

func (s *Subtransaction) setInput(index int, input []byte) {
	if s.Proposal.IsInBatch() {
		s.inputs = slices.Clone(s.inputs)
	}
	s.inputs[index] = input
}

// ListApplied returns the pending subtransactions for which IsApplied holds.
func (x *Exchange) ListApplied() (applied []*Subtransaction) {
	for _, s := range x.table.ordered {
		if s.Proposal != nil && s.isApplied {
			applied = append(applied, s.Subtransaction)
		}
	}
	return applied
}

// HasPendingSubtransactions reports whether a subtransaction is added and not finished.
func (x *Exchange) HasPendingSubtransactions() bool { return len(x.table.pending) > 0 }

// GetLastPosition returns the highest position of a subtransaction with partner since the replica's start, or zero.
func (x *Exchange) GetLastPosition(partner slotmap.PartitionID) order.Position {
	return x.table.lastPositions[partner]
}

// FindSubtransaction returns the pending subtransaction of p, which has payload, or nil.
func (x *Exchange) FindSubtransaction(p Proposal, payload []byte) *Subtransaction {
	if found := x.table.pending[DecodeAttemptID(payload)]; found != nil && found.Proposal == p {
		return found
	}
	return nil
}

// AddSubtransaction runs when p becomes pending. It returns false if position is not that of the envelope in payload.
// The proposal then has no effect (rule X3). It replaces a pending subtransaction of the attempt, as after a snapshot.
func (x *Exchange) AddSubtransaction(p Proposal, position order.Position, payload []byte, usesVerdicts bool) bool {
	t, added := &x.table, &Subtransaction{Proposal: p, usesVerdicts: usesVerdicts}
	added.envelope.Participants = added.inlineParticipants[:0]
	added.envelope.decodePayload(payload)
	if added.ownIndex = added.envelope.findParticipant(x.options.Partition); added.ownIndex < 0 || added.GetPosition() != position {
		return false
	}
	if replaced := t.pending[added.envelope.Attempt]; replaced != nil {
		x.DropSubtransaction(replaced)
	}
	index := sort.Search(len(t.ordered), func(index int) bool { return position.IsBefore(t.ordered[index].position) })
	count := len(added.envelope.Participants)
	added.inputs, t.ordered = slices.Grow(added.inlineInputs[:0], count)[:count], slices.Insert(t.ordered, index, orderedSubtransaction{position, added})
	x.usesVerdicts = x.usesVerdicts || usesVerdicts
	t.pending[added.envelope.Attempt] = added
	for _, partner := range added.envelope.Participants {
		if t.lastPositions[partner.Partition].IsBefore(position) {
			t.lastPositions[partner.Partition] = position
		}
	}
	for _, early := range t.earlyAnswers.takeValue(added.envelope.Attempt) {
		if !x.deferAnswer(added, &early) && added.recordAnswer(&early) {
			x.relayNewAnswer(added, &early)
		}
	}
	return true
}

// applyAnswer passes an answer to its subtransaction, which may arrive later.
func (x *Exchange) applyAnswer(received *answer) {
	t := &x.table
	if s := t.pending[received.attempt]; s != nil {
		if !x.deferAnswer(s, received) {
			if s.recordAnswer(received) {
				x.relayNewAnswer(s, received)
				x.schedule.recordChange(s.GetPosition())
			}
			x.updateCertainty(s)
			x.host.ResumeSubtransaction(s)
		} else if index := s.envelope.findParticipant(received.producer); index >= 0 {
			s.probedMask |= getParticipantBit(index)
		}
	} else if t.finished.findValue(received.attempt) == nil {
		t.earlyAnswers.putValue(received.attempt, append(t.earlyAnswers.takeValue(received.attempt), *received), len(received.input), x.options.CacheBytes)
	}
}

// RecordExecution follows an execution of s with usedInputs, a result of GetInputs. It publishes ownInput if that has grown.
func (x *Exchange) RecordExecution(s *Subtransaction, usedInputs [][]byte, ownInput []byte) {
	s.hasNewInput = &s.inputs[0] != &usedInputs[0]
	published, wasConditional := s.GetOwnInput(), s.hasOpenConditions()
	if s.conditions, s.isEarly = nil, false; len(ownInput) <= len(published) { // Rule 8 has allowed the execution.
		return
	}
	if !bytes.HasPrefix(ownInput, published) {
		failInvariant("the subtransaction at %v has the input %.100q, but has published %.100q", s.GetPosition(), ownInput, published)
	}
	x.schedule.isUrgent = x.schedule.isUrgent || s.wasCandidate && published == nil
	if s.inputs[s.ownIndex], s.publishedAt = ownInput, x.host.GetMonotonic(); s.usesVerdicts && published != nil && !wasConditional {
		x.publishResult(s)
	} else {
		x.publishAnswer(s, answer{kind: answerInput, input: ownInput})
	}
	x.updateCertainty(s)
}

// FinishSubtransaction follows the final state of s. It stores the own input if s has taken effect, and otherwise tells the partners.
func (x *Exchange) FinishSubtransaction(s *Subtransaction, hasEffect bool) {
	if hasEffect && (s.isVoid || !s.HasPartnerInputs()) || !hasEffect && s.isCertain {
		failInvariant("the subtransaction at %v ends with hasEffect=%t, isVoid=%t, isCertain=%t and HasPartnerInputs=%t",
			s.GetPosition(), hasEffect, s.isVoid, s.isCertain, s.HasPartnerInputs())
	}
	x.DropSubtransaction(s)
	size := 0
	for _, input := range s.inputs {
		size += len(input)
	}
	if hasEffect {
		if !s.isApplied {
			x.Rows.putInput(s)
		}
		x.Retention.AddInputs(s.GetPosition(), size)
	} else if !s.isVoid {
		x.publishAnswer(s, answer{kind: answerVoid})
		s.isVoid = true
	}
	x.table.finished.putValue(s.envelope.Attempt, s, size, x.options.CacheBytes)
	x.table.history = append(x.table.history[max(len(x.table.history)+1-maxHistoryLength, 0):], historyEntry{s.GetPosition(), s.envelope.Attempt})
	if hasEffect {
		x.markCertain(s)
	}
	s.conditions, s.deferredAnswers = nil, nil
}

// DropSubtransaction ends s without a result, because a snapshot replaces it.
func (x *Exchange) DropSubtransaction(s *Subtransaction) {
	if x.table.pending[s.envelope.Attempt] != s {
		failInvariant("the subtransaction at %v ends while it is not pending", s.GetPosition())
	}
	delete(x.table.pending, s.envelope.Attempt)
	s.Proposal = nil
	if x.schedule.recordChange(s.GetPosition()); s.wasCandidate {
		x.schedule.unfinishedCount--
	}
}
