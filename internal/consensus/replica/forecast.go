package replica

import (
	"cmp"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/execution/verdict"
)

// A forecast is a task that derives the verdicts of pieces which do not lead their queues (rules V3, V4 and V6). It gets those pieces
// and every pending proposal that precedes them on a key, as of its index in the batch. See journal/design/verdicts.md.

const (
	// maxForecastLength bounds the proposals of one forecast, and so the pieces that one exchange of verdicts decides.
	maxForecastLength = 2048
	// maxConditionCount bounds the conditions of a verdict. One with more waits until fewer remain.
	maxConditionCount = 8
)

// forecaster has the arguments of the only forecast that is in a batch, or the reusable memory of the last one.
type forecaster struct {
	isInBatch bool
	// pending is the argument of the task. It refers to keys, inputs and predecessors, since a proposal may be reused meanwhile.
	pending      []verdict.Pending
	keys         []order.KeyHash
	inputs       [][]byte
	predecessors []int
	// pieces is parallel to pending, and has nil for a proposal that is no piece.
	pieces []*transaction.Subtransaction

	// proposals has the members while they are collected. Each key's queue has been searched up to its index in queueEnds.
	proposals []*proposal
	queueEnds map[order.KeyHash]int
	indexes   map[proposalID]int
}

// addForecastTask ends buildBatch.
func (r *Replica) addForecastTask() {
	f := &r.transactions.forecaster
	if f.isInBatch || r.scheduler.HasSlotWideProposal() {
		return
	}
	for candidate := range r.transactions.exchange.ListForecastCandidates() {
		if !r.collectAncestors(candidate.Proposal.(*proposal)) {
			break
		}
	}
	if len(f.proposals) > 0 {
		r.describeProposals()
		f.isInBatch = true
		r.executor.nextWork.tasks = append(r.executor.nextWork.tasks, task{proposal: f.proposals[0], forecast: f.pending})
	}
	clear(f.proposals)
	clear(f.queueEnds)
	clear(f.indexes)
	f.proposals = f.proposals[:0]
}

// collectAncestors adds p to the forecast, with the pending proposals before it. It adds none, and returns false, if they are too many or
// one could not execute yet.
func (r *Replica) collectAncestors(p *proposal) bool {
	f := &r.transactions.forecaster
	start := len(f.proposals)
	f.addProposal(p)
	for index := start; index < len(f.proposals); index++ {
		member := f.proposals[index]
		if len(f.proposals) > maxForecastLength || r.findDelay(member) != delayNone {
			f.proposals = f.proposals[:start]
			return false
		}
		if member.state != stateCommitted {
			failInvariant("the proposal at %v has state %d, but precedes a candidate for a forecast", member.getPosition(), member.state)
		}
		for _, key := range r.listQueuedKeys(member) {
			queue, position := r.scheduler.GetQueue(key), member.getPosition()
			if !queue[0].Position.IsBefore(position) {
				continue
			}
			end := f.queueEnds[key]
			if limit := end + maxForecastLength; limit < len(queue) && queue[limit].Position.IsBefore(position) {
				f.proposals = f.proposals[:start]
				return false
			}
			for ; queue[end].Position.IsBefore(position); end++ {
				if queue[end].IsEnqueued() {
					f.addProposal(r.scheduler.GetProposal(queue[end].Entry))
				}
			}
			putEntry(&f.queueEnds, key, end)
		}
	}
	return true
}

func (f *forecaster) addProposal(p *proposal) {
	if _, isMember := f.indexes[p.getID()]; !isMember {
		putEntry(&f.indexes, p.getID(), 0)
		f.proposals = append(f.proposals, p)
	}
}

// describeProposals fills the arguments of the task.
func (r *Replica) describeProposals() {
	f := &r.transactions.forecaster
	slices.SortFunc(f.proposals, func(a, b *proposal) int {
		return cmp.Or(cmp.Compare(a.stream.epoch.number, b.stream.epoch.number), cmp.Compare(a.timestamp, b.timestamp))
	})
	clear(f.indexes)
	f.keys, f.inputs, f.predecessors = f.keys[:0], f.inputs[:0], f.predecessors[:0]
	for index, p := range f.proposals {
		keyStart, inputStart, predecessorStart := len(f.keys), len(f.inputs), len(f.predecessors)
		f.keys = append(f.keys, r.listQueuedKeys(p)...)
		described := verdict.Pending{Position: p.getPosition(), Keys: f.keys[keyStart:], Payload: p.getCommand()}
		var piece *transaction.Subtransaction
		if p.isPiece {
			if piece = r.findPiece(p); piece == nil || piece.IsVoid() || p.isApplied {
				described.Payload, described.HasNoEffect = nil, !p.isApplied
			} else {
				f.inputs = append(f.inputs, piece.GetInputs()...)
				described.Inputs = f.inputs[inputStart:]
			}
		}
		for _, id := range r.listUnresolvedPredecessors(p) {
			if predecessorIndex, isMember := f.indexes[id]; isMember {
				f.predecessors = append(f.predecessors, predecessorIndex)
			} else if !r.hasTakenEffect(id) {
				described.MayBeVoid = true
			}
		}
		described.Predecessors = f.predecessors[predecessorStart:]
		f.pending, f.pieces, f.indexes[p.getID()] = append(f.pending, described), append(f.pieces, piece), index
	}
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
	r.counters.ForecastProposals += uint64(len(f.pending))
	// Rule 8 allows a proposal if all its conditions take effect, unless isUnknown.
	conditions, isUnknown := make([][]*transaction.Subtransaction, len(f.pending)), make([]bool, len(f.pending))
	for index := range f.pending {
		p := &f.pending[index]
		if f.pieces[index] != nil {
			f.pieces[index].MarkForecast()
		}
		for _, predecessor := range p.Predecessors {
			if piece := f.pieces[predecessor]; piece != nil {
				conditions[index] = appendCondition(conditions[index], piece)
				continue
			}
			isUnknown[index] = isUnknown[index] || isUnknown[predecessor] || !f.pending[predecessor].HasAllKeys
			for _, inherited := range conditions[predecessor] {
				conditions[index] = appendCondition(conditions[index], inherited)
			}
		}
		if isUnknown[index] = isUnknown[index] || p.MayBeVoid || len(conditions[index]) > maxConditionCount; isUnknown[index] || p.Verdict == nil {
			continue
		}
		piece := f.pieces[index]
		isEvaluable := !slices.ContainsFunc(conditions[index], func(condition *transaction.Subtransaction) bool { return !condition.CanBeConditionOf(piece) })
		if isEvaluable && r.transactions.exchange.PublishVerdict(piece, p.Verdict, conditions[index]) {
			r.counters.EarlyVerdicts++
			r.resumePiece(piece.Proposal.(*proposal), piece)
		}
	}
	f.clearTask()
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
	clear(f.pending)
	clear(f.pieces)
	clear(f.inputs)
	f.isInBatch, f.pending, f.pieces = false, f.pending[:0], f.pieces[:0]
}
