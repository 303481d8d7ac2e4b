package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// flushPipeline follows a flush from its Output to its sync.
//
// Invariant: at most one flush is in flight, so that output belongs to the driver while isSyncing.
type flushPipeline struct {
	output       Output
	isSyncing    bool
	startedAt    Clock // of the last flush
	syncedOffset LogOffset
	// slowSyncCount is the number of syncs in a row that exceeded SilenceTimeout by IdleInterval. With shorter ones, most writes commit.
	slowSyncCount int
	rewrite       logRewrite
	// isMetadataChanged means that the next record must have metadata.
	isMetadataChanged bool
	// ownPaxosMessages are from this replica to itself, and wait for the sync.
	ownPaxosMessages []paxosMessage
}

func (f *flushPipeline) startSync() *Output {
	if f.isSyncing {
		failInvariant("a flush starts at %v while another is in flight", f.startedAt.Monotonic)
	}
	f.isSyncing = true
	return &f.output
}

func (f *flushPipeline) finishSync(offset LogOffset) {
	if !f.isSyncing {
		failInvariant("NotifySynced is called with offset %d while no flush is in flight", offset)
	}
	f.isSyncing, f.syncedOffset = false, offset
}

func (r *Replica) getFlushDuration() time.Duration {
	return r.now.Monotonic - r.flush.startedAt.Monotonic
}

// CountSlowSyncs returns how many syncs in a row have made this replica silent for its peers. It includes one in flight
// that can do so by the next step.
func (r *Replica) CountSlowSyncs() int {
	if r.flush.isSyncing && r.getFlushDuration() >= r.limits.SilenceTimeout-r.limits.IdleInterval {
		return r.flush.slowSyncCount + 1
	}
	return r.flush.slowSyncCount
}

func (r *Replica) isFlushDue(now Clock) bool {
	return !r.flush.isSyncing && now.Monotonic >= r.GetDeadline()
}

// buildFlush adds this replica's new facts, and builds at most one log record, and one message for each peer.
func (r *Replica) buildFlush() *Output {
	isUrgent := r.cadence.isUrgent
	r.cadence.isUrgent = false
	r.startNeededBallots()
	r.updateBarriers()
	r.updateAgeProbes()
	r.assignRequests()
	hasRecord := isUrgent || r.needsRecord()
	for _, e := range r.epochs.retained {
		e.syncingEntry = nil
	}
	var closed order.Timestamp
	if hasRecord {
		r.addFacts()
	} else {
		closed = r.closeInMemory()
	}
	r.updateQuiescence()
	r.updateCadence(isUrgent)
	r.encodeMessages(closed)
	if r.GetLinkDelay() > slowLinksDelay {
		r.cadence.slowLinksUntil = r.now.Monotonic + slowLinksMemory
		r.becomeLearnerForInboundBacklog()
	}
	r.flush.output.Record, r.flush.output.ReleaseBelow, r.flush.output.ShouldFlushStore = r.flush.output.Record[:0], 0, false
	if hasRecord {
		r.flush.output.ShouldFlushStore = r.checkpointStore()
		r.compactLog()
		r.encodeRecord()
		r.flush.output.DiskProof = r.identity.getDiskProof()
	}
	r.flush.startedAt = r.now
	r.recordFlush()
	r.advanceTransactions()
	return r.flush.startSync()
}

func (r *Replica) addFacts() {
	for _, e := range r.epochs.retained {
		if r.canVote(e) {
			r.appendEntry(e)
		}
	}
	if r.links.isChecked() {
		r.identity.version++
	}
	r.cadence.syncs.addRecord(r.now.Monotonic)
}

// NotifySynced reports that the last Output's record is durable at offset and its messages are sent.
// For an Output without a record, offset is that of the previous one.
func (r *Replica) NotifySynced(now Clock, offset LogOffset) {
	if r.flush.finishSync(offset); now.Monotonic-r.flush.startedAt.Monotonic >= r.limits.SilenceTimeout+r.limits.IdleInterval {
		r.flush.slowSyncCount++
	} else if len(r.flush.output.Record) > 0 {
		r.flush.slowSyncCount = 0
	}
	r.transactions.inputLog.RecordSync()
	r.deliverOwnPaxosMessages()
}

func (r *Replica) markMetadataChanged() {
	r.flush.isMetadataChanged, r.cadence.isUrgent = true, true
}
