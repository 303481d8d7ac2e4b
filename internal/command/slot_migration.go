package command

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The replies to a step of a slot migration, other than errors.
const (
	// ReplyStepApplied means that the step has taken effect, now or earlier.
	ReplyStepApplied = resp.OK
	// ReplySlotMigrationFinished answers step 0 if another attempt has finished, or a slot has a later version.
	ReplySlotMigrationFinished = "+FINISHED\r\n"
)

var (
	errAttemptSuperseded = errors.New("ERR another attempt has taken over the handover")
	errStepOutOfOrder    = errors.New("ERR an earlier step of the handover has not taken effect")
)

// SlotState is how far a slot migration has changed a slot's rows in one partition.
type SlotState uint8

// The states of a slot.
const (
	// SlotOpen means that an attempt is writing the rows.
	SlotOpen SlotState = iota
	// SlotImported means that the destination has all rows.
	SlotImported
	// SlotPurged means that the source has deleted all rows.
	SlotPurged
)

// StepSequence numbers the steps of one attempt, from 0.
type StepSequence uint64

// SlotMigrationStep identifies one write of an attempt to copy slots into a partition, or to delete them from
// it. Step 0 starts the attempt, ends any other on these slots, and must not be sent twice. A further step
// takes effect once, directly after its predecessor, and never after the attempt has ended (rule 12).
type SlotMigrationStep struct {
	// Slots are at the version that the slot migration gives them. A step other than the first and the last needs only the
	// attempt's first slot, and those of its rows.
	Slots slotmap.Table
	// Attempt is random and not zero.
	Attempt  uint64
	Sequence StepSequence
	// Result, unless it is SlotOpen, makes this step the last one.
	Result SlotState
}

func serializeSlotMigrationStep(c *codec.Coder, step **SlotMigrationStep) {
	if c.IsDecoding() {
		*step = new(SlotMigrationStep)
	}
	slotmap.SerializeTable(c, &(*step).Slots)
	codec.Fixed(c, &(*step).Attempt)
	codec.Unsigned(c, &(*step).Sequence)
	codec.Unsigned(c, &(*step).Result)
	if len((*step).Slots) == 0 {
		c.Fail("handover step has no slots")
	}
}

// CompileSlotMigrationStep returns the write of step, which stores or deletes rows as RowModeCopy does.
// A committed invalid row would stop every replica, so a step with one only replies with an error.
func CompileSlotMigrationStep(step SlotMigrationStep, rows []rowformat.Row) Operation {
	return compileSlotMigrationStep(step, rows, func(*registry.Instruction) {})
}

// compileSlotMigrationStep lets encodeValues replace the values of the valid rows.
func compileSlotMigrationStep(step SlotMigrationStep, rows []rowformat.Row, encodeValues func(write *registry.Instruction)) Operation {
	write := registry.Instruction{Opcode: registry.OpcodeWriteRows, Words: make([][]byte, 0, 2*len(rows))}
	var collectionOwners []order.KeyHash
	for _, row := range rows {
		if err := row.Validate(); err != nil {
			refused := program{instructions: []registry.Instruction{registry.NewLiteral(registry.EncodeError(fmt.Errorf("ERR invalid row: %w", err)))}}
			return refused.buildOperation(KindWrite, step.Slots[0].First, nil)
		}
		write.Words = append(write.Words, row.StorageKey, row.Value)
		collectionOwners = row.AppendCollectionOwner(collectionOwners)
	}
	encodeValues(&write)
	compiled := program{instructions: []registry.Instruction{write}, step: &step}
	return compiled.buildOperation(KindWrite, step.Slots[0].First, append(compiled.hashClientKeys(), collectionOwners...))
}

func (s *SlotMigrationStep) visitMarkerRows(visit func(storageKey []byte)) {
	for slot := range s.Slots.IterateSlots() {
		visit(rowformat.AppendSlotPrefix(nil, rowformat.RowMarker, slot.First))
	}
}

// slotMarker records the latest slot migration of a slot into or out of the partition.
type slotMarker struct {
	version slotmap.Version
	state   SlotState
	attempt uint64
	// sequence is that of the last step. While the state is SlotOpen, only the attempt's first slot has it.
	sequence StepSequence
}

func serializeSlotMarker(c *codec.Coder, m *slotMarker) {
	rowformat.SerializeHeader(c, "slot marker")
	codec.Unsigned(c, &m.version)
	codec.Unsigned(c, &m.state)
	codec.Fixed(c, &m.attempt)
	codec.Unsigned(c, &m.sequence)
}

func decodeSlotMarker(encoded []byte) (marker slotMarker, err error) {
	decoder := codec.NewDecoder(encoded)
	serializeSlotMarker(decoder, &marker)
	return marker, decoder.Finish()
}

// DecodeImportedVersion returns the version at which a marker row states that its slot is imported, or zero.
func DecodeImportedVersion(encoded []byte) slotmap.Version {
	if marker, err := decodeSlotMarker(encoded); err == nil && marker.state == SlotImported {
		return marker.version
	}
	return 0
}

// getSlotMarker returns the zero marker for a slot that has none.
func getSlotMarker(state RowReader, slot uint16) (slotMarker, error) {
	if encoded, isStored := state.Get(rowformat.AppendSlotPrefix(nil, rowformat.RowMarker, slot)); isStored {
		return decodeSlotMarker(encoded)
	}
	return slotMarker{}, nil
}

