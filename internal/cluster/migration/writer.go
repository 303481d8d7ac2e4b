// Package migration copies the rows of hash slots into a partition, or deletes them, through its log.
package migration

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// maxResendCount bounds how often in a row the pending steps are sent again after an error, and maxOverloadResendCount after -OVERLOADED.
	maxResendCount, maxOverloadResendCount = 3, 12
	// overloadResendDelay precedes a resend after -OVERLOADED, so that the backlog can end.
	overloadResendDelay = 200 * time.Millisecond
)

// window bounds the unanswered steps of a Writer.
type window struct{ stepCount, byteCount int }

var (
	// unpacedWindow is for the last changes of slots. It leaves clients' writes most of the partition's processor and links.
	unpacedWindow = window{64, 1 << 20}
	// Paced steps are sent at once within minPacedWindow, and at the Pacer's rate within maxPacedWindow.
	minPacedWindow, maxPacedWindow = window{8, 512 << 10}, window{1024, 24 << 20}
)

func (w window) isBelow(limit window) bool {
	return w.stepCount < limit.stepCount && w.byteCount < limit.byteCount
}

// Writer sends the steps of one attempt. After an error it must not be used.
type Writer struct {
	// TokenRebase applies to each stored row.
	TokenRebase rowformat.TokenRebase

	submit func(operation command.Operation, done func(reply []byte))
	last   command.SlotMigrationStep
	unsent command.StepBatch
	// pending has the steps that are not known to have taken effect. The first inFlight.stepCount of them await a reply.
	pending     []pendingStep
	inFlight    window
	rowCount    int
	resendCount int    // since the last step that has taken effect
	pacer       *Pacer // nil outside WritePaced
	// hasDeltaMismatch is set once the partition has lacked the base of a delta. All rows are then sent whole.
	hasDeltaMismatch bool
}

type pendingStep struct {
	step  command.SlotMigrationStep
	rows  command.StepBatch
	reply chan stepReply
}

func (p *pendingStep) getCost() int { return p.rows.GetSentBytes() + rowCost*p.rows.CountRows() }

type stepReply struct {
	text        string
	arrivalTime time.Time
	latency     time.Duration
}

// NewWriter returns a Writer that continues after last. submit passes operations to one partition, in order.
func NewWriter(last command.SlotMigrationStep, submit func(operation command.Operation, done func(reply []byte))) *Writer {
	return &Writer{submit: submit, last: last}
}

// GetLastStep returns the step that was sent last.
func (w *Writer) GetLastStep() command.SlotMigrationStep { return w.last }

// GetRowCount returns the number of rows that have been sent, deletions included.
func (w *Writer) GetRowCount() int { return w.rowCount }

// Start sends step 0. It returns false and no error if the slot migration has finished already.
func (w *Writer) Start(ctx context.Context) (isStarted bool, err error) {
	first := pendingStep{step: w.last}
	w.sendStep(&first)
	select {
	case <-ctx.Done():
		return false, ctx.Err()
	case reply := <-first.reply:
		if reply.text != command.ReplyStepApplied && reply.text != command.ReplySlotMigrationFinished {
			return false, fmt.Errorf("step 0 was answered with %q", reply.text)
		}
		return reply.text == command.ReplyStepApplied, nil
	}
}

// WriteDifference turns a copy of the attempt's slots as they are in older into one as they are in newer. A nil
// scanner has no rows. The last rows are sent by SendRows, Flush or Finish, one of which must precede another call.
func (w *Writer) WriteDifference(ctx context.Context, older, newer rowformat.RowScanner) error {
	return w.writeSelectedRows(ctx, older, newer, func(rowformat.Row) bool { return true })
}

