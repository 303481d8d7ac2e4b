package slotmap

import (
	"slices"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Ownership is a partition's replicated record of its slots. It is part of an epoch's configuration,
// and is immutable.
type Ownership struct {
	Self PartitionID `json:"partition"`
	// Revision counts the changes.
	Revision uint64 `json:"revision"`
	// Table has the slots of Self, and the last known owner of others.
	Table Table `json:"table"`
	// Departing has the slots whose slot migration is unfinished, each with its next owner and version. Those
	// that Table has at that version too are fenced: the partition no longer serves them.
	Departing Table `json:"departing,omitempty"`
	// BatchSize bounds the slots that are fenced at one time.
	BatchSize uint16 `json:"batch_size,omitempty"`
	// IsClosed marks a partition that is being retired. No further slot migration to it starts.
	IsClosed     bool         `json:"is_closed,omitempty"`
	RestorePhase RestorePhase `json:"restore_phase,omitempty"`
	// IsRestoreUnknown marks phase 0 as the releases up to 482090b stored it. Release 358d835 restored without raising
	// the phase, so the partition may have only a part of a backup.
	IsRestoreUnknown bool `json:"is_restore_unknown,omitempty"`
	// PausePhase is zero below cluster version 3.
	PausePhase PausePhase `json:"pause_phase,omitempty"`
}

// PausePhase counts the pauses and resumptions of clients' writes. It only rises, so a delayed request has no effect.
type PausePhase uint32

// IsPaused reports whether the writes have been paused and not resumed.
func (p PausePhase) IsPaused() bool { return p%2 == 1 }

// RestorePhase counts the starts and ends of restores. It only rises, so a delayed request has no effect.
type RestorePhase uint32

// IsRestoring reports whether a restore has started and not ended.
func (p RestorePhase) IsRestoring() bool { return p%2 == 1 }

// GetOwnedSlots returns the slots that the partition serves.
func (o *Ownership) GetOwnedSlots() Table { return o.Table.SelectOwner(o.Self) }

// GetFencedSlots returns the departing slots that the partition no longer serves.
func (o *Ownership) GetFencedSlots() Table {
	return o.Departing.SelectSlots(func(slot Run) bool { return o.Table.Includes(Table{slot}) })
}

// HasDepartures reports whether Departing has each slot of slots, with the same owner and version.
func (o *Ownership) HasDepartures(slots Table) bool {
	return !slices.ContainsFunc(slots, func(run Run) bool { return !o.Departing.SelectOwner(run.Owner).HasRun(run) })
}

// SerializeOwnership serializes an Ownership.
func SerializeOwnership(c *codec.Coder, o *Ownership) {
	codec.Unsigned(c, &o.Self)
	codec.Unsigned(c, &o.Revision)
	SerializeTable(c, &o.Table)
	SerializeTable(c, &o.Departing)
	codec.Unsigned(c, &o.BatchSize)
	packed := uint64(o.RestorePhase) << 1 // Replica record version 2 had only IsClosed in this field.
	if o.IsClosed {
		packed |= 1
	}
	const knownZeroPhaseFlag = 1 << 33 // above the phase's bits
	if o.RestorePhase == 0 && !o.IsRestoreUnknown {
		packed |= knownZeroPhaseFlag
	}
	const pausePhaseShift = 34
	packed |= uint64(o.PausePhase) << pausePhaseShift
	if codec.Unsigned(c, &packed); c.IsDecoding() {
		o.PausePhase, packed = PausePhase(packed>>pausePhaseShift), packed&(1<<pausePhaseShift-1)
		o.RestorePhase, o.IsClosed, o.IsRestoreUnknown = RestorePhase(packed>>1), packed&1 != 0, packed>>1 == 0
	}
}
