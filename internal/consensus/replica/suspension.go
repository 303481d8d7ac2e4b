package replica

import (
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// A piece whose partner has no majority would hold the stable position, and so the checkpoints and the log. A replica
// therefore suspends it, with the proposals behind it: each becomes an exchange row, and stays in the queues of its keys
// while the stable position passes it (rules X13 to X15). See journal/design/transactions-across-partitions.md.

const (
	// suspensionDelay is how long a piece holds the stable position. Beyond order.GlobalDelay, rule 17 would stop other keys too.
	suspensionDelay = order.GlobalDelay - 5*transactionTickInterval
	// maxSuspendedBytes bounds the suspended proposals. A further one holds the stable position.
	maxSuspendedBytes = 128 << 20
	// maxResolvedArrivals bounds the arrivals of the scheduler that a suspended proposal retains.
	maxResolvedArrivals = 1 << 17
)

// suspendedProposal is a copy of a committed proposal that outlives its stream.
type suspendedProposal struct {
	proposal
	id proposalID
	// awaited are its predecessors (rule 8) that were suspended too. successors is the inverse relation.
	awaited    []proposalID
	successors []*suspendedProposal
	slotKeys   []order.KeyHash
}

// suspensionTable has the pending proposals at or below the stable position.
type suspensionTable struct {
	proposals map[proposalID]*suspendedProposal
	queue     []*suspendedProposal // by position, from the first unresolved one
	byteCount int
	// waitStart is the time since which the first of queue has been the first, or has held the stable position.
	waitStart time.Duration
	// keyCounts counts the proposals by their keys, and slotCounts by the slot keys of their slots.
	keyCounts, slotCounts map[order.KeyHash]int
	slotWideCount         int
	highestTimestamp      order.Timestamp
	// lastAddedAt is when the last proposal was suspended or restored.
	lastAddedAt time.Duration
	// epochs stand in for those of the log, which may be discarded.
	epochs map[order.Epoch]*epoch
	// compactedCount is the number of the scheduler's arrivals after their last compaction.
	compactedCount int
	// A checkpoint before resolvedAt can lack the results of resolved proposals, from firstResolved on.
	firstResolved, resolvedAt order.Position
}

func (f format) serializeSuspendedProposal(c *codec.Coder, p *suspendedProposal) {
	f.serializeProposalID(c, &p.id)
	codec.Signed(c, &p.timestamp, 0)
	codec.Slice(c, &p.awaited, f.serializeProposalID)
	f.serializeProposalBody(c, &p.proposal)
}

// HasSuspendedProposals reports whether a snapshot lacks results at or below its position. Other replicas' may then differ from it.
func HasSuspendedProposals(scan RowScanner) bool { return hasRows(scan, rowSuspended) }

// BuildSuspendedRowKey returns the key of the exchange row that holds the proposal at position while it is suspended.
func BuildSuspendedRowKey(position order.Position) []byte { return buildRowKey(rowSuspended, position) }

// findFirstSuspended returns the lowest position that may be suspended in a checkpoint at position, or zero.
func (r *Replica) findFirstSuspended(position order.Position) (first order.Position) {
	t := &r.transactions.suspension
	if position.IsBefore(t.resolvedAt) {
		first = t.firstResolved
	}
	if len(t.queue) > 0 && (first.Epoch == 0 || t.queue[0].getPosition().IsBefore(first)) {
		first = t.queue[0].getPosition()
	}
	return first
}

// GetCompletePosition returns the position through which every proposal is executed or aborted. A checkpoint would have those results.
func (r *Replica) GetCompletePosition() order.Position {
	return limitBySuspension(r.positions.stable, r.findFirstSuspended(r.positions.stable))
}

// findCompletePosition is GetCompletePosition for the proposals whose commands satisfy isSelected.
func (r *Replica) findCompletePosition(isSelected func(payload []byte) bool) order.Position {
	t := &r.transactions.suspension
	if r.positions.stable.IsBefore(t.resolvedAt) { // A checkpoint could lack the result of a proposal that has left the queue.
		return r.GetCompletePosition()
	}
	for _, p := range t.queue {
		if t.proposals[p.id] != nil && (p.isCollection || isSelected(p.getCommand())) {
			return limitBySuspension(r.positions.stable, p.getPosition())
		}
	}
	return r.positions.stable
}

// GetStaleReadPosition returns the stable position, or the next one if the results of suspended proposals may be stored there.
func (r *Replica) GetStaleReadPosition() order.Position {
	if resolvedAt := r.transactions.suspension.resolvedAt; r.positions.stable.IsBefore(resolvedAt) {
		return resolvedAt
	}
	return r.positions.stable
}

// IsBlocked reports whether a request would wait for a suspended proposal. One without keys waits for all.
func (r *Replica) IsBlocked(keys []order.KeyHash, payload []byte) bool {
	return len(r.transactions.suspension.queue) > 0 && r.conflictsWithSuspended(keys, payload)
}

// isSuspensionStalled reports whether the first suspended proposal has waited for longer than a partner with a majority can take.
func (r *Replica) isSuspensionStalled() bool {
	t := &r.transactions.suspension
	return len(t.queue) > 0 && r.now.Monotonic-t.waitStart > r.getFailoverTimeout()
}

// HasStalledProposal reports whether a proposal whose command satisfies isSelected waits for a partner that has no majority.
func (r *Replica) HasStalledProposal(isSelected func(payload []byte) bool) bool {
	return r.isSuspensionStalled() && r.findCompletePosition(isSelected) != r.positions.stable
}

// isRefusedForPartner reports whether a request would wait for a partner that has no majority (rule X14).
func (r *Replica) isRefusedForPartner(q *Request) bool {
	return r.isSuspensionStalled() && r.conflictsWithSuspended(q.Keys, q.Payload)
}

func (r *Replica) conflictsWithSuspended(keys []order.KeyHash, payload []byte) bool {
	t := &r.transactions.suspension
	if len(keys) == 0 || slices.ContainsFunc(keys, func(key order.KeyHash) bool { return t.keyCounts[key]+t.slotCounts[key] > 0 }) {
		return true
	}
	if t.slotWideCount == 0 || slices.Contains(keys, collectionKey) {
		return false
	}
	return slices.ContainsFunc(r.executor.machine.ListSlots(payload), func(slot uint16) bool { return t.keyCounts[order.GetSlotKey(slot)] > 0 })
}

// MayProposeGlobal reports whether a global proposal could pass the pieces that may yet be suspended (rule X15). No batch may be running.
func (r *Replica) MayProposeGlobal() bool {
	return !r.transactions.isUsed || len(r.transactions.suspension.queue) == 0 && r.scheduler.FindGlobalProposal() == nil &&
		!r.positions.stable.IsBefore(r.executor.machine.GetGlobalSwitchPosition())
}

// findSuspensionDelay keeps a global proposal from replacing the state that a suspended one reads (rule X15).
func (r *Replica) findSuspensionDelay(p *proposal) delayScope {
	if p != r.scheduler.FindGlobalProposal() {
		return delayNone
	}
	if r.executor.isBatchRunning {
		return delayLater
	}
	if switched := r.executor.machine.GetGlobalSwitchPosition(); switched.IsBefore(p.getPosition()) && !switched.IsBefore(r.transactions.suspension.queue[0].getPosition()) {
		return delayItself
	}
	return delayNone
}

// suspendBlockedProposals raises the stable position past the proposals that wait for an overdue input.
func (r *Replica) suspendBlockedProposals() {
	for len(r.transactions.pieces.pending) > 0 && r.transactions.suspension.byteCount < maxSuspendedBytes && r.positions.canExecute() {
		p := r.findFirstUnstable()
		if p == nil || p.state != stateCommitted || r.positions.frontier.IsBefore(p.getPosition()) || p.isInBatch || p == r.scheduler.FindGlobalProposal() ||
			p.schedule.LeadsAllQueues() && !r.hasAwaitedInput(p, suspensionDelay) {
			return
		}
		r.suspendProposal(p)
		r.advanceStable()
	}
}

// hasAwaitedInput reports whether p, which may be nil, is a piece that still lacks an input after duration.
func (r *Replica) hasAwaitedInput(p *proposal, duration time.Duration) bool {
	if p == nil || !p.isPiece {
		return false
	}
	c := r.transactions.pieces.findPiece(p)
	return c != nil && c.coveredAt != 0 && r.now.Monotonic-c.coveredAt > duration && !c.isVoid && !c.isRunnable()
}

// findFirstUnstable returns the pending or running proposal with the lowest position in the first unfinished epoch, or nil.
func (r *Replica) findFirstUnstable() (first *proposal) {
	if e := r.epochs.getEpoch(r.positions.stable.GetNext().Epoch); e != nil {
		for index := range e.streams {
			if p := e.streams[index].findFirstPending(); p != nil && (first == nil || p.timestamp < first.timestamp) {
				first = p
			}
		}
	}
	return first
}

// suspendProposal replaces p by a copy, unless it is void. The log and the outcomes then show p as executed.
func (r *Replica) suspendProposal(p *proposal) {
	copied := &suspendedProposal{id: p.getID(), proposal: proposal{
		timestamp: p.timestamp, isRead: p.isRead, isPiece: p.isPiece, isCollection: p.isCollection, keys: slices.Clone(p.keys), payload: slices.Clone(p.payload),
	}}
	for _, predecessor := range p.predecessors {
		if r.transactions.suspension.proposals[predecessor] != nil {
			copied.awaited = append(copied.awaited, predecessor)
		} else if !r.hasTakenEffect(predecessor) {
			r.resolveProposal(p, stateNoEffect)
			return
		}
	}
	if p.isPiece {
		c := r.transactions.pieces.findPiece(p)
		if c == nil || c.isVoid {
			r.resolveProposal(p, stateNoEffect)
			return
		}
		c.proposal = &copied.proposal
	}
	p.moveRequestTo(&copied.proposal)
	p.state, p.request = stateExecuted, nil
	r.scheduler.Dequeue(&p.schedule)
	r.addSuspendedProposal(copied)
	r.transactions.rows.putRow(p.getPosition(), BuildSuspendedRowKey(p.getPosition()), appendEncoded(nil, copied, r.format.serializeSuspendedProposal))
	r.counters.Suspensions++
}

func (r *Replica) addSuspendedProposal(p *suspendedProposal) {
	t := &r.transactions.suspension
	p.stream, p.sequence, p.isSuspended = t.getStream(p.id), p.id.sequence, true
	for _, slot := range r.executor.machine.ListSlots(p.getCommand()) {
		p.slotKeys = append(p.slotKeys, order.GetSlotKey(slot))
	}
	for _, id := range p.awaited {
		if predecessor := t.proposals[id]; predecessor != nil { // Otherwise it has taken effect.
			predecessor.successors = append(predecessor.successors, p)
		}
	}
	if putEntry(&t.proposals, p.id, p); len(t.queue) == 0 {
		t.waitStart = max(r.progress.advancedAt, r.now.Monotonic-suspensionDelay)
	}
	t.queue, t.highestTimestamp = append(t.queue, p), max(t.highestTimestamp, p.timestamp)
	t.lastAddedAt = r.now.Monotonic
	t.addCounts(p, 1)
	r.epochs.freeProposals.isReleaseDisabled = true
	r.markCommitted(&p.proposal)
	r.scheduler.OfferCandidate(p.getItem())
}

func (t *suspensionTable) getStream(id proposalID) *stream {
	if t.epochs[id.epoch] == nil {
		putEntry(&t.epochs, id.epoch, &epoch{number: id.epoch, configuration: &Configuration{}, streams: make([]stream, maxStreams)})
	}
	s := &t.epochs[id.epoch].streams[id.stream]
	s.id, s.epoch = id.stream, t.epochs[id.epoch]
	return s
}

func (t *suspensionTable) addCounts(p *suspendedProposal, delta int) {
	addToKeys := func(counts *map[order.KeyHash]int, keys []order.KeyHash) {
		for _, key := range keys {
			if putEntry(counts, key, (*counts)[key]+delta); (*counts)[key] == 0 {
				delete(*counts, key)
			}
		}
	}
	addToKeys(&t.keyCounts, p.keys)
	addToKeys(&t.slotCounts, p.slotKeys)
	t.byteCount, t.slotWideCount = t.byteCount+delta*p.getSize(), t.slotWideCount+delta*len(order.SelectSlotKeys(p.keys))
}

// endSuspension follows the final state of p. One checkpoint has that result, and the voiding of its successors.
func (r *Replica) endSuspension(p *proposal) {
	t, id := &r.transactions.suspension, p.getID()
	ended := t.proposals[id]
	delete(t.proposals, id)
	t.addCounts(ended, -1)
	if !r.positions.durable.IsBefore(t.resolvedAt) || p.getPosition().IsBefore(t.firstResolved) {
		t.firstResolved = p.getPosition()
	}
	t.resolvedAt = r.positions.stable.GetNext()
	for len(t.queue) > 0 && t.proposals[t.queue[0].id] == nil {
		t.queue[0], t.queue, t.waitStart = nil, t.queue[1:], r.now.Monotonic
	}
	if len(t.queue) == 0 {
		*t, r.epochs.freeProposals.isReleaseDisabled = suspensionTable{firstResolved: t.firstResolved, resolvedAt: t.resolvedAt}, false
	}
	r.transactions.rows.putRow(p.getPosition(), BuildSuspendedRowKey(p.getPosition()), nil)
	if p.state != stateNoEffect {
		return
	}
	r.findOutcomes(id.epoch)[id.stream].recordLateVoid(id.sequence)
	for _, successor := range ended.successors {
		if successor.isPending() {
			r.resolveProposal(&successor.proposal, stateNoEffect)
		}
	}
}

// recordLateVoid corrects the outcome of a proposal that was suspended.
func (o *streamOutcomes) recordLateVoid(number sequence) {
	if o.provesExecution(number) {
		index := sort.Search(len(o.void), func(index int) bool { return o.void[index].first > number })
		o.void = slices.Insert(slices.Clip(o.void), index, sequenceRange{number, number})
	}
}

// dropSuspendedProposals precedes restoreSuspendedProposals.
func (r *Replica) dropSuspendedProposals() {
	t := &r.transactions.suspension
	for len(t.queue) > 0 {
		r.resolveProposal(&t.queue[0].proposal, stateRestored)
	}
	*t = suspensionTable{}
}

func (r *Replica) restoreSuspendedProposals() error {
	restored, err := loadRows(r.executor.machine.ScanExchangeRows, rowSuspended, r.format.serializeSuspendedProposal)
	if err != nil {
		return err
	}
	for _, p := range restored {
		if r.addSuspendedProposal(p); p.isPiece {
			r.addPiece(&p.proposal)
		}
	}
	return nil
}

// compactArrivals frees the arrivals of the scheduler that follow a suspended proposal.
func (r *Replica) compactArrivals() {
	if t := &r.transactions.suspension; len(t.queue) > 0 && r.scheduler.CountArrivals() > t.compactedCount+maxResolvedArrivals {
		r.scheduler.CompactArrivals()
		t.compactedCount = r.scheduler.CountArrivals()
	}
}

// IsSuspended reports whether the proposal at position is suspended. It takes time linear in their number.
func (r *Replica) IsSuspended(position order.Position) bool {
	t := &r.transactions.suspension
	return slices.ContainsFunc(t.queue, func(p *suspendedProposal) bool { return p.getPosition() == position && t.proposals[p.id] != nil })
}
