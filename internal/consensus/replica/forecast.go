package replica

import (
	"cmp"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/scheduler"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/execution/verdict"
)

// A forecast is a task that derives the verdicts of pieces which do not lead their queues (rules V3, V4 and V6). Its members are those pieces
// and every pending proposal that precedes them on a key, as of its index in the batch. A further task usually continues it with the new
// members only (rule V11). See journal/design/verdicts.md.

const (
	// maxForecastLength bounds the proposals of one task.
	maxForecastLength = 2048
	// A forecast starts again once it has minRestartLength members, and restartFactor times those of its first task. That bounds its memory.
	minRestartLength = 256
	restartFactor    = 8
	// maxConditionCount bounds the conditions of a verdict. One with more waits until fewer remain.
	maxConditionCount = 8
	// unorderedIndex is the index of a collected proposal until describeProposals reaches it.
	unorderedIndex = -1
)

// forecastTask has the arguments of StateMachine.ForecastVerdicts.
type forecastTask struct {
	pending     []verdict.Pending
	isContinued bool
}

// forecastMember is a proposal of a forecast. Rule 8 allows it if all its conditions take effect, unless isUnknown.
type forecastMember struct {
	piece *transaction.Subtransaction // nil for a proposal that is no piece
	// predecessors has the indexes of the members that it names, until its task has run.
	predecessors          []int
	conditions            []*transaction.Subtransaction
	isUnknown, hasAllKeys bool
}

// forecaster has the current forecast, of which at most one task is in a batch.
type forecaster struct {
	isInBatch bool
	// task refers to keys, inputs and predecessors, since a proposal may be reused meanwhile. Its proposals are the last of members.
	task         forecastTask
	keys         []order.KeyHash
	inputs       [][]byte
	predecessors []int

	members []forecastMember
	indexes map[proposalID]int // in members
	// firstLength is that of the first task.
	firstLength int
	// proposals has the new members while they are collected, and ledKeys their verdict.Pending.LedKeys.
	proposals []collectedProposal
	ledKeys   []order.KeyHash
}

type collectedProposal struct {
	*proposal
	ledKeys []order.KeyHash
}

// addForecastTask ends buildBatch.
func (r *Replica) addForecastTask() {
	f, exchange := &r.transactions.forecaster, &r.transactions.exchange
	if f.isInBatch || r.scheduler.HasSlotWideProposal() {
		return
	}
	if exchange.StartRefinement() || !exchange.HasPendingSubtransactions() || len(f.members) > max(minRestartLength, restartFactor*f.firstLength) {
		f.removeMembers()
	}
	f.ledKeys = f.ledKeys[:0]
	for candidate := range exchange.ListForecastCandidates() {
		if !r.collectAncestors(candidate.Proposal.(*proposal)) {
			break
		}
	}
	if len(f.proposals) == 0 {
		return
	}
	if f.task.isContinued = len(f.members) > 0; !f.task.isContinued {
		f.firstLength = len(f.proposals)
	}
	r.describeProposals()
	r.executor.nextWork.tasks = append(r.executor.nextWork.tasks, task{proposal: f.proposals[0].proposal, forecast: &f.task})
	clear(f.proposals)
	f.isInBatch, f.proposals = true, f.proposals[:0]
}

func (f *forecaster) removeMembers() {
	if len(f.members) > 0 {
		clear(f.members)
		clear(f.indexes)
		f.members = f.members[:0]
	}
}

// collectAncestors adds p to the forecast, with the pending proposals before it. It adds none, and returns false, if they are too many or
// one could not execute yet.
func (r *Replica) collectAncestors(p *proposal) bool {
	f := &r.transactions.forecaster
	start := len(f.proposals)
	f.addProposal(p)
	for index := start; index < len(f.proposals); index++ {
		if len(f.proposals) > maxForecastLength || r.findDelay(f.proposals[index].proposal) != delayNone || !r.collectPredecessors(index) {
			for _, removed := range f.proposals[start:] {
				delete(f.indexes, removed.getID())
			}
			clear(f.proposals[start:])
			f.proposals = f.proposals[:start]
			return false
		}
	}
	return true
}

// collectPredecessors adds the pending proposal before the collected one at index on each of its keys. It returns false if a key has too many.
func (r *Replica) collectPredecessors(index int) bool {
	f := &r.transactions.forecaster
	member, start := f.proposals[index].proposal, len(f.ledKeys)
	if member.state != stateCommitted {
		failInvariant("the proposal at %v has state %d, but precedes a candidate for a forecast", member.getPosition(), member.state)
	}
	for _, key := range r.listQueuedKeys(member) {
		queue := r.scheduler.GetQueue(key)
		if queue[0].Entry == &member.schedule {
			f.ledKeys = append(f.ledKeys, key)
			continue
		}
		previous := scheduler.CountThrough(queue, member.getPosition()) - 1
		if distant := previous - maxForecastLength; distant >= 0 && queue[distant].IsEnqueued() && !f.hasMember(r.scheduler.GetProposal(queue[distant].Entry)) {
			return false
		}
		for queue[previous].Position == member.getPosition() || !queue[previous].IsEnqueued() {
			previous--
		}
		f.addProposal(r.scheduler.GetProposal(queue[previous].Entry))
	}
	f.proposals[index].ledKeys = f.ledKeys[start:]
	return true
}

