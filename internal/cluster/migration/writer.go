// Package migration copies the rows of hash slots into a partition, or deletes them, through its log.
package migration

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// A Writer waits while it has maxPendingSteps or maxPendingBytes unanswered, so that clients' writes keep
	// most of the partition's window and processor.
	maxPendingSteps = 32
	maxPendingBytes = 1 << 20
	// maxResendCount bounds how often in a row the pending steps are sent again after an error.
	maxResendCount = 3

	// A batch ends at the slot that takes it to maxBatchRows or maxBatchBytes. Its rows are compared while it is
	// fenced, and copied again while it is fenced if the coordinator fails.
	maxBatchRows  = 32 << 10
	maxBatchBytes = 8 << 20
)

// SelectBatch returns the first slots of departing, which is not empty: from 1 to slotLimit, with one destination.
func SelectBatch(rows rowformat.RowScanner, departing slotmap.Table, slotLimit int) (batch slotmap.Table) {
	var slotCount, rowCount, byteCount int
	for slot := range departing.SelectOwner(departing[0].Owner).IterateSlots() {
		rowformat.ScanRows(rows, slot.First, slot.Last, func(row rowformat.Row) bool {
			rowCount, byteCount = rowCount+1, byteCount+row.GetSize()
			return rowCount < maxBatchRows
		})
		batch = batch.Append(slot)
		if slotCount++; slotCount >= slotLimit || rowCount >= maxBatchRows || byteCount >= maxBatchBytes {
			break
		}
	}
	return batch
}

// Writer sends the steps of one attempt. After an error it must not be used.
type Writer struct {
	// TokenRebase applies to each stored row.
	TokenRebase rowformat.TokenRebase

	submit       func(operation command.Operation, done func(reply []byte))
	last         command.SlotMigrationStep
	unsent       command.StepBatch
	pending      []pendingStep
	pendingBytes int
	// hasDeltaMismatch is set once the partition has lacked the base of a delta. All rows are then sent whole.
	hasDeltaMismatch bool
}

type pendingStep struct {
	step  command.SlotMigrationStep
	rows  command.StepBatch
	reply chan []byte
}

// NewWriter returns a Writer that continues after last. submit passes operations to one partition, in order.
func NewWriter(last command.SlotMigrationStep, submit func(operation command.Operation, done func(reply []byte))) *Writer {
	return &Writer{submit: submit, last: last}
}

// GetLastStep returns the step that was sent last.
func (w *Writer) GetLastStep() command.SlotMigrationStep { return w.last }

// Start sends step 0. It returns false and no error if the slot migration has finished already.
func (w *Writer) Start(ctx context.Context) (isStarted bool, err error) {
	first := pendingStep{step: w.last}
	w.sendStep(&first)
	reply, err := first.waitForReply(ctx)
	if err == nil && reply != command.ReplyStepApplied && reply != command.ReplySlotMigrationFinished {
		err = fmt.Errorf("step 0 was answered with %q", reply)
	}
	return reply == command.ReplyStepApplied, err
}

// WriteDifference turns a copy of the attempt's slots as they are in older into one as they are in newer. A nil
// scanner has no rows. The last rows are sent by Flush or Finish, one of which must precede another call.
func (w *Writer) WriteDifference(ctx context.Context, older, newer rowformat.RowScanner) error {
	return w.writeSelectedRows(ctx, older, newer, func(rowformat.Row) bool { return true })
}

