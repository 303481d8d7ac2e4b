package replica

import (
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// This file replaces the proposals that wait for a partner by copies in a transaction.SuspensionTable (rules X13 to X15).

// maxResolvedArrivals bounds the arrivals of the scheduler that a suspended proposal retains.
const maxResolvedArrivals = 1 << 17

// suspendedProposal is a copy of a committed proposal that outlives its stream.
type suspendedProposal struct {
	proposal
	id proposalID
	// awaited are its predecessors (rule 8) that were suspended too.
	awaited []proposalID
	// appliedInput is the own input of an applied piece, and otherwise empty.
	appliedInput []byte
}

// suspensionTable has the pending proposals at or below the stable position.
type suspensionTable struct {
	transaction.SuspensionTable[proposalID, *proposal]
	// epochs stand in for those of the log, which may be discarded.
	epochs map[order.Epoch]*epoch
	// compactedCount is the number of the scheduler's arrivals after their last compaction.
	compactedCount int
}

func (f format) serializeSuspendedProposal(c *codec.Coder, p *suspendedProposal) {
	f.serializeProposalID(c, &p.id)
	codec.Signed(c, &p.timestamp, 0)
	codec.Slice(c, &p.awaited, f.serializeProposalID)
	f.serializeProposalBody(c, &p.proposal)
	if len(p.appliedInput) > 0 || c.IsDecoding() && len(c.GetBytes()) > 0 { // Only cluster version 3 has applied pieces.
		codec.Bytes(c, &p.appliedInput)
		p.isApplied = true
	}
}

// copyBody returns what the row of the suspended p has of it. The result aliases its keys and its payload.
func copyBody(p *proposal) proposal {
	return proposal{timestamp: p.timestamp, isRead: p.isRead, isPiece: p.isPiece, isCollection: p.isCollection, isApplied: p.isApplied, keys: p.keys, payload: p.payload}
}

func (r *Replica) putSuspendedRow(p *suspendedProposal) {
	position := order.Position{Epoch: p.id.epoch, Timestamp: p.timestamp}
	r.transactions.exchange.Rows.PutSuspended(position, codec.AppendEncoded(nil, p, r.format.serializeSuspendedProposal))
}

// GetCompletePosition returns the position through which every proposal is executed or aborted. A checkpoint would have those results.
func (r *Replica) GetCompletePosition() order.Position {
	return limitBySuspension(r.positions.stable, r.transactions.suspension.FindFirstSuspended(r.positions.stable))
}

// findCompletePosition is GetCompletePosition for the proposals whose commands satisfy isSelected.
func (r *Replica) findCompletePosition(isSelected func(payload []byte) bool) order.Position {
	t := &r.transactions.suspension
	if r.positions.stable.IsBefore(t.GetResolvedAt()) { // A checkpoint could lack the result of a proposal that has left the queue.
		return r.GetCompletePosition()
	}
	for suspended := range t.ListSuspensions() {
		if p := suspended.Proposal; p.isCollection || isSelected(p.getCommand()) {
			return limitBySuspension(r.positions.stable, suspended.Position)
		}
	}
	return r.positions.stable
}

// GetStaleReadPosition returns the stable position, or the next one if the results of suspended proposals may be stored there.
func (r *Replica) GetStaleReadPosition() order.Position {
	if resolvedAt := r.transactions.suspension.GetResolvedAt(); r.positions.stable.IsBefore(resolvedAt) {
		return resolvedAt
	}
	return r.positions.stable
}

// IsBlocked reports whether a request would wait for a suspended proposal. One without keys waits for all.
func (r *Replica) IsBlocked(keys []order.KeyHash, payload []byte) bool {
	return r.transactions.suspension.HasConflict(keys, func() []uint16 { return r.executor.machine.ListSlots(payload) })
}

// isSuspensionStalled reports whether the first suspended proposal has waited for longer than a partner with a majority can take.
func (r *Replica) isSuspensionStalled() bool {
	t := &r.transactions.suspension
	return !t.IsEmpty() && t.HasWaited(r.now.Monotonic, r.getFailoverTimeout())
}

// HasStalledProposal reports whether a proposal whose command satisfies isSelected waits for a partner that has no majority.
func (r *Replica) HasStalledProposal(isSelected func(payload []byte) bool) bool {
	return r.isSuspensionStalled() && r.findCompletePosition(isSelected) != r.positions.stable
}

// selectStallOutcome returns the answer to a request for which isRefusedForPartner holds. A census or a backlog can stall a partner that has a majority.
func (r *Replica) selectStallOutcome() Outcome {
	if first := r.transactions.suspension.GetFirst().Proposal; first.isPiece {
		if c := r.findPiece(first); c != nil && r.transactions.exchange.MayLackMajority(c) {
			return OutcomeNoQuorum
		}
	}
	return OutcomeOverloaded
}

// isRefusedForPartner reports whether a request would wait for a partner that has made no progress for the failover timeout (rule X14).
func (r *Replica) isRefusedForPartner(q *Request) bool {
	return r.isSuspensionStalled() && r.IsBlocked(q.Keys, q.Payload)
}

// MayProposeGlobal reports whether a global proposal could pass the pieces that may yet be suspended (rule X15). No batch may be running.
func (r *Replica) MayProposeGlobal() bool {
	return !r.transactions.isUsed || r.transactions.suspension.IsEmpty() && r.scheduler.FindGlobalProposal() == nil &&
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
	if switched := r.executor.machine.GetGlobalSwitchPosition(); switched.IsBefore(p.getPosition()) && !switched.IsBefore(r.transactions.suspension.GetFirst().Position) {
		return delayItself
	}
	return delayNone
}

// suspendBlockedProposals raises the stable position past the proposals that wait for an overdue input.
func (r *Replica) suspendBlockedProposals() {
	for r.transactions.exchange.HasPendingSubtransactions() && !r.transactions.suspension.IsFull() && r.positions.canExecute() {
		p := r.findFirstUnstable()
		if p == nil || p.state != stateCommitted || r.positions.frontier.IsBefore(p.getPosition()) || p.isInBatch || p == r.scheduler.FindGlobalProposal() ||
			p.schedule.LeadsAllQueues() && !r.hasAwaitedInput(p, transaction.SuspensionDelay) {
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
	c := r.findPiece(p)
	return c != nil && c.HasAwaitedInput(r.now.Monotonic, duration)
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
	copied := &suspendedProposal{id: p.getID(), proposal: copyBody(p)}
	copied.keys, copied.payload = slices.Clone(p.keys), slices.Clone(p.payload)
	for _, predecessor := range p.predecessors {
		if p.isApplied { // They have taken effect.
			break
		}
		if r.transactions.suspension.HasProposal(predecessor) {
			copied.awaited = append(copied.awaited, predecessor)
		} else if !r.hasTakenEffect(predecessor) {
			r.resolveProposal(p, stateNoEffect)
			return
		}
	}
	if p.isPiece {
		c := r.findPiece(p)
		if c == nil || c.IsVoid() {
			r.resolveProposal(p, stateNoEffect)
			return
		}
		if c.Proposal = &copied.proposal; p.isApplied {
			copied.appliedInput = c.GetOwnInput()
		}
	}
	p.moveRequestTo(&copied.proposal)
	p.state, p.request, p.isApplied = stateExecuted, nil, false
	r.scheduler.Dequeue(&p.schedule)
	r.addSuspendedProposal(copied)
	r.putSuspendedRow(copied)
	r.counters.Suspensions++
}

func (r *Replica) addSuspendedProposal(p *suspendedProposal) {
	t := &r.transactions.suspension
	p.stream, p.sequence, p.isSuspended = t.getStream(p.id), p.id.sequence, true
	added := &transaction.Suspension[proposalID, *proposal]{Proposal: &p.proposal, Position: p.getPosition(), Keys: r.listQueuedKeys(&p.proposal), Size: p.getSize()}
	for _, slot := range r.listProposalSlots(&p.proposal) {
		added.SlotKeys = append(added.SlotKeys, order.GetSlotKey(slot))
	}
	t.AddProposal(p.id, added, p.awaited, r.now.Monotonic, r.progress.advancedAt)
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

// endSuspension follows the final state of p. One checkpoint has that result, and the voiding of its successors.
func (r *Replica) endSuspension(p *proposal) {
	t, id := &r.transactions.suspension, p.getID()
	successors := t.RemoveProposal(id, r.positions.stable, r.positions.durable, r.now.Monotonic)
	if t.IsEmpty() {
		t.epochs, t.compactedCount, r.epochs.freeProposals.isReleaseDisabled = nil, 0, false
	}
	r.transactions.exchange.Rows.PutSuspended(p.getPosition(), nil)
	if p.state != stateNoEffect {
		return
	}
	r.findOutcomes(id.epoch)[id.stream].recordLateVoid(id.sequence)
	for _, successor := range successors {
		if successor.isPending() {
			r.resolveProposal(successor, stateNoEffect)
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
	for !t.IsEmpty() {
		r.resolveProposal(t.GetFirst().Proposal, stateRestored)
	}
	*t = suspensionTable{}
}

func (r *Replica) restoreSuspendedProposals() error {
	restored, err := transaction.LoadSuspended(r.executor.machine.ScanExchangeRows, r.format.serializeSuspendedProposal)
	if err != nil {
		return err
	}
	for _, p := range restored {
		if r.addSuspendedProposal(p); p.isPiece {
			r.addPiece(&p.proposal)
		}
		if p.isApplied {
			r.transactions.exchange.RestoreApplied(r.findPiece(&p.proposal), p.appliedInput)
		}
	}
	return nil
}

// compactArrivals frees the arrivals of the scheduler that follow a suspended proposal.
func (r *Replica) compactArrivals() {
	if t := &r.transactions.suspension; !t.IsEmpty() && r.scheduler.CountArrivals() > t.compactedCount+maxResolvedArrivals {
		r.scheduler.CompactArrivals()
		t.compactedCount = r.scheduler.CountArrivals()
	}
}

// IsSuspended reports whether the proposal at position is suspended. It takes time linear in their number.
func (r *Replica) IsSuspended(position order.Position) bool {
	for suspended := range r.transactions.suspension.ListSuspensions() {
		if suspended.Position == position {
			return true
		}
	}
	return false
}
