package replica

import "github.com/vurelia/onetrip/internal/consensus/order"

// A replica answers a write before it has logged the votes that commit it. This file keeps that decision across a crash
// of the process, without a sync, so that a seal which reverses it is noticed (rule 16). It decides no proposal.

// Acknowledgement has the epoch of an answered write above its sequence, so a later write of a lane has a higher value.
// The zero value names no write.
type Acknowledgement uint64

// acknowledgedSequenceBitCount is the number of low bits of an Acknowledgement that hold the sequence.
const acknowledgedSequenceBitCount = 40

// Acknowledgements has the highest Acknowledgement of each lane of a site.
type Acknowledgements [laneCount]Acknowledgement

// AcknowledgementStore is storage with the lifetime of a DiskProof, for one incarnation at a time.
type AcknowledgementStore interface {
	// LoadAcknowledgements returns the zero value unless the last ones were stored for incarnation.
	LoadAcknowledgements(incarnation IncarnationID) Acknowledgements
	// StoreAcknowledgements must replace each element atomically.
	StoreAcknowledgements(incarnation IncarnationID, acknowledgements Acknowledgements)
}

// acknowledgementTracker has no effect if store is nil.
type acknowledgementTracker struct {
	store AcknowledgementStore
	// recovered were stored before this run began, and latest includes those since.
	recovered, latest Acknowledgements
}

func newAcknowledgementTracker(store AcknowledgementStore, incarnation IncarnationID) acknowledgementTracker {
	if store == nil {
		return acknowledgementTracker{}
	}
	recovered := store.LoadAcknowledgements(incarnation)
	return acknowledgementTracker{store, recovered, recovered}
}

// recordWrite precedes the reply to p, a proposal of this site. It ignores one whose numbers do not fit an Acknowledgement.
func (t *acknowledgementTracker) recordWrite(incarnation IncarnationID, p *proposal) {
	number := p.stream.epoch.number
	if t.store == nil || number>>(64-acknowledgedSequenceBitCount) != 0 || p.sequence>>acknowledgedSequenceBitCount != 0 {
		return
	}
	written := Acknowledgement(number)<<acknowledgedSequenceBitCount | Acknowledgement(p.sequence)
	if latest := &t.latest[p.stream.id.getLane()]; written > *latest {
		*latest = written
		t.store.StoreAcknowledgements(incarnation, t.latest)
	}
}

// findRecoveredSequence returns the sequence of the last write of s that an earlier run has answered, or zero.
func (r *Replica) findRecoveredSequence(s *stream) sequence {
	recovered := r.acknowledgements.recovered[s.id.getLane()]
	if s.id.getSite() != r.site || order.Epoch(recovered>>acknowledgedSequenceBitCount) != s.epoch.number {
		return 0
	}
	return sequence(recovered & (1<<acknowledgedSequenceBitCount - 1))
}
