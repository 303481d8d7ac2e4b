package transaction

import (
	"iter"
	"sort"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A forecast usually continues the previous one with the new candidates. A refinement starts again from the rows, and so evaluates each
// pending subtransaction before its candidates again (rule V4). This file selects the candidates, and bounds the work of refinements.

// smallForecastCount is the number of subtransactions that a refinement may always evaluate again.
const smallForecastCount = 4

// forecastSchedule describes the forecasts since the last refinement. It does not affect safety.
type forecastSchedule struct {
	// unfinishedCount is the number of the pending subtransactions that have ever been a candidate. newCount counts those since that refinement.
	unfinishedCount, newCount int
	// cursor is the position of the last subtransaction that was examined.
	cursor order.Position
	// lastUndetermined is the position of the last candidate that has got no verdict, or zero. firstChanged is that of the first
	// subtransaction that has got an input or has finished, or zero.
	lastUndetermined, firstChanged order.Position
	// isUrgent is set once such a candidate has got its verdict only when it led its queues. isCanceled means that a forecast has not run.
	isUrgent, isCanceled bool
	// isBlocked is set from a candidate that the replica has declined until the next change.
	isBlocked bool
}

func (f *forecastSchedule) recordChange(position order.Position) {
	if f.isBlocked = false; f.firstChanged.Epoch == 0 || position.IsBefore(f.firstChanged) {
		f.firstChanged = position
	}
}

// StartRefinement reports whether the next forecast must start from the rows. ListForecastCandidates then returns the earlier candidates
// without a verdict too. It never holds twice without a change.
func (x *Exchange) StartRefinement() bool {
	f := &x.schedule
	mayGain := f.firstChanged.Epoch != 0 && f.firstChanged.IsBefore(f.lastUndetermined)
	if !f.isCanceled && (!mayGain || !f.isUrgent && f.unfinishedCount > smallForecastCount+f.newCount) {
		return false
	}
	*f = forecastSchedule{unfinishedCount: f.unfinishedCount}
	return true
}

// ListForecastCandidates returns, in position order, further subtransactions that may publish a verdict although they do not lead their queues.
// All their earlier proposals are committed or aborted. One at which the caller stops is returned again after the next change.
func (x *Exchange) ListForecastCandidates() iter.Seq[*Subtransaction] {
	return func(yield func(*Subtransaction) bool) {
		f, ordered := &x.schedule, x.table.listUnfinished()
		if !x.usesVerdicts || f.isBlocked {
			return
		}
		ordered = ordered[sort.Search(len(ordered), func(index int) bool { return f.cursor.IsBefore(ordered[index].position) }):]
		if len(ordered) == 0 || x.host.GetFrontier().IsBefore(ordered[0].position) {
			return
		}
		decided := x.host.GetDecidedPosition()
		for _, s := range ordered {
			if decided.IsBefore(s.position) {
				return
			}
			if s.Proposal != nil && s.usesVerdicts && !s.isVoid && s.GetOwnInput() == nil && !s.Proposal.LeadsAllQueues() {
				if f.isBlocked = !yield(s.Subtransaction); f.isBlocked {
					return
				}
				if !s.wasCandidate {
					s.wasCandidate, f.unfinishedCount, f.newCount = true, f.unfinishedCount+1, f.newCount+1
				}
			}
			f.cursor = s.position
		}
	}
}

// RecordForecast follows a forecast that has evaluated s, and any PublishVerdict for it.
func (x *Exchange) RecordForecast(s *Subtransaction) {
	s.isForecast = true
	if s.wasCandidate && s.Proposal != nil && !s.isVoid && s.GetOwnInput() == nil && x.schedule.lastUndetermined.IsBefore(s.GetPosition()) {
		x.schedule.lastUndetermined = s.GetPosition()
	}
}

// RepeatForecast makes StartRefinement hold, since a forecast has not run or its rows were replaced.
func (x *Exchange) RepeatForecast() { x.schedule.isCanceled = true }