// HasImported reports whether state has executed the last step of the import of slots at their version.
func HasImported(state State, slots slotmap.Run) bool {
	for slot := slots.First; slot <= slots.Last; slot++ {
		if marker, err := getSlotMarker(state, slot); err != nil || marker.version != slots.Version || marker.state != SlotImported {
			return false
		}
	}
	return true
}

// SelectCompleteSlots returns the slots of which rows is a whole copy, each at the version of that copy. A slot in
// the middle of a slot migration is among the source's until its deletion starts, and the destination's once imported.
func SelectCompleteSlots(rows rowformat.RowScanner, ownership *slotmap.Ownership) (complete slotmap.Table) {
	markers, _ := scanSlotMarkers(rows) // A slot with a malformed marker is omitted.
	for slot := range allSlots.IterateSlots() {
		slot.Owner = ownership.Self
		marker, hasMarker := markers[slot.First]
		isOriginal := ownership.Table.FindRun(slot.First).Owner == slot.Owner && ownership.Table.HasRun(slot) ||
			ownership.Departing.FindRun(slot.First).Version == slot.Version+1
		if marker.state == SlotImported {
			slot.Version = marker.version
		} else if hasMarker || !isOriginal {
			continue
		}
		complete = complete.Append(slot)
	}
	return complete
}

// ListImportedSlots returns the slots whose latest migration in rows is a finished import, as those of owner.
func ListImportedSlots(rows rowformat.RowScanner, owner slotmap.PartitionID) (imported slotmap.Table) {
	visitSlotMarkers(rows, func(slot uint16, marker slotMarker, err error) {
		if err == nil && marker.state == SlotImported {
			imported = imported.Append(slotmap.Run{First: slot, Last: slot, Owner: owner, Version: marker.version})
		}
	})
	return imported
}

// SelectUnstartedSlots returns those of slots on which rows has no attempt at their version or a later one.
func SelectUnstartedSlots(rows rowformat.RowScanner, slots slotmap.Table) slotmap.Table {
	markers, _ := scanSlotMarkers(rows) // Step 0 reports a malformed marker.
	return slots.SelectSlots(func(slot slotmap.Run) bool { return markers[slot.First].version < slot.Version })
}

// SelectUnfinishedSlots returns those of slots on which step 0 would start an attempt in rows.
func SelectUnfinishedSlots(rows rowformat.RowScanner, slots slotmap.Table) slotmap.Table {
	markers, _ := scanSlotMarkers(rows) // Step 0 reports a malformed marker.
	return slots.SelectSlots(func(slot slotmap.Run) bool { return !markers[slot.First].hasFinished(slot) })
}

// hasFinished reports whether the partition has done its part of the migration that gives slot its version.
func (marker slotMarker) hasFinished(slot slotmap.Run) bool {
	return marker.version > slot.Version || marker.version == slot.Version && marker.state != SlotOpen
}

func scanSlotMarkers(rows rowformat.RowScanner) (markers map[uint16]slotMarker, firstErr error) {
	markers = map[uint16]slotMarker{}
	visitSlotMarkers(rows, func(slot uint16, marker slotMarker, err error) {
		markers[slot], firstErr = marker, cmp.Or(firstErr, err)
	})
	return markers, firstErr
}

func visitSlotMarkers(rows rowformat.RowScanner, visit func(slot uint16, marker slotMarker, err error)) {
	rows.Scan(rowformat.AppendSlotPrefix(nil, rowformat.RowMarker, 0), rowformat.AppendSlotPrefix(nil, rowformat.RowMarker, slotmap.SlotCount), func(storageKey, encoded []byte) bool {
		marker, err := decodeSlotMarker(encoded)
		visit(rowformat.DecodeSlot(storageKey), marker, err)
		return true
	})
}

func (x *executor) executeSlotMigrationStep(step *SlotMigrationStep) {
	for slot := range step.Slots.IterateSlots() {
		marker, err := getSlotMarker(x.state, slot.First)
		switch x.failure = err; {
		case err != nil:
			return
		case step.Sequence == 0 && marker.hasFinished(slot):
			x.reply.WriteConstant(ReplySlotMigrationFinished)
			return
		case step.Sequence > 0 && marker.attempt != step.Attempt:
			x.reply.WriteError(errAttemptSuperseded)
			return
		}
	}
	switch first, _ := getSlotMarker(x.state, step.Slots[0].First); {
	case step.Sequence == 0 || step.Sequence == first.sequence+1 && first.state == SlotOpen:
		x.applySlotMigrationStep(step)
	case step.Sequence <= first.sequence:
		x.reply.WriteConstant(ReplyStepApplied)
	default:
		x.reply.WriteError(errStepOutOfOrder)
	}
}

func (x *executor) applySlotMigrationStep(step *SlotMigrationStep) {
	if !x.executeStepRows() {
		return
	}
	for slot := range step.Slots.IterateSlots() {
		encoder := codec.NewEncoder(nil)
		serializeSlotMarker(encoder, &slotMarker{version: slot.Version, state: step.Result, attempt: step.Attempt, sequence: step.Sequence})
		x.state.Set(rowformat.AppendSlotPrefix(nil, rowformat.RowMarker, slot.First), encoder.GetBytes())
		if step.Sequence > 0 && step.Result == SlotOpen {
			break
		}
	}
	x.recordSlotImport(step)
	x.reply.ClearBuffer()
	x.reply.WriteConstant(ReplyStepApplied)
}
