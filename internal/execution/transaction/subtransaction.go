package transaction

import (
	"slices"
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
}

// subtransactionTable has the subtransactions by their attempts.
//
// Invariants:
//  1. pending has each pending or running subtransaction that is at the position of its envelope.
//  2. A subtransaction finishes once. If it has taken effect, it has every input and is not void.
type subtransactionTable struct {
	pending map[AttemptID]*Subtransaction
	// arrivals has the pending subtransactions, and those that have finished since the last tick.
	arrivals []*Subtransaction
	// finished supplies this partition's other replicas, even if no replica of a partner runs.
	finished     expiringMap[AttemptID, *Subtransaction]
	earlyAnswers expiringMap[AttemptID, []answer]
	// lastPositions has the highest position of a subtransaction with each partner.
	lastPositions map[slotmap.PartitionID]order.Position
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

// IsRunnable reports whether an execution would give the own input, or has new inputs of the partners to use.
func (s *Subtransaction) IsRunnable() bool {
	return s.inputs[s.ownIndex] == nil || s.hasNewInput && s.HasPartnerInputs()
}

// HasAwaitedInput reports whether s still lacks an input, more than duration after the frontier has covered it.
func (s *Subtransaction) HasAwaitedInput(now, duration time.Duration) bool {
	return s.coveredAt != 0 && now-s.coveredAt > duration && !s.isVoid && !s.IsRunnable()
}

func (s *Subtransaction) recordAnswer(received *answer) {
	switch index := s.envelope.findParticipant(received.producer); {
	case index < 0 || index == s.ownIndex:
	case received.kind == answerVoid:
		s.isVoid = true
	case received.kind == answerCollected:
		s.isCollected = true
	case len(received.input) > len(s.inputs[index]):
		if s.Proposal.IsInBatch() {
			s.inputs = slices.Clone(s.inputs)
		}
		s.inputs[index], s.hasNewInput, s.isCollected = received.input, true, false
	}
}

// HasPendingSubtransactions reports whether a subtransaction is added and not finished.
func (x *Exchange) HasPendingSubtransactions() bool { return len(x.table.pending) > 0 }

// GetLastPosition returns the highest position of a subtransaction with partner since the replica's start, or zero.
func (x *Exchange) GetLastPosition(partner slotmap.PartitionID) order.Position {
	return x.table.lastPositions[partner]
}

// FindSubtransaction returns the pending subtransaction of p, which has payload, or nil.
func (x *Exchange) FindSubtransaction(p Proposal, payload []byte) *Subtransaction {
	if found := x.table.pending[decodeAttemptID(payload)]; found != nil && found.Proposal == p {
		return found
	}
	return nil
}

// AddSubtransaction runs when p becomes pending. It returns false if position is not that of the envelope in payload.
// The proposal then has no effect (rule X3).
func (x *Exchange) AddSubtransaction(p Proposal, position order.Position, payload []byte) bool {
	t, added := &x.table, &Subtransaction{envelope: DecodeEnvelope(payload), Proposal: p}
	if added.ownIndex = added.envelope.findParticipant(x.options.Partition); added.ownIndex < 0 || added.GetPosition() != position {
		return false
	}
	added.inputs, t.arrivals = make([][]byte, len(added.envelope.Participants)), append(t.arrivals, added)
	t.pending[added.envelope.Attempt] = added
	for _, partner := range added.envelope.Participants {
		if t.lastPositions[partner.Partition].IsBefore(position) {
			t.lastPositions[partner.Partition] = position
		}
	}
	for _, early := range t.earlyAnswers.takeValue(added.envelope.Attempt) {
		added.recordAnswer(&early)
	}
	return true
}

// applyAnswer passes an answer to its subtransaction, which may arrive later.
func (x *Exchange) applyAnswer(received *answer) {
	t := &x.table
	if s := t.pending[received.attempt]; s != nil {
		s.recordAnswer(received)
		x.host.ResumeSubtransaction(s)
	} else if t.finished.findValue(received.attempt) == nil {
		t.earlyAnswers.putValue(received.attempt, append(t.earlyAnswers.takeValue(received.attempt), *received), len(received.input), x.options.CacheBytes)
	}
}

// RecordExecution follows an execution of s with usedInputs, a result of GetInputs. It publishes ownInput if that has grown.
func (x *Exchange) RecordExecution(s *Subtransaction, usedInputs [][]byte, ownInput []byte) {
	s.hasNewInput = &s.inputs[0] != &usedInputs[0]
	if len(ownInput) > len(s.inputs[s.ownIndex]) {
		s.inputs[s.ownIndex], s.publishedAt = ownInput, x.host.GetMonotonic()
		x.publishAnswer(s, answer{kind: answerInput, input: ownInput})
	}
}

// FinishSubtransaction follows the final state of s. It stores the own input if s has taken effect, and otherwise tells the partners.
func (x *Exchange) FinishSubtransaction(s *Subtransaction, hasEffect bool) {
	if hasEffect && (s.isVoid || !s.HasPartnerInputs()) {
		failInvariant("the subtransaction at %v has taken effect with isVoid=%t and HasPartnerInputs=%t", s.GetPosition(), s.isVoid, s.HasPartnerInputs())
	}
	x.DropSubtransaction(s)
	size := 0
	for _, input := range s.inputs {
		size += len(input)
	}
	if hasEffect {
		x.Rows.putInput(s)
		x.Retention.AddInputs(s.GetPosition(), size)
	} else if !s.isVoid {
		x.publishAnswer(s, answer{kind: answerVoid})
		s.isVoid = true
	}
	x.table.finished.putValue(s.envelope.Attempt, s, size, x.options.CacheBytes)
}

// DropSubtransaction ends s without a result, because a snapshot replaces it.
func (x *Exchange) DropSubtransaction(s *Subtransaction) {
	if x.table.pending[s.envelope.Attempt] != s {
		failInvariant("the subtransaction at %v ends while it is not pending", s.GetPosition())
	}
	delete(x.table.pending, s.envelope.Attempt)
	s.Proposal = nil
}
