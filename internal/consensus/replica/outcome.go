package replica

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// namingWindow is how far back in a stream a proposal may name a predecessor. It is part of the format.
const namingWindow = 1 << 16

// streamOutcomes records which stable proposals of a stream took effect: those through count that are
// not in void. A stable proposal above count was aborted.
type streamOutcomes struct {
	count sequence
	void  sequenceSet // complete for the last namingWindow sequences
}

type epochOutcomes [maxStreams]streamOutcomes

// outcomeTables covers the stable position's epoch and the one before, which are all that a proposal
// above the stable position can name. They are the metadata of a checkpoint (rule 5).
type outcomeTables struct {
	current, previous epochOutcomes
}

// extendThrough records the outcomes of the proposals of e at or below stable.
func (o *epochOutcomes) extendThrough(e *epoch, stable order.Timestamp) {
	for index := range e.streams {
		s, outcomes := &e.streams[index], &o[index]
		for _, p := range s.getProposalsAfter(outcomes.count) {
			if p.timestamp > stable {
				break
			}
			if p.sequence > outcomes.count+1 {
				outcomes.void.addRange(outcomes.count+1, p.sequence-1) // Skipped below a peer's truncation position, so aborted.
			}
			if p.state != stateExecuted {
				outcomes.void.addRange(p.sequence, p.sequence)
			}
			outcomes.count = p.sequence
		}
		for len(outcomes.void) > 0 && outcomes.void[0].last+namingWindow < outcomes.count {
			outcomes.void = outcomes.void[1:]
		}
	}
}

// provesExecution reports whether the proposal with the given sequence is recorded as executed.
func (o *streamOutcomes) provesExecution(number sequence) bool {
	return number <= o.count && number+namingWindow >= o.count && !o.void.hasSequence(number)
}

// findOutcomes returns the outcomes of an epoch, which are empty unless the tables cover it.
func (r *Replica) findOutcomes(number order.Epoch) *epochOutcomes {
	switch number {
	case r.positions.stable.Epoch:
		return &r.outcomes.current
	case r.positions.stable.Epoch - 1:
		return &r.outcomes.previous
	}
	return &epochOutcomes{}
}

// hasTakenEffect reports whether a predecessor of the proposal that is about to execute was executed.
// It shares a key with that proposal and precedes it, so if it was not executed it never will be.
func (r *Replica) hasTakenEffect(id proposalID) bool {
	if id.epoch <= r.positions.stable.Epoch {
		if outcomes := &r.findOutcomes(id.epoch)[id.stream]; id.sequence <= outcomes.count {
			return !outcomes.void.hasSequence(id.sequence)
		}
	}
	e := r.epochs.getEpoch(id.epoch)
	if e == nil {
		return false
	}
	s := &e.streams[id.stream]
	if id.sequence <= s.base || s.getCount() < id.sequence {
		return false
	}
	p := s.getProposal(id.sequence)
	return p.state == stateExecuted || p.isApplied
}

func (f format) serializeOutcomeTables(c *codec.Coder, tables *outcomeTables) {
	for _, outcomes := range [...]*epochOutcomes{&tables.current, &tables.previous} {
		for index := range f.getStreamCount() {
			codec.Unsigned(c, &outcomes[index].count)
			serializeSequenceSet(c, &outcomes[index].void)
		}
	}
}
