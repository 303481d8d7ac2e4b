package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/order"
)

const (
	// checkpointInterval is the time between checkpoints while proposals execute.
	checkpointInterval = 20 * time.Millisecond
	// connectedRetentionFactor multiplies Limits.RetainedBytes for a connected site that lags.
	connectedRetentionFactor = 8
	// maxConnectedExtraBytes bounds what that factor adds.
	maxConnectedExtraBytes = 192 << 20
	// snapshotWindow is the least time of log that is kept for a site that fetches a snapshot. The snapshot
	// ends at a recent checkpoint, so the window need only cover its installation.
	snapshotWindow = 8 * time.Second
)

// GetConnectedRetentionBytes returns the most log that is kept for a connected site.
func (l Limits) GetConnectedRetentionBytes() int {
	return min(connectedRetentionFactor*l.RetainedBytes, l.RetainedBytes+maxConnectedExtraBytes)
}

// retentionWindow trails this replica's durable position by one to two times snapshotWindow.
type retentionWindow struct {
	start, nextStart order.Position
	advanceAt        time.Duration
}

// getNeededPosition returns the position above which p needs the log.
func (r *Replica) getNeededPosition(p *peer) order.Position {
	w := &p.retention
	if !p.header.isBelowFloor {
		*w = retentionWindow{}
		return p.header.durable
	}
	if r.now.Monotonic >= w.advanceAt {
		*w = retentionWindow{w.nextStart, r.durable, r.now.Monotonic + snapshotWindow}
	}
	return w.start
}

// base is the state that replaces everything at or below a floor. Only the floor's epoch is cut.
type base struct {
	floor         order.Position
	configuration Configuration
	proposals     [maxStreams]sequence
	logs          [knowledge.MaxSites]logBase
}

type logBase struct {
	index logIndex
	entry entry
}

func (r *Replica) writeCheckpoint() {
	if r.checkpointed.IsBefore(r.stable) {
		r.machine.Checkpoint(r.stable, appendEncoded(nil, &r.outcomes, r.format.codeOutcomeTables))
		r.checkpointed, r.checkpointJournalBytes = r.stable, r.machine.GetJournalBytes()
	}
	r.checkpointAt = r.now.Monotonic
}

// checkpointStore moves stable results to the store, and reports whether the store should be flushed.
func (r *Replica) checkpointStore() bool {
	joinPosition, _ := r.getJoinPosition()
	isFlushDue := r.now.Monotonic-r.storeFlushAt >= r.limits.StoreFlushInterval ||
		r.durable.IsBefore(joinPosition) && !r.stable.IsBefore(joinPosition)
	shouldFlush := isFlushDue && !r.isFlushingStore && r.durable.IsBefore(r.stable)
	if shouldFlush || r.now.Monotonic-r.checkpointAt >= checkpointInterval && r.now.Monotonic < r.activeUntil ||
		r.now.Monotonic-r.checkpointAt >= 10*checkpointInterval {
		r.writeCheckpoint()
		r.keys.dropLingeringStates(r.stable, r.now.Monotonic)
		r.archiveProposals()
	}
	if shouldFlush {
		r.isFlushingStore, r.storeFlushAt = true, r.now.Monotonic
	}
	return shouldFlush
}

// NotifyDurable answers Output.ShouldFlushStore: the checkpoint at position now survives a power loss.
func (r *Replica) NotifyDurable(position order.Position) {
	r.isFlushingStore = false
	if r.durable.IsBefore(position) {
		r.durable = position
	}
}

// chooseFloor returns the highest position that this replica and a majority hold durably (rule 5),
// lowered for the sites that could still catch up from the log.
func (r *Replica) chooseFloor() order.Position {
	var storage [knowledge.MaxSites]order.Position
	durable := append(storage[:0], r.durable)
	floor := r.durable
	for site := range r.getOtherSites().All() {
		h := &r.peers[site].header
		durable = append(durable, h.durable)
		isWaitedFor := r.retainedBytes < r.limits.RetainedBytes && (h.member.Boot == 0 || !h.durable.IsBefore(r.floor))
		needed := h.durable
		if r.connected.Has(site) {
			isWaitedFor, needed = r.retainedBytes < r.limits.GetConnectedRetentionBytes(), r.getNeededPosition(&r.peers[site])
		}
		if isWaitedFor && needed.IsBefore(floor) {
			floor = needed
		}
	}
	slices.SortFunc(durable, order.Position.Compare)
	if majority := durable[len(durable)-r.getMajority()]; majority.IsBefore(floor) {
		floor = majority
	}
	return floor
}

