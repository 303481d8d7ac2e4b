// Package migrator moves the departing slots of each partition whose coordinator is on this node. Every step is
// safe if another node runs it too, or repeats it after a crash. docs/safety.md has the rules.
package migrator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/migration"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

const (
	methodClearSlots rpc.Method = "clear-slots"
	methodAdoptSlots rpc.Method = "adopt-slots"

	// RetryDelay follows a failed attempt.
	RetryDelay = 500 * time.Millisecond
	// slotMigrationTimeout is that of a slot migration's Watchdog. The longest step is a call to a silent node.
	slotMigrationTimeout = rpc.MaxDialTimeout + transport.StreamIdleTimeout
	// A copy of unfenced slots is repeated for the rows that changed meanwhile, until a pass takes less than
	// maxFinalPassTime or there have been maxCopyPasses.
	maxFinalPassTime = 2 * time.Second
	maxCopyPasses    = 4
)

var (
	errOwnershipChanged = errors.New("the departing slots have changed")
	errRestoring        = errors.New("no slot moves until the restore has finished")
)

// Dependencies are the parts of a node that the Migrator uses.
type Dependencies struct {
	Logger  *slog.Logger
	Monitor *clock.Monitor
	Router  *router.Router
	Views   *view.Holder
	Calls   *rpc.Endpoint
	// TokenRetention is the cluster's token_retention.
	TokenRetention time.Duration
}

// Migrator runs both sides of the slot migrations of one node.
type Migrator struct {
	Dependencies
	// movers has, for each replica for which moveDepartingSlots runs, the function that ends it.
	movers map[*partition.Partition]context.CancelFunc
}

// New returns the Migrator of a node, and registers its call methods.
func New(dependencies Dependencies) *Migrator {
	m := &Migrator{Dependencies: dependencies}
	m.movers = map[*partition.Partition]context.CancelFunc{}
	m.registerMethods()
	return m
}

func (m *Migrator) registerMethods() {
	slotowner.AddMethod(m.Calls, methodClearSlots, m.clearSlots)
	slotowner.AddMethod(m.Calls, methodAdoptSlots, serveAdoptSlots)
}

// UpdateMovers runs moveDepartingSlots for exactly the replicas that coordinate a partition with departing slots.
// Only one goroutine may call it.
func (m *Migrator) UpdateMovers(ctx context.Context, running *sync.WaitGroup) {
	var sources []*partition.Partition
	for _, local := range m.Views.GetPartitions() {
		if status := local.GetStatus(); status.IsCoordinator && len(status.Configuration.Ownership.Departing) > 0 {
			sources = append(sources, local)
		}
	}
	for local, cancel := range m.movers {
		if !slices.Contains(sources, local) {
			cancel()
			delete(m.movers, local)
		}
	}
	for _, local := range sources {
		if m.movers[local] == nil {
			moveContext, cancel := context.WithCancel(ctx)
			m.movers[local] = cancel
			running.Go(func() { m.moveDepartingSlots(moveContext, local) })
		}
	}
}

func (m *Migrator) moveDepartingSlots(ctx context.Context, source *partition.Partition) {
	watchdog := source.StartWatchdog("handover", slotMigrationTimeout)
	// A blocked attempt outlives ctx, and must not end a later term of this coordinator.
	context.AfterFunc(ctx, func() { source.StopWatchdog(watchdog) })
	ctx = partition.WithProgressCallback(ctx, watchdog.RecordProgress)
	for ctx.Err() == nil {
		watchdog.RecordProgress()
		ownership, err := source.GetOwnership(ctx)
		if err == nil && len(ownership.Departing) > 0 && (!ownership.RestorePhase.IsRestoring() || len(ownership.GetFencedSlots()) > 0) {
			if err = m.moveBatch(ctx, source, ownership); err == nil {
				watchdog.RecordAttempt(true)
				continue
			}
		}
		if err != nil && ctx.Err() == nil {
			m.Logger.Warn("a handover of slots failed; it will be repeated", "partition", source.GetStatus().Configuration.Ownership.Self, "error", err)
			watchdog.RecordAttempt(false)
		}
		_ = timer.SleepFor(ctx, RetryDelay) // The loop checks ctx.
	}
}