// WritePaced is WriteDifference and Flush for many rows, for which no command waits.
func (w *Writer) WritePaced(ctx context.Context, pacer *Pacer, older, newer rowformat.RowScanner) error {
	pacer.startWriter()
	w.pacer = pacer
	defer func() { w.pacer = nil }()
	if err := w.WriteDifference(ctx, older, newer); err != nil {
		return err
	}
	return w.Flush(ctx)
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

// WriteRows stores rows, or deletes those without a value. No other call may write the same rows before the next SendRows.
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

// SendRows sends the last rows, and does not wait until they have taken effect.
func (w *Writer) SendRows(ctx context.Context) error {
	if w.unsent.IsEmpty() {
		return nil
	}
	return w.sendRows(ctx, command.SlotOpen)
}

// Flush returns once all rows have taken effect.
func (w *Writer) Flush(ctx context.Context) error {
	err := w.SendRows(ctx)
	for err == nil && len(w.pending) > 0 {
		if err = w.receiveReply(ctx, nil); err == nil {
			err = w.sendPendingSteps(ctx)
		}
	}
	return err
}

// Finish is Flush with a last step, which gives the slots the state result.
func (w *Writer) Finish(ctx context.Context, result command.SlotState) error {
	if err := w.sendRows(ctx, result); err != nil {
		return err
	}
	return w.Flush(ctx)
}

func (w *Writer) sendRows(ctx context.Context, result command.SlotState) error {
	w.last.Sequence, w.last.Result = w.last.Sequence+1, result
	w.pending = append(w.pending, pendingStep{step: w.last, rows: w.unsent})
	w.unsent, w.rowCount = command.StepBatch{}, w.rowCount+w.unsent.CountRows()
	return w.sendPendingSteps(ctx)
}

func (w *Writer) sendStep(p *pendingStep) {
	replies, sendTime := make(chan stepReply, 1), time.Now()
	p.reply = replies
	w.submit(p.rows.CompileStep(p.step, !w.hasDeltaMismatch), func(reply []byte) {
		now := time.Now()
		replies <- stepReply{string(reply), now, now.Sub(sendTime)}
	})
}

// sendPendingSteps returns once every pending step is in flight.
func (w *Writer) sendPendingSteps(ctx context.Context) error {
	for w.inFlight.stepCount < len(w.pending) {
		maySend, isDue := w.checkWindow()
		if !maySend {
			if err := w.receiveReply(ctx, isDue); err != nil {
				return err
			}
			continue
		}
		next := &w.pending[w.inFlight.stepCount]
		w.sendStep(next)
		w.inFlight = window{w.inFlight.stepCount + 1, w.inFlight.byteCount + next.rows.GetSentBytes()}
		if w.pacer != nil {
			w.pacer.recordSend(time.Now(), next)
		}
	}
	return nil
}

// checkWindow reports whether a step may be sent now. If not, isDue is nil or signals when the Pacer allows one.
func (w *Writer) checkWindow() (maySend bool, isDue <-chan time.Time) {
	switch {
	case w.pacer == nil:
		return w.inFlight.isBelow(unpacedWindow), nil
	case w.inFlight.isBelow(minPacedWindow):
		return true, nil
	case !w.inFlight.isBelow(maxPacedWindow) || w.resendCount > 0 || len(w.pending[0].reply) > 0:
		return false, nil
	}
	if delay := time.Until(w.pacer.nextSendTime); delay > 0 {
		return false, time.After(delay)
	}
	return true, nil
}

// receiveReply handles the reply to the oldest pending step, unless timeout comes first.
func (w *Writer) receiveReply(ctx context.Context, timeout <-chan time.Time) error {
	var reply stepReply
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-timeout:
		return nil
	case reply = <-w.pending[0].reply:
	}
	switch isOverloaded := strings.HasPrefix(reply.text, "-OVERLOADED"); {
	case reply.text == command.ReplyStepApplied:
		w.inFlight = window{w.inFlight.stepCount - 1, w.inFlight.byteCount - w.pending[0].rows.GetSentBytes()}
		if w.pacer != nil {
			w.pacer.recordReply(reply.arrivalTime, reply.latency, w.pending[0].getCost())
		}
		w.pending[0] = pendingStep{}
		w.pending, w.resendCount = w.pending[1:], 0
	case w.resendCount >= maxResendCount && !isOverloaded || w.resendCount >= maxOverloadResendCount:
		return fmt.Errorf("step %d was answered with %q", w.pending[0].step.Sequence, reply.text)
	default:
		w.hasDeltaMismatch = w.hasDeltaMismatch || reply.text == command.ReplyDeltaMismatch
		if w.inFlight, w.resendCount = (window{}), w.resendCount+1; w.pacer != nil {
			w.pacer.reduceRate(0)
		}
		if isOverloaded {
			return timer.SleepFor(ctx, overloadResendDelay)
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