// compactLog raises the floor, and discards what lies below it.
func (r *Replica) compactLog() {
	floor := r.chooseFloor()
	e := r.getEpoch(floor.Epoch)
	if e == nil || !r.floor.IsBefore(floor) {
		return
	}
	r.raiseFloor(floor)
	for index := range e.streams {
		s := &e.streams[index]
		r.discardProposals(s, s.countThrough(floor.Timestamp))
	}
	for site := range e.logs {
		log := &e.logs[site]
		index := log.base
		for index < log.integrated && e.isDiscardable(log.getEntry(index+1), floor.Timestamp) {
			index++
		}
		r.discardEntries(log, index, log.getEntry(index))
	}
	r.counters.Compactions++
}

// isDiscardable reports whether candidate votes only on discarded proposals. Recent entries are kept
// regardless, because other replicas' know facts still refer to them.
func (e *epoch) isDiscardable(candidate *entry, floor order.Timestamp) bool {
	for index := range e.streams {
		if candidate.voted[index] > e.streams[index].base {
			return false
		}
	}
	return candidate.time <= floor
}

// raiseFloor sets the floor, and discards the epochs before it.
func (r *Replica) raiseFloor(floor order.Position) {
	r.floor, r.isMetadataChanged = floor, true
	for len(r.epochs) > 0 && r.epochs[0].number < floor.Epoch {
		e := r.epochs[0]
		for index := range e.streams {
			r.abandonBacklog(&e.streams[index], stateRestored)
			r.discardProposals(&e.streams[index], e.streams[index].getCount())
		}
		for site := range e.logs {
			r.discardEntries(&e.logs[site], e.logs[site].getCount(), emptyEntry)
		}
		r.addPastDecision(e)
		r.epochs[0], r.epochs = nil, r.epochs[1:]
	}
}

// discardProposals raises the base of s to count, which may lie beyond the held proposals.
func (r *Replica) discardProposals(s *stream, count sequence) {
	if count <= s.base {
		return
	}
	if count > s.getCount() {
		// The rest of the backlog keeps its sequences, and the delegate may still issue it.
		skippedCount := min(int(count-s.getCount()), len(s.backlog))
		r.resolveAttempts(s.backlog[:skippedCount], stateRestored)
		s.backlog = s.backlog[skippedCount:]
	}
	r.retainedBytes -= s.discardPrefix(count)
}

// discardEntries raises the base of log to index, which may lie beyond the held entries.
func (r *Replica) discardEntries(log *voteLog, index logIndex, baseEntry *entry) {
	if index <= log.base {
		return
	}
	discarded := log.entries[:min(index, log.getCount())-log.base]
	r.retainedBytes -= len(discarded) * entryBytes
	clear(discarded)
	log.base, log.baseEntry, log.entries = index, baseEntry, log.entries[len(discarded):]
	log.integrated = max(log.integrated, index)
}

func (r *Replica) buildBase() *base {
	e := r.epochs[0]
	built := &base{floor: r.floor, configuration: *e.configuration}
	for index := range e.streams {
		built.proposals[index] = e.streams[index].base
	}
	for site := range e.logs {
		built.logs[site] = logBase{e.logs[site].base, *e.logs[site].baseEntry}
	}
	return built
}

// adoptBase skips what a peer has discarded. It returns false if this replica needs a snapshot first.
func (r *Replica) adoptBase(adopted *base) bool {
	if r.stable.IsBefore(adopted.floor) {
		return false
	}
	if adopted.floor.Epoch >= r.floor.Epoch {
		r.applyBase(adopted)
		r.counters.AdoptedBases++
	}
	return true
}

func (r *Replica) applyBase(applied *base) {
	if r.floor.IsBefore(applied.floor) {
		r.raiseFloor(applied.floor)
	}
	e := r.getEpoch(applied.floor.Epoch)
	if e == nil {
		e = r.appendEpoch(&applied.configuration)
	}
	for site := range e.logs {
		r.discardEntries(&e.logs[site], applied.logs[site].index, &applied.logs[site].entry)
	}
	for index := range e.streams {
		s := &e.streams[index]
		r.discardProposals(s, applied.proposals[index])
		s.horizon = max(s.horizon, e.logs[s.origin].baseEntry.closed[index])
	}
	e.hasNewEntry, e.hasNewFacts, e.areViewsSet = true, true, false
	r.markMetadataChanged()
}