// moveBatch hands over the fenced slots or, if there are none, the next departing ones.
func (m *Migrator) moveBatch(ctx context.Context, source *partition.Partition, ownership *slotmap.Ownership) error {
	batch := ownership.GetFencedSlots()
	isFenced := len(batch) > 0
	var err error
	if isFenced {
		err = source.WaitUntilFenced(ctx, ownership.Revision, batch)
	} else {
		// The retirement of a partition must be able to see a departure before it starts. The end of the last batch need not be settled.
		err = source.WaitUntilSettled(ctx, func(settled *slotmap.Ownership) bool {
			return settled.Revision >= ownership.Revision || settled.Revision+1 == ownership.Revision && settled.HasDepartures(ownership.Departing)
		})
	}
	if err != nil {
		return err
	}
	snapshot, err := source.OpenView(ctx, statemachine.ViewOptions{})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var summary *migration.Summary
	if isFenced {
		summary = migration.SummarizeRows(watchScans(ctx, snapshot), batch, rand.Uint64())
	} else {
		batch = migration.SelectBatch(watchScans(ctx, snapshot), ownership.Departing, int(ownership.BatchSize))
	}
	destination, callTime := batch[0].Owner, m.Monitor.ReadInterval()
	cleared, err := slotowner.CallMethod[*clearedSlots](ctx, m.Calls, methodClearSlots, slotowner.Arguments{Partition: destination, Slots: batch, IsImport: !isFenced, Summary: summary})
	switch {
	case !isFenced && (errors.Is(err, admin.ErrInvalid) || errors.Is(err, view.ErrNoPartition)):
		m.Logger.Warn("abandoning the handover of slots to a retired partition", "partition", ownership.Self, "destination", destination)
		return abandonDepartures(ctx, source, destination)
	case err != nil:
		return err
	case cleared != nil && isFenced:
		err = m.resumeImport(ctx, source, snapshot, cleared)
	case cleared != nil:
		if err = checkSameClusterTime(callTime, order.Interval{Earliest: cleared.Earliest, Latest: cleared.Latest}, m.Monitor.ReadInterval()); err == nil {
			err = m.importSlots(ctx, source, cleared.Step)
		}
	case !isFenced:
		err = errOwnershipChanged
	}
	if err != nil {
		return err
	}
	return m.finishBatch(ctx, source, slotowner.Arguments{Partition: ownership.Self, Slots: batch})
}

// importSlots copies the rows of unfenced slots to the destination, fences them and copies what has changed.
func (m *Migrator) importSlots(ctx context.Context, source *partition.Partition, step command.SlotMigrationStep) error {
	snapshot, err := source.OpenView(ctx, statemachine.ViewOptions{TrackedSlots: step.Slots})
	if err != nil {
		return err
	}
	defer func() { snapshot.Close() }()
	writer, start := m.newImportWriter(ctx, source, snapshot, step), time.Now()
	if err := writer.WriteDifference(ctx, nil, watchScans(ctx, snapshot)); err != nil {
		return err
	}
	for passCount, isFenced := 1, false; !isFenced; passCount++ {
		if err := writer.Flush(ctx); err != nil {
			return err
		}
		if err := source.WaitUntilUnblocked(ctx, step.Slots); err != nil { // A fence would extend the outage of some keys to all slots.
			return err
		}
		if isFenced = time.Since(start) < maxFinalPassTime || passCount == maxCopyPasses; isFenced {
			if err := fenceSlots(ctx, source, step.Slots); err != nil {
				return err
			}
		}
		start = time.Now()
		newer, err := source.OpenView(ctx, statemachine.ViewOptions{TrackedSlots: step.Slots, Previous: snapshot})
		if err != nil {
			return err
		}
		err = writeChanges(ctx, writer, snapshot, newer)
		snapshot.Close()
		if snapshot = newer; err != nil {
			return err
		}
	}
	return m.finishImport(ctx, writer, start)
}