func (f *forecaster) hasMember(p *proposal) bool {
	_, isMember := f.indexes[p.getID()]
	return isMember
}

func (f *forecaster) addProposal(p *proposal) {
	if !f.hasMember(p) {
		putEntry(&f.indexes, p.getID(), unorderedIndex)
		f.proposals = append(f.proposals, collectedProposal{proposal: p})
	}
}

// describeProposals fills the arguments of the task.
func (r *Replica) describeProposals() {
	f := &r.transactions.forecaster
	slices.SortFunc(f.proposals, func(a, b collectedProposal) int {
		return cmp.Or(cmp.Compare(a.stream.epoch.number, b.stream.epoch.number), cmp.Compare(a.timestamp, b.timestamp))
	})
	f.keys, f.inputs, f.predecessors = f.keys[:0], f.inputs[:0], f.predecessors[:0]
	taskStart := len(f.members)
	for _, p := range f.proposals {
		keyStart, inputStart := len(f.keys), len(f.inputs)
		f.keys = append(f.keys, r.listQueuedKeys(p.proposal)...)
		described := verdict.Pending{Position: p.getPosition(), Keys: f.keys[keyStart:], LedKeys: p.ledKeys, Payload: p.getCommand()}
		var member forecastMember
		if p.isPiece {
			if member.piece = r.findPiece(p.proposal); member.piece == nil || member.piece.IsVoid() || p.isApplied {
				described.Payload, described.HasNoEffect = nil, !p.isApplied
			} else {
				f.inputs = append(f.inputs, member.piece.GetInputs()...)
				described.Inputs = f.inputs[inputStart:]
			}
		}
		r.describePredecessors(p.proposal, &member, &described, taskStart)
		f.indexes[p.getID()] = len(f.members)
		f.task.pending, f.members = append(f.task.pending, described), append(f.members, member)
	}
}

// describePredecessors applies rule 8 to p. The state machine takes a member before taskStart for one that may be void.
func (r *Replica) describePredecessors(p *proposal, member *forecastMember, described *verdict.Pending, taskStart int) {
	f := &r.transactions.forecaster
	start := len(f.predecessors)
	for _, id := range r.listUnresolvedPredecessors(p) {
		if index, isMember := f.indexes[id]; isMember && index != unorderedIndex {
			f.predecessors = append(f.predecessors, index)
		} else if !r.hasTakenEffect(id) {
			member.isUnknown = true
		}
	}
	member.predecessors, described.MayBeVoid, start = f.predecessors[start:], member.isUnknown, len(f.predecessors)
	for _, index := range member.predecessors {
		if index >= taskStart {
			f.predecessors = append(f.predecessors, index-taskStart)
		} else {
			described.MayBeVoid = true
		}
	}
	described.Predecessors = f.predecessors[start:]
}

// listUnresolvedPredecessors includes each predecessor of p (rule 8) that has not taken effect.
func (r *Replica) listUnresolvedPredecessors(p *proposal) []proposalID {
	if p.isSuspended {
		return r.transactions.suspension.ListAwaited(p.getID())
	}
	return p.predecessors
}

// finishForecast publishes each verdict whose conditions all its partners can evaluate.
func (r *Replica) finishForecast() {
	f := &r.transactions.forecaster
	r.counters.ForecastProposals += uint64(len(f.task.pending))
	for index := range f.task.pending {
		p, member := &f.task.pending[index], &f.members[len(f.members)-len(f.task.pending)+index]
		member.hasAllKeys = p.HasAllKeys
		if f.deriveConditions(member); member.piece == nil {
			continue
		}
		isEvaluable := !slices.ContainsFunc(member.conditions, func(condition *transaction.Subtransaction) bool { return !condition.CanBeConditionOf(member.piece) })
		if !member.isUnknown && p.Verdict != nil && isEvaluable && r.transactions.exchange.PublishVerdict(member.piece, p.Verdict, member.conditions) {
			r.counters.EarlyVerdicts++
			r.resumePiece(member.piece.Proposal.(*proposal), member.piece)
		}
		r.transactions.exchange.RecordForecast(member.piece)
	}
	f.clearTask()
}

func (f *forecaster) deriveConditions(member *forecastMember) {
	for _, index := range member.predecessors {
		predecessor := &f.members[index]
		if predecessor.piece != nil {
			member.conditions = appendCondition(member.conditions, predecessor.piece)
			continue
		}
		member.isUnknown = member.isUnknown || predecessor.isUnknown || !predecessor.hasAllKeys
		for _, inherited := range predecessor.conditions {
			member.conditions = appendCondition(member.conditions, inherited)
		}
	}
	if member.predecessors = nil; len(member.conditions) > maxConditionCount {
		member.isUnknown, member.conditions = true, nil
	}
}

func appendCondition(conditions []*transaction.Subtransaction, added *transaction.Subtransaction) []*transaction.Subtransaction {
	if added.IsCertain() || slices.Contains(conditions, added) {
		return conditions
	}
	return append(conditions, added)
}

// cancelForecast follows a batch that has not reached the forecast.
func (r *Replica) cancelForecast() {
	r.transactions.forecaster.clearTask()
	r.transactions.exchange.RepeatForecast()
}

func (f *forecaster) clearTask() {
	clear(f.task.pending)
	clear(f.inputs)
	f.isInBatch, f.task.pending = false, f.task.pending[:0]
}
