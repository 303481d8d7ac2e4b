package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	// connectedRetentionFactor multiplies Limits.RetainedBytes for a connected site that lags.
	connectedRetentionFactor = 8
	// maxConnectedExtraBytes bounds what that factor adds.
	maxConnectedExtraBytes = 192 << 20
	// maxRetainedEpochCount bounds the epochs that are kept for a disconnected site, unless it fetches a snapshot.
	// Their bytes are few, but every header and every step grows with their number.
	maxRetainedEpochCount = 128
)

// GetConnectedRetentionBytes returns the most log that is kept for a connected site before it must take a snapshot.
func (l Limits) GetConnectedRetentionBytes() int {
	return min(connectedRetentionFactor*l.RetainedBytes, l.RetainedBytes+maxConnectedExtraBytes)
}

// SetRetainedBytes replaces Limits.RetainedBytes. Any value is safe.
func (r *Replica) SetRetainedBytes(byteCount int) { r.limits.RetainedBytes = byteCount }

// getNeededPosition returns the position above which the sender needs the log.
func (h *header) getNeededPosition() order.Position {
	if h.isBelowTruncationPosition && h.durable.IsBefore(h.snapshot) {
		return h.snapshot
	}
	return h.durable
}

// getRetentionBytes returns the most log that is kept for p while it is connected.
func (p *peer) getRetentionBytes(limits *Limits) int {
	if p.isRestoring {
		return max(limits.MaxRetainedBytes, limits.GetConnectedRetentionBytes())
	}
	return limits.GetConnectedRetentionBytes()
}

// base is the state that replaces everything at or below a truncation position. Only the truncation position's epoch is cut.
type base struct {
	truncationPosition order.Position
	configuration      Configuration
	proposals          [maxStreams]sequence
	logs               [knowledge.MaxSites]logBase
}

type logBase struct {
	index logIndex
	entry entry
}

// chooseTruncationPosition returns the highest position that this replica and a majority hold durably (rule 5),
// lowered for the sites that could still catch up from the log.
func (r *Replica) chooseTruncationPosition() order.Position {
	var storage [knowledge.MaxSites]order.Position
	durable := append(storage[:0], r.positions.durable)
	truncationPosition := r.positions.durable
	for site := range r.getOtherSites().All() {
		p, h := &r.peers[site], &r.peers[site].header
		// A site can be ready directly after its installation, when the ordinary bound would discard its log.
		p.isRestoring = h.isBelowTruncationPosition || p.isRestoring && (!h.isReady || r.epochs.retainedBytes >= r.limits.GetConnectedRetentionBytes())
		durable = append(durable, h.durable)
		// A site that fetches or installs a snapshot is often silent for a moment, and must not lose its log by that.
		needed, retainedBytes := h.getNeededPosition(), r.countBytesRetainedFor(h)
		isWaitedFor := retainedBytes < r.limits.RetainedBytes && (h.member.Boot == 0 || h.isBelowTruncationPosition || !needed.IsBefore(r.positions.truncationPosition)) &&
			(len(r.epochs.retained) <= maxRetainedEpochCount || p.isRestoring)
		if r.links.connected.Has(site) {
			isWaitedFor = retainedBytes < p.getRetentionBytes(&r.limits)
		}
		if isWaitedFor && needed.IsBefore(truncationPosition) {
			truncationPosition = needed
		}
	}
	slices.SortFunc(durable, order.Position.Compare)
	majority := durable[len(durable)-r.getMajority()]
	// Relays pass on proposals but no headers, so a peer's truncation position may be the only evidence of a majority's stores.
	if highest := r.getHighestTruncationPosition(); majority.IsBefore(highest) {
		majority = highest
	}
	if majority.IsBefore(truncationPosition) {
		truncationPosition = majority
	}
	return truncationPosition
}

// compactLog raises the truncation position, and discards what lies below it.
func (r *Replica) compactLog() {
	truncationPosition := r.chooseTruncationPosition()
	e := r.epochs.getEpoch(truncationPosition.Epoch)
	if e == nil || !r.positions.truncationPosition.IsBefore(truncationPosition) {
		return
	}
	r.raiseTruncationPosition(truncationPosition)
	r.trimPastDecisions()
	for index := range e.streams {
		s := &e.streams[index]
		r.discardProposals(s, s.countThrough(truncationPosition.Timestamp))
	}
	for site := range e.logs {
		log := &e.logs[site]
		index := log.base
		for index < log.integrated && e.isDiscardable(log.getEntry(index+1), truncationPosition.Timestamp) {
			index++
		}
		r.epochs.discardEntries(log, index, log.getEntry(index))
	}
	r.counters.Compactions++
}

// isDiscardable reports whether candidate votes only on discarded proposals. Recent entries are kept
// regardless, because other replicas' know facts still refer to them.
func (e *epoch) isDiscardable(candidate *entry, truncationPosition order.Timestamp) bool {
	for index := range e.streams {
		if candidate.voted[index] > e.streams[index].base {
			return false
		}
	}
	return candidate.time <= truncationPosition
}

// raiseTruncationPosition sets the truncation position, and discards the epochs before it.
func (r *Replica) raiseTruncationPosition(truncationPosition order.Position) {
	r.positions.raiseTruncationPosition(truncationPosition)
	r.transactions.exchange.Retention.DiscardThrough(truncationPosition)
	r.flush.isMetadataChanged = true
	for len(r.epochs.retained) > 0 && r.epochs.retained[0].number < truncationPosition.Epoch {
		e := r.epochs.retained[0]
		for index := range e.streams {
			r.abandonBacklog(&e.streams[index], stateRestored)
		}
		r.epochs.discardOldest()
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
	r.epochs.discardProposals(s, count)
}

func (l *epochLog) buildBase(truncationPosition order.Position) *base {
	e := l.retained[0]
	if e.number != truncationPosition.Epoch {
		failInvariant("the first retained epoch is %d, but the floor is %v", e.number, truncationPosition)
	}
	built := &base{truncationPosition: truncationPosition, configuration: *e.configuration}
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
	if r.positions.stable.IsBefore(adopted.truncationPosition) {
		return false
	}
	if adopted.truncationPosition.Epoch >= r.positions.truncationPosition.Epoch {
		r.applyBase(adopted)
		r.counters.AdoptedBases++
	}
	return true
}

func (r *Replica) applyBase(applied *base) {
	if r.positions.truncationPosition.IsBefore(applied.truncationPosition) {
		r.raiseTruncationPosition(applied.truncationPosition)
	}
	e := r.epochs.getEpoch(applied.truncationPosition.Epoch)
	if e == nil {
		e = r.appendEpoch(&applied.configuration)
	}
	for site := range e.logs {
		r.epochs.discardEntries(&e.logs[site], applied.logs[site].index, &applied.logs[site].entry)
	}
	for index := range e.streams {
		s := &e.streams[index]
		r.discardProposals(s, applied.proposals[index])
		s.horizon = max(s.horizon, e.logs[s.origin].baseEntry.closed[index])
	}
	e.hasNewEntry, e.hasNewFacts, e.areViewsSet = true, true, false
	r.markMetadataChanged()
}
