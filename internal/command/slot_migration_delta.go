package command

import (
	"errors"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// ReplyDeltaMismatch means that a step of a slot migration has not taken effect, and must be sent with whole rows.
const ReplyDeltaMismatch = "-" + deltaMismatchText + "\r\n"

const deltaMismatchText = "ERR a delta of the handover does not match the stored row"

var errDeltaMismatch = errors.New(deltaMismatchText)

// rowModeDelta is RowModeCopy with a delta for the value of each row that AcceptsDelta. Only a slot migration step has it.
const rowModeDelta = RowModeDeleteEqual + 1

// maxExpandedBytes is the size of the whole rows at which a StepBatch with deltas is full.
const maxExpandedBytes = 4 * maxBatchBytes

// StepBatch collects the rows of one step of a slot migration. The zero value is empty.
type StepBatch struct {
	whole RowBatch
	// deltas has the delta of each row that has a short one, by its index in whole.
	deltas                     map[int][]byte
	savedBytes, pageDeltaCount int
}

// AddRow appends row, without copying its bytes, and reports whether the batch is now full. previous is the value that the
// destination will have for the row, or nil. It is not retained.
func (b *StepBatch) AddRow(row rowformat.Row, previous []byte) (isFull bool) {
	if previous != nil && row.AcceptsDelta() {
		base := rowformat.Row{StorageKey: row.StorageKey, Value: previous}.GetDeltaBase()
		if delta := rowformat.EncodeDelta(base, row.Value); len(delta) <= len(row.Value)/2 {
			b.addDelta(row, delta)
		}
	}
	b.whole.AddRow(row)
	// A page declares no key of its own, so maxExpandedBytes bounds the work for it. maxBatchBytes bounds the shortest ones.
	return len(b.whole.Rows)-b.pageDeltaCount >= maxBatchRows || b.GetSentBytes() >= maxBatchBytes || b.whole.ByteCount >= maxExpandedBytes
}

func (b *StepBatch) addDelta(row rowformat.Row, delta []byte) {
	if b.deltas == nil {
		b.deltas = map[int][]byte{}
	}
	b.deltas[len(b.whole.Rows)], b.savedBytes = delta, b.savedBytes+len(row.Value)-len(delta)
	if row.StorageKey[0] == rowformat.RowPage {
		b.pageDeltaCount++
	}
}

// IsEmpty reports whether the batch has no row.
func (b *StepBatch) IsEmpty() bool { return len(b.whole.Rows) == 0 }

// CountRows returns the number of rows in the batch.
func (b *StepBatch) CountRows() int { return len(b.whole.Rows) }

// GetSentBytes returns about the size of the rows in the result of CompileStep, if that allows deltas.
func (b *StepBatch) GetSentBytes() int { return b.whole.ByteCount - b.savedBytes }

// CompileStep is CompileSlotMigrationStep for the rows of the batch.
func (b *StepBatch) CompileStep(step SlotMigrationStep, allowsDeltas bool) Operation {
	if step.Sequence > 0 && step.Result == SlotOpen {
		step.Slots = b.selectSlots(step.Slots)
	}
	if !allowsDeltas || len(b.deltas) == 0 {
		return CompileSlotMigrationStep(step, b.whole.Rows)
	}
	return compileSlotMigrationStep(step, b.whole.Rows, func(write *registry.Instruction) {
		write.Options, write.Amount = registry.OptionAmount, int64(rowModeDelta)
		for index, row := range b.whole.Rows {
			if delta := b.deltas[index]; delta != nil {
				write.Words[2*index+1] = delta
			} else if row.AcceptsDelta() {
				write.Words[2*index+1] = rowformat.EncodeDelta(nil, row.Value)
			}
		}
	})
}

// selectSlots returns those slots of an attempt that a step between its first and its last must name: the first one, whose
// marker has the sequence, and those of the rows. The cost of a step thus does not grow with the attempt's slots.
func (b *StepBatch) selectSlots(attempt slotmap.Table) (selected slotmap.Table) {
	slots := []uint16{attempt[0].First}
	for _, row := range b.whole.Rows {
		if slot := row.GetSlot(); slot != slots[len(slots)-1] {
			slots = append(slots, slot)
		}
	}
	slices.Sort(slots)
	for _, slot := range slices.Compact(slots) {
		run := attempt.FindRun(slot)
		run.First, run.Last = slot, slot
		selected = selected.Append(run)
	}
	return selected
}

func (p *program) hasDeltas() bool {
	return p.step != nil && p.instructions[0].Amount == int64(rowModeDelta)
}

// executeStepRows is executeProgram for a slot migration step.
func (x *executor) executeStepRows() (isApplied bool) {
	if !x.program.hasDeltas() {
		return x.executeProgram()
	}
	expanded := registry.Instruction{Opcode: registry.OpcodeWriteRows, Words: slices.Clone(x.program.instructions[0].Words)}
	for words := range slices.Chunk(expanded.Words, 2) {
		row, err := x.expandDelta(rowformat.Row{StorageKey: words[0], Value: words[1]})
		if err != nil || row.Validate() != nil {
			x.reply.WriteError(errDeltaMismatch)
			return false
		}
		words[1] = row.Value
	}
	return x.executeWriteRows(&expanded)
}

func (x *executor) expandDelta(row rowformat.Row) (expanded rowformat.Row, err error) {
	if !row.AcceptsDelta() {
		return row, nil
	}
	stored := rowformat.Row{StorageKey: row.StorageKey}
	stored.Value, _ = x.state.Get(row.StorageKey)
	row.Value, err = rowformat.ApplyDelta(stored.GetDeltaBase(), row.Value)
	return row, err
}