// writeChanges reads only the rows that older has seen change, so that the pause of a slot does not grow with its keys or tokens.
func writeChanges(ctx context.Context, writer *migration.Writer, older, newer *statemachine.Snapshot) error {
	olderRows, newerRows := watchScans(ctx, older), watchScans(ctx, newer)
	if changedKeys, isComplete := older.ListChangedKeys(); isComplete {
		olderRows, newerRows = rowformat.SelectRecords(olderRows, changedKeys), rowformat.SelectRecords(newerRows, changedKeys)
		if err := writer.WriteRows(ctx, older.ListChangedTokens()); err != nil {
			return err
		}
	}
	return writer.WriteDifference(ctx, olderRows, newerRows)
}

// resumeImport completes an earlier attempt's copy of fenced slots, whose final rows are in snapshot.
func (m *Migrator) resumeImport(ctx context.Context, source *partition.Partition, snapshot *statemachine.Snapshot, cleared *clearedSlots) error {
	writer, start := m.newImportWriter(ctx, source, snapshot, cleared.Step), time.Now()
	if err := writer.WriteBuckets(ctx, nil, watchScans(ctx, snapshot), cleared.Buckets); err != nil {
		return err
	}
	return m.finishImport(ctx, writer, start)
}

// finishImport sends the step that lets the destination serve the slots. Their last pass began at passStart.
func (m *Migrator) finishImport(ctx context.Context, writer *migration.Writer, passStart time.Time) error {
	err := writer.Finish(ctx, command.SlotImported)
	if slots := writer.GetLastStep().Slots; err == nil {
		m.Logger.Info("handed slots over", "destination", slots[0].Owner, "first_slot", slots[0].First,
			"slot_count", slots.CountSlots(), "final_pass_time", time.Since(passStart))
	}
	return err
}

