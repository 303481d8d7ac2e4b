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
	"github.com/vurelia/onetrip/internal/consensus/replica"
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
	// maxPauseTime ends an attempt that has fenced its slots. The next one continues it.
	maxPauseTime = time.Minute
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
			running.Go(func() { m.moveDepartingSlots(moveContext, ctx, local) })
		}
	}
}

func (m *Migrator) moveDepartingSlots(ctx, nodeContext context.Context, source *partition.Partition) {
	watchdog := source.StartWatchdog("handover", slotMigrationTimeout)
	// A blocked attempt outlives ctx, and must not end a later term of this coordinator.
	context.AfterFunc(ctx, func() { source.StopWatchdog(watchdog) })
	ctx = partition.WithProgressCallback(ctx, watchdog.RecordProgress)
	for ctx.Err() == nil {
		watchdog.RecordProgress()
		ownership, err := source.GetOwnership(ctx)
		if err == nil && len(ownership.Departing) > 0 && (!ownership.RestorePhase.IsRestoring() || len(ownership.GetFencedSlots()) > 0) {
			limits := migration.GetLimits(m.Views.ClusterVersion.Get())
			attempt := mover{Migrator: m, source: source, ownership: ownership, limits: limits, watchdog: watchdog, nodeContext: nodeContext}
			if err = attempt.moveSlots(ctx); err == nil {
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

// startAttempt starts an attempt at the local replica, on those of the slots on which none has finished, and passes a barrier.
// The writer is nil if there is no such slot or, with IsImport, if there is any other.
func (m *Migrator) startAttempt(ctx context.Context, local *partition.Partition, arguments slotowner.Arguments) (*migration.Writer, *slotmap.Ownership, error) {
	if _, err := local.GetOwnership(ctx); err != nil { // A replica that does not serve could not finish.
		return nil, nil, err
	}
	for slots := arguments.Slots; len(slots) > 0; {
		writer := m.newRowWriter(ctx, arguments.Partition, command.SlotMigrationStep{Slots: slots, Attempt: rand.Uint64() | 1})
		isStarted, err := writer.Start(ctx)
		if err != nil || !isStarted && arguments.IsImport {
			return nil, nil, err
		}
		ownership, err := slotowner.ReadLocalOwnership(ctx, local, arguments)
		if err != nil {
			return nil, nil, err
		} else if isStarted {
			return writer, ownership, nil
		}
		// Step 0 is refused if any slot is finished, and the slots may be of several batches (rule 12).
		err = local.UseSnapshot(ctx, order.Position{}, func(snapshot *statemachine.Snapshot) error {
			slots = command.SelectUnfinishedSlots(snapshot, slots)
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return nil, nil, nil
}

// clearSlots calls startAttempt, and deletes the rows that the partition has of the attempt's slots, other than
// the buckets that match a summary. It returns nil if no attempt has started.
func (m *Migrator) clearSlots(ctx context.Context, local *partition.Partition, arguments slotowner.Arguments) (*clearedSlots, error) {
	if len(arguments.Slots) == 0 || arguments.Summary != nil && len(arguments.Summary.Digests) == 0 {
		return nil, fmt.Errorf("%w: no slots to clear, or a summary without buckets", admin.ErrInvalid)
	}
	writer, ownership, err := m.startAttempt(ctx, local, arguments)
	if writer == nil {
		return nil, err
	}
	if ownership.IsClosed && arguments.IsImport {
		return nil, fmt.Errorf("%w: partition %d is being retired", admin.ErrInvalid, arguments.Partition)
	}
	var buckets []migration.Bucket
	err = local.UseSnapshot(ctx, order.Position{}, func(snapshot *statemachine.Snapshot) error {
		rows := watchScans(ctx, snapshot)
		if arguments.Summary == nil {
			return writer.WritePaced(ctx, m.limitToLinks(new(migration.Pacer)), rows, nil)
		}
		buckets = arguments.Summary.FindDifferences(rows, writer.GetLastStep().Slots)
		return writer.WriteBuckets(ctx, arguments.Summary, rows, nil, buckets)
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

// limitToLinks returns pacer, with a rate that leaves a third of the longest link's replication window to clients' writes.
func (m *Migrator) limitToLinks(pacer *migration.Pacer) *migration.Pacer {
	const acknowledgementDelay = 25 * time.Millisecond
	roundTrips, _, _ := m.Monitor.GetRoundTrips()
	longest, windowBytes := slices.Max(slices.Concat(roundTrips...)), replica.NewLimits(m.Views.GetCluster().StatusInterval).WindowBytes
	pacer.MaxByteRate = float64(windowBytes) * 2 / 3 / (longest + acknowledgementDelay).Seconds()
	return pacer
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
