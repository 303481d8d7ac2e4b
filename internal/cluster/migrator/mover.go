package migrator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/migration"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// This file is the source's side. Batches pass through four stages, each of which works on one at a time:
//
//	prepare    select the slots, and empty them at the destination
//	copy       send a snapshot of their rows
//	hand over  send what has changed, fence the slots, and send the last changes
//	finish     have the destination adopt them, and delete the rows

// A copy of unfenced slots is repeated for the rows that changed meanwhile, until a pass takes less than
// maxFinalPassTime or there have been maxChangePasses.
const (
	maxFinalPassTime = 2 * time.Second
	maxChangePasses  = 3
)

var (
	errOwnershipChanged = errors.New("the departing slots have changed")
	errRestoring        = errors.New("no slot moves until the restore has finished")
)

// mover moves the departing slots of one Ownership, until they have left or a step fails.
type mover struct {
	*Migrator
	source    *partition.Partition
	ownership *slotmap.Ownership
	limits    migration.Limits
	watchdog  *partition.Watchdog
	// nodeContext ends only when the node stops. A pause of slots is shorter if a former coordinator ends it.
	nodeContext context.Context
	// imported has the fenced slots that the destination is known to serve. It belongs to the stage that hands over.
	imported slotmap.Table

	mutex sync.Mutex
	// finished has the slots that are adopted and purged. They leave the departing ones with the next fence, which saves an epoch.
	finished slotmap.Table
}

// slotCopy is a batch whose rows in snapshot have been sent to writer.
type slotCopy struct {
	writer   *migration.Writer
	snapshot *statemachine.Snapshot
}

// moveSlots finishes the fenced slots or, if there are none, moves all departing ones.
func (m *mover) moveSlots(ctx context.Context) (err error) {
	if fenced := m.ownership.GetFencedSlots(); len(fenced) > 0 {
		err = m.resumeFencedSlots(ctx, fenced)
	} else {
		err = m.runStages(ctx)
	}
	_, updateErr := m.source.UpdateOwnership(ctx, func(o *slotmap.Ownership) (bool, error) { return m.removeFinishedSlots(o), nil })
	return errors.Join(err, updateErr)
}

func (m *mover) runStages(ctx context.Context) error {
	// The retirement of a partition must be able to see a departure before it starts. The end of the last batch need not be settled.
	err := m.source.WaitUntilSettled(ctx, func(settled *slotmap.Ownership) bool {
		return settled.Revision >= m.ownership.Revision || settled.Revision+1 == m.ownership.Revision && settled.HasDepartures(m.ownership.Departing)
	})
	if err != nil {
		return err
	}
	stages, ctx := errgroup.WithContext(ctx)
	prepared, copied, imported := make(chan command.SlotMigrationStep), make(chan *slotCopy), make(chan slotmap.Table)
	stages.Go(func() error { defer close(prepared); return m.prepareBatches(ctx, prepared) })
	stages.Go(func() error { defer close(copied); return m.copyBatches(ctx, prepared, copied) })
	stages.Go(func() error { defer close(imported); return m.handOverBatches(ctx, copied, imported) })
	stages.Go(func() error { return m.finishBatches(ctx, imported) })
	return stages.Wait()
}