func (w *Writer) writeSelectedRows(ctx context.Context, older, newer rowformat.RowScanner, isSelected func(rowformat.Row) bool) error {
	for _, run := range w.last.Slots {
		for row, previous := range iterateDifference(iterateRows(older, run), iterateRows(newer, run)) {
			if w.hasDeltaMismatch {
				previous = nil
			}
			if isSelected(row) && w.unsent.AddRow(w.TokenRebase.RebaseRow(row.Clone()), previous) {
				if err := w.sendRows(ctx, command.SlotOpen); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// WriteRows stores rows, or deletes those without a value. No other call may write the same rows before the next Flush.
func (w *Writer) WriteRows(ctx context.Context, rows []rowformat.Row) error {
	for _, row := range rows {
		if w.unsent.AddRow(w.TokenRebase.RebaseRow(row), nil) {
			if err := w.sendRows(ctx, command.SlotOpen); err != nil {
				return err
			}
		}
	}
	return nil
}

// Flush returns once all rows have taken effect.
func (w *Writer) Flush(ctx context.Context) error {
	if w.unsent.IsEmpty() {
		return w.waitForSteps(ctx, 0)
	}
	return w.Finish(ctx, command.SlotOpen)
}

// Finish is Flush with a last step, which gives the slots the state result.
func (w *Writer) Finish(ctx context.Context, result command.SlotState) error {
	if err := w.sendRows(ctx, result); err != nil {
		return err
	}
	return w.waitForSteps(ctx, 0)
}

func (w *Writer) sendRows(ctx context.Context, result command.SlotState) error {
	w.last.Sequence, w.last.Result = w.last.Sequence+1, result
	w.pending, w.pendingBytes = append(w.pending, pendingStep{step: w.last, rows: w.unsent}), w.pendingBytes+w.unsent.GetSentBytes()
	w.unsent = command.StepBatch{}
	w.sendStep(&w.pending[len(w.pending)-1])
	return w.waitForSteps(ctx, maxPendingSteps)
}

func (w *Writer) sendStep(p *pendingStep) {
	reply := make(chan []byte, 1)
	p.reply = reply
	w.submit(p.rows.CompileStep(p.step, !w.hasDeltaMismatch), func(received []byte) { reply <- bytes.Clone(received) })
}

func (p *pendingStep) waitForReply(ctx context.Context) (string, error) {
	select {
	case <-ctx.Done():
		return "", ctx.Err()
	case reply := <-p.reply:
		return string(reply), nil
	}
}

// waitForSteps returns once at most stepLimit steps and maxPendingBytes are pending.
func (w *Writer) waitForSteps(ctx context.Context, stepLimit int) error {
	for resendCount := 0; len(w.pending) > stepLimit || w.pendingBytes > maxPendingBytes; {
		reply, err := w.pending[0].waitForReply(ctx)
		switch {
		case err != nil:
			return err
		case reply == command.ReplyStepApplied:
			w.pendingBytes -= w.pending[0].rows.GetSentBytes()
			w.pending, resendCount = w.pending[1:], 0
		case resendCount == maxResendCount:
			return fmt.Errorf("step %d was answered with %q", w.pending[0].step.Sequence, reply)
		default:
			resendCount++
			w.hasDeltaMismatch = w.hasDeltaMismatch || reply == command.ReplyDeltaMismatch
			for index := range w.pending {
				w.sendStep(&w.pending[index])
			}
		}
	}
	return nil
}

// iterateRows yields the rows of run in ascending order of storage key. A row is valid until the next one.
func iterateRows(scanner rowformat.RowScanner, run slotmap.Run) iter.Seq[rowformat.Row] {
	return func(yield func(rowformat.Row) bool) {
		if scanner != nil {
			rowformat.ScanRows(scanner, run.First, run.Last, yield)
		}
	}
}

// iterateDifference yields each row of newer that older lacks or has with another value, with that value or nil, and each row that
// only older has, without its value.
func iterateDifference(older, newer iter.Seq[rowformat.Row]) iter.Seq2[rowformat.Row, []byte] {
	return func(yield func(rowformat.Row, []byte) bool) {
		getOld, stop := iter.Pull(older)
		defer stop()
		old, hasOld := getOld()
		yieldDeletions := func(limit []byte) bool {
			for ; hasOld && (limit == nil || bytes.Compare(old.StorageKey, limit) < 0); old, hasOld = getOld() {
				if !yield(rowformat.Row{StorageKey: old.StorageKey}, nil) {
					return false
				}
			}
			return true
		}
		for row := range newer {
			if !yieldDeletions(row.StorageKey) {
				return
			}
			if hasOld && bytes.Equal(old.StorageKey, row.StorageKey) {
				if !bytes.Equal(old.Value, row.Value) && !yield(row, old.Value) {
					return
				}
				old, hasOld = getOld()
			} else if !yield(row, nil) {
				return
			}
		}
		yieldDeletions(nil)
	}
}
