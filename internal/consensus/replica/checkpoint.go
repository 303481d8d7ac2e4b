package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	// checkpointInterval is the time between checkpoints while proposals execute.
	checkpointInterval = 20 * time.Millisecond
	// maxUnflushedBytes of payloads cause a store flush, before their rows reach the store's own bounds.
	maxUnflushedBytes = 40 << 20
)

// checkpointSchedule decides when stable results move to the store, and when the store is flushed.
//
// Invariant: at most one store flush is in flight.
type checkpointSchedule struct {
	writtenAt     time.Duration
	journalBytes  int   // after the last checkpoint
	isDeferred    bool  // a checkpoint waits for the running batch
	formatVersion uint8 // of the store's metadata

	storeFlushAt    time.Duration
	isFlushingStore bool
	// unflushedBytes is the size of the payloads that were added since the last store flush began.
	unflushedBytes int
}

func (s *checkpointSchedule) isCheckpointDue(now time.Duration, isActive bool) bool {
	return now-s.writtenAt >= checkpointInterval && isActive || now-s.writtenAt >= 10*checkpointInterval
}

// isStoreFlushDue bounds the log above the durable position, which stays in memory and which a restart loads.
func (s *checkpointSchedule) isStoreFlushDue(now time.Duration, limits *Limits) bool {
	return now-s.storeFlushAt >= limits.StoreFlushInterval || s.unflushedBytes > min(limits.RetainedBytes/2, maxUnflushedBytes)
}

func (s *checkpointSchedule) startStoreFlush(now time.Duration) {
	if s.isFlushingStore {
		failInvariant("a store flush starts at %v while that of %v is in flight", now, s.storeFlushAt)
	}
	s.isFlushingStore, s.storeFlushAt, s.unflushedBytes = true, now, 0
}

func (s *checkpointSchedule) finishStoreFlush() { s.isFlushingStore = false }

func (r *Replica) writeCheckpoint() {
	if r.checkpoints.isDeferred = r.executor.isBatchRunning; !r.executor.isBatchRunning && r.positions.raiseCheckpointed() {
		r.executor.machine.SetCompletePosition(r.GetCompletePosition())
		r.transactions.exchange.Rows.WriteChanges(r.executor.machine)
		r.executor.machine.Checkpoint(r.positions.stable, r.encodeCheckpointMetadata())
		r.checkpoints.journalBytes = r.executor.machine.GetJournalBytes()
	}
	r.checkpoints.writtenAt = r.now.Monotonic
}

// checkpointStore moves stable results to the store, and reports whether the store should be flushed.
func (r *Replica) checkpointStore() bool {
	joinPosition, _ := r.getJoinPosition()
	isFlushDue := r.checkpoints.isStoreFlushDue(r.now.Monotonic, &r.limits) ||
		r.positions.durable.IsBefore(joinPosition) && !r.positions.stable.IsBefore(joinPosition)
	shouldFlush := isFlushDue && !r.checkpoints.isFlushingStore && r.positions.durable.IsBefore(r.positions.stable)
	if shouldFlush || r.checkpoints.isCheckpointDue(r.now.Monotonic, r.cadence.isActive(r.now)) {
		r.writeCheckpoint()
		r.scheduler.DropLingeringStates(r.positions.stable, r.now.Monotonic)
		r.flush.output.Record = r.epochs.archiveProposals(r.positions.stable, r.flush.output.Record) // The record is encoded later.
	}
	if shouldFlush {
		r.checkpoints.startStoreFlush(r.now.Monotonic)
	}
	return shouldFlush
}

// NotifyDurable answers Output.ShouldFlushStore: the checkpoint at position now survives a power loss.
func (r *Replica) NotifyDurable(position order.Position) {
	r.checkpoints.finishStoreFlush()
	r.positions.raiseDurable(position)
	r.transactions.inputLog.DiscardThrough(position)
}