// fenceSlots returns once the source's last checkpoint has the final rows of batch (rule 11).
func fenceSlots(ctx context.Context, source *partition.Partition, batch slotmap.Table) error {
	changed, err := source.UpdateOwnership(ctx, func(o *slotmap.Ownership) (bool, error) {
		fenced := o.GetFencedSlots()
		switch {
		case slices.Equal(fenced, batch):
			return false, nil
		case len(fenced) > 0 || !o.HasDepartures(batch):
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
	return source.WaitUntilFenced(ctx, changed.Revision, batch)
}

// finishBatch follows the import of batch.Slots. batch.Partition is their source.
func (m *Migrator) finishBatch(ctx context.Context, source *partition.Partition, batch slotowner.Arguments) error {
	adopted := make(chan error, 1)
	go func() {
		_, err := slotowner.CallMethod[struct{}](ctx, m.Calls, methodAdoptSlots, slotowner.Arguments{Partition: batch.Slots[0].Owner, Slots: batch.Slots})
		adopted <- err
	}()
	cleared, err := m.clearSlots(ctx, source, batch)
	if cleared != nil {
		err = m.newRowWriter(ctx, batch.Partition, cleared.Step).Finish(ctx, command.SlotPurged)
	}
	if err = errors.Join(err, <-adopted); err != nil {
		return err
	}
	_, err = source.UpdateOwnership(ctx, func(o *slotmap.Ownership) (bool, error) {
		if !o.HasDepartures(batch.Slots) {
			return false, nil
		}
		o.Departing = o.Departing.SelectSlots(func(slot slotmap.Run) bool { return !batch.Slots.HasRun(slot) })
		return true, nil
	})
	return err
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

// clearedSlots is the result of clearSlots.
type clearedSlots struct {
	// Step is the attempt's last one.
	Step command.SlotMigrationStep `json:"step"`
	// Buckets are those that differed from the call's summary, if it had one.
	Buckets []migration.Bucket `json:"buckets,omitempty"`
	// Earliest and Latest are from the interval of the replica's node.
	Earliest order.Timestamp `json:"earliest"`
	Latest   order.Timestamp `json:"latest"`
}

// clearSlots starts an attempt on slots at the local replica, and deletes the rows that its partition has of them, other than
// the buckets that match a summary. It returns nil if an earlier attempt has finished.
func (m *Migrator) clearSlots(ctx context.Context, local *partition.Partition, arguments slotowner.Arguments) (*clearedSlots, error) {
	if len(arguments.Slots) == 0 {
		return nil, fmt.Errorf("%w: no slots to clear", admin.ErrInvalid)
	}
	if _, err := local.GetOwnership(ctx); err != nil { // A replica that does not serve could not finish.
		return nil, err
	}
	writer := m.newRowWriter(ctx, arguments.Partition, command.SlotMigrationStep{Slots: arguments.Slots, Attempt: rand.Uint64() | 1})
	if isStarted, err := writer.Start(ctx); !isStarted {
		return nil, err
	}
	ownership, err := slotowner.ReadLocalOwnership(ctx, local, arguments)
	if err != nil {
		return nil, err
	}
	if ownership.IsClosed && arguments.IsImport {
		return nil, fmt.Errorf("%w: partition %d is being retired", admin.ErrInvalid, arguments.Partition)
	}
	var buckets []migration.Bucket
	err = local.UseSnapshot(ctx, order.Position{}, func(snapshot *statemachine.Snapshot) error {
		rows := watchScans(ctx, snapshot)
		if arguments.Summary == nil {
			return writer.WriteDifference(ctx, rows, nil)
		}
		buckets = arguments.Summary.FindDifferences(rows, arguments.Slots)
		return writer.WriteBuckets(ctx, rows, nil, buckets)
	})
	if err == nil {
		err = writer.Flush(ctx)
	}
	if err != nil {
		return nil, err
	}
	now := m.Monitor.ReadInterval()
	return &clearedSlots{writer.GetLastStep(), buckets, now.Earliest, now.Latest}, nil
}

func serveAdoptSlots(ctx context.Context, local *partition.Partition, arguments slotowner.Arguments) (struct{}, error) {
	return struct{}{}, local.AdoptSlots(ctx, arguments.Slots)
}

func (m *Migrator) newRowWriter(ctx context.Context, target placement.PartitionID, last command.SlotMigrationStep) *migration.Writer {
	session := rand.Uint64() | 1<<63 // Client connections count from 1.
	return migration.NewWriter(last, func(operation command.Operation, done func(reply []byte)) {
		partition.GetProgressCallback(ctx)()
		m.Router.SubmitTo(target, session, operation, done)
	})
}

// newImportWriter returns the writer that copies the slots of last from snapshot, or from a later one of source.
func (m *Migrator) newImportWriter(ctx context.Context, source *partition.Partition, snapshot *statemachine.Snapshot, last command.SlotMigrationStep) *migration.Writer {
	writer := m.newRowWriter(ctx, last.Slots[0].Owner, last)
	writer.TokenRebase = rowformat.NewTokenRebase(snapshot, m.Monitor.ReadInterval().Earliest, source.GetTokenJumpTime(), m.TokenRetention)
	return writer
}

// watchScans returns a scanner of rows that reports each row as progress.
func watchScans(ctx context.Context, rows rowformat.RowScanner) rowformat.RowScanner {
	recordProgress := partition.GetProgressCallback(ctx)
	return rowformat.ScanFunc(func(from, to []byte, visit func(storageKey, value []byte) bool) {
		rows.Scan(from, to, func(storageKey, value []byte) bool {
			recordProgress()
			return visit(storageKey, value)
		})
	})
}

// checkSameClusterTime returns an error unless remote, which another node read between before and after, is on the
// same cluster time. Nodes without a partition in common exchange no probes, so only some may have seen a step (rule S5).
func checkSameClusterTime(before, remote, after order.Interval) error {
	if after.Latest == 0 || remote.Latest == 0 {
		return errors.New("the source or the destination has no upper bound of its cluster time yet")
	}
	if remote.Earliest.Sub(after.Latest) > clock.MaxFollowedStep || before.Earliest.Sub(remote.Latest) > clock.MaxFollowedStep {
		return fmt.Errorf("the cluster time of the destination differs by %v; run 'onetrip accept-time' once the wall clocks are right", remote.Earliest.Sub(before.Earliest).Round(time.Second))
	}
	// An open interval can contain a later cluster time. Closed ones that pass the check above have closer lower ends.
	const maxLowerEndGap = 2 * clock.MaxFollowedStep
	if gap := max(remote.Earliest.Sub(after.Earliest), before.Earliest.Sub(remote.Earliest)); gap > maxLowerEndGap {
		return fmt.Errorf("the lower bounds of the cluster times of the source and the destination differ by %v; repair the wall clocks, or start the nodes that are down", gap.Round(time.Second))
	}
	return nil
}