func sendToStage[T any](ctx context.Context, stage chan<- T, batch T) error {
	select {
	case stage <- batch:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *mover) prepareBatches(ctx context.Context, prepared chan<- command.SlotMigrationStep) error {
	for remaining, limits := m.ownership.Departing, m.limits.ReduceForFirstBatch(); len(remaining) > 0; limits = m.limits {
		var batch slotmap.Table
		err := m.source.UseSnapshot(ctx, order.Position{}, func(snapshot *statemachine.Snapshot) error {
			batch = limits.SelectBatch(watchScans(ctx, snapshot), remaining, int(m.ownership.BatchSize))
			return nil
		})
		if err != nil {
			return err
		}
		destination, callTime := batch[0].Owner, m.Monitor.ReadInterval()
		cleared, err := slotowner.CallMethod[*clearedSlots](ctx, m.Calls, methodClearSlots, slotowner.Arguments{Partition: destination, Slots: batch, IsImport: true})
		switch {
		case errors.Is(err, admin.ErrInvalid) || errors.Is(err, view.ErrNoPartition):
			m.Logger.Warn("abandoning the handover of slots to a retired partition", "partition", m.ownership.Self, "destination", destination)
			return abandonDepartures(ctx, m.source, destination)
		case err != nil:
			return err
		case cleared == nil:
			return errOwnershipChanged
		}
		if err := checkSameClusterTime(callTime, order.Interval{Earliest: cleared.Earliest, Latest: cleared.Latest}, m.Monitor.ReadInterval()); err != nil {
			return err
		}
		if err := sendToStage(ctx, prepared, cleared.Step); err != nil {
			return err
		}
		remaining = remaining.Subtract(batch)
	}
	return nil
}

func (m *mover) copyBatches(ctx context.Context, prepared <-chan command.SlotMigrationStep, copied chan<- *slotCopy) error {
	var pacer migration.Pacer
	for step := range prepared {
		snapshot, err := m.source.OpenView(ctx, statemachine.ViewOptions{TrackedSlots: step.Slots})
		if err != nil {
			return err
		}
		writer := m.newImportWriter(ctx, m.source, snapshot, step)
		if err = writer.WritePaced(ctx, m.limitToLinks(&pacer), nil, watchScans(ctx, snapshot)); err == nil {
			err = sendToStage(ctx, copied, &slotCopy{writer, snapshot})
		}
		if err != nil {
			snapshot.Close()
			return err
		}
	}
	return nil
}

func (m *mover) handOverBatches(ctx context.Context, copied <-chan *slotCopy, imported chan<- slotmap.Table) error {
	for batch := range copied {
		slots, err := batch.writer.GetLastStep().Slots, m.handOverBatch(ctx, batch)
		switch batch.snapshot.Close(); {
		case err != nil:
		case m.limits.AllowsSeveralFences:
			m.imported, err = m.imported.Merge(slots), sendToStage(ctx, imported, slots)
		default:
			err = m.finishBatch(ctx, new(migration.Pacer), slots)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *mover) handOverBatch(ctx context.Context, batch *slotCopy) error {
	slots := batch.writer.GetLastStep().Slots
	for passCount, passTime := 0, maxFinalPassTime; passCount < maxChangePasses && passTime >= maxFinalPassTime; passCount++ {
		start := time.Now()
		if err := m.copyChanges(ctx, batch); err != nil {
			return err
		}
		if err := batch.writer.SendRows(ctx); err != nil { // The last ones arrive during the switch to the fence.
			return err
		}
		passTime = time.Since(start)
	}
	if err := m.source.WaitUntilUnblocked(ctx, slots); err != nil { // A fence would extend the outage of some keys to all slots.
		return err
	}
	ctx, cancel := context.WithTimeout(partition.WithProgressCallback(m.nodeContext, m.watchdog.RecordProgress), maxPauseTime)
	defer cancel()
	if err := m.fenceSlots(ctx, slots); err != nil {
		return err
	}
	start := time.Now()
	if err := m.copyChanges(ctx, batch); err != nil {
		return err
	}
	return m.finishImport(ctx, batch.writer, start)
}

// copyChanges replaces the snapshot of batch with a new one, and writes their difference.
func (m *mover) copyChanges(ctx context.Context, batch *slotCopy) error {
	older := batch.snapshot
	newer, err := m.source.OpenView(ctx, statemachine.ViewOptions{TrackedSlots: batch.writer.GetLastStep().Slots, Previous: older})
	if err != nil {
		return err
	}
	defer older.Close()
	batch.snapshot = newer
	return writeChanges(ctx, batch.writer, older, newer)
}

// writeChanges reads only the rows that older has seen change, so that the pause of a slot does not grow with its keys or tokens.
func writeChanges(ctx context.Context, writer *migration.Writer, older, newer *statemachine.Snapshot) error {
	olderRows, newerRows := watchScans(ctx, older), watchScans(ctx, newer)
	if changedKeys, isComplete := older.ListChangedKeys(); isComplete {
		olderRows, newerRows = rowformat.SelectRecords(olderRows, changedKeys), rowformat.SelectRecords(newerRows, changedKeys)
		if err := writer.WriteRows(ctx, older.ListChangedRows()); err != nil {
			return err
		}
	}
	return writer.WriteDifference(ctx, olderRows, newerRows)
}

// fenceSlots returns once the source's last checkpoint has the final rows of batch (rule 11).
func (m *mover) fenceSlots(ctx context.Context, batch slotmap.Table) error {
	changed, err := m.source.UpdateOwnership(ctx, func(o *slotmap.Ownership) (bool, error) {
		m.removeFinishedSlots(o)
		switch paused := o.GetFencedSlots().Subtract(m.imported); {
		case slices.Equal(paused, batch):
			return false, nil
		case len(paused) > 0 || !o.HasDepartures(batch):
			return false, errOwnershipChanged
		case o.RestorePhase.IsRestoring() || o.IsRestoreUnknown:
			return false, errRestoring
		}
		o.Table = o.Table.Merge(batch)
		return true, nil
	})
	if err != nil {
		return err
	}
	return m.source.WaitUntilFenced(ctx, changed.Revision, batch)
}

// finishImport sends the step that lets the destination serve the slots. Their last pass began at passStart.
func (m *mover) finishImport(ctx context.Context, writer *migration.Writer, passStart time.Time) error {
	err := writer.Finish(ctx, command.SlotImported)
	if slots := writer.GetLastStep().Slots; err == nil {
		m.Logger.Info("handed slots over", "destination", slots[0].Owner, "first_slot", slots[0].First,
			"slot_count", slots.CountSlots(), "row_count", writer.GetRowCount(), "final_pass_time", time.Since(passStart))
	}
	return err
}

func (m *mover) finishBatches(ctx context.Context, imported <-chan slotmap.Table) error {
	var pacer migration.Pacer
	for batch := range imported {
		if err := m.finishBatch(ctx, &pacer, batch); err != nil {
			return err
		}
	}
	return nil
}

// finishBatch follows the import of batch, which has one destination.
func (m *mover) finishBatch(ctx context.Context, pacer *migration.Pacer, batch slotmap.Table) error {
	adopted := make(chan error, 1)
	go func() {
		_, err := slotowner.CallMethod[struct{}](ctx, m.Calls, methodAdoptSlots, slotowner.Arguments{Partition: batch[0].Owner, Slots: batch})
		adopted <- err
	}()
	if err := errors.Join(m.purgeSlots(ctx, pacer, batch), <-adopted); err != nil {
		return err
	}
	m.watchdog.RecordAttempt(true)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.finished = m.finished.Merge(batch)
	return nil
}

// purgeSlots deletes the source's rows of imported slots. It leaves the token table's to expire, since deleting one reads
// the disk and frees nothing. An attempt that imports the slot again deletes them.
func (m *mover) purgeSlots(ctx context.Context, pacer *migration.Pacer, slots slotmap.Table) error {
	writer, _, err := m.startAttempt(ctx, m.source, slotowner.Arguments{Partition: m.ownership.Self, Slots: slots})
	if writer == nil {
		return err
	}
	return m.source.UseSnapshot(ctx, order.Position{}, func(snapshot *statemachine.Snapshot) error {
		if err := writer.WritePaced(ctx, m.limitToLinks(pacer), rowformat.OmitCompactTokens(watchScans(ctx, snapshot)), nil); err != nil {
			return err
		}
		return writer.Finish(ctx, command.SlotPurged)
	})
}

// removeFinishedSlots reports whether it has changed o.
func (m *mover) removeFinishedSlots(o *slotmap.Ownership) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := o.Departing
	o.Departing = previous.Subtract(m.finished)
	return !slices.Equal(o.Departing, previous)
}

// resumeFencedSlots continues after an earlier mover. It ends every pause before it purges.
func (m *mover) resumeFencedSlots(ctx context.Context, fenced slotmap.Table) error {
	if err := m.source.WaitUntilFenced(ctx, m.ownership.Revision, fenced); err != nil {
		return err
	}
	err := m.source.UseSnapshot(ctx, order.Position{}, func(snapshot *statemachine.Snapshot) error {
		// A purge follows the import, so the slots whose purge has not started are the only ones that can be paused.
		for _, batch := range command.SelectUnstartedSlots(snapshot, fenced).SplitByOwner() {
			if err := m.resumeImport(ctx, snapshot, batch); err != nil {
				return err
			}
		}
		return nil
	})
	for _, batch := range fenced.SplitByOwner() {
		if err == nil {
			err = m.finishBatch(ctx, new(migration.Pacer), batch)
		}
	}
	return err
}

// resumeImport completes any earlier attempts' copies of fenced slots, whose final rows are in snapshot.
func (m *mover) resumeImport(ctx context.Context, snapshot *statemachine.Snapshot, slots slotmap.Table) error {
	summary, start := m.limits.SummarizeRows(watchScans(ctx, snapshot), slots, rand.Uint64()), time.Now()
	cleared, err := slotowner.CallMethod[*clearedSlots](ctx, m.Calls, methodClearSlots, slotowner.Arguments{Partition: slots[0].Owner, Slots: slots, Summary: summary})
	if err != nil {
		return fmt.Errorf("resume the import into partition %d: %w", slots[0].Owner, err)
	} else if cleared == nil {
		return nil
	}
	writer := m.newImportWriter(ctx, m.source, snapshot, cleared.Step)
	if err := writer.WriteBuckets(ctx, summary, nil, watchScans(ctx, snapshot), cleared.Buckets); err != nil {
		return err
	}
	return m.finishImport(ctx, writer, start)
}

func abandonDepartures(ctx context.Context, source *partition.Partition, destination placement.PartitionID) error {
	_, err := source.UpdateOwnership(ctx, func(o *slotmap.Ownership) (bool, error) {
		remaining := o.Departing.SelectSlots(func(slot slotmap.Run) bool { return slot.Owner != destination || o.Table.HasRun(slot) })
		isChanged := !slices.Equal(remaining, o.Departing)
		o.Departing = remaining
		return isChanged, nil
	})
	return err
}
