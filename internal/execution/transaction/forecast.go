package transaction

import (
	"iter"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A forecast evaluates its candidates, and again each pending subtransaction before them (rule V4). This file selects the candidates, and
// delays a forecast until most of its work is new.

// smallForecastCount is the number of subtransactions that a forecast may always evaluate again.
const smallForecastCount = 16

// forecastSchedule describes the last forecast. It does not affect safety.
type forecastSchedule struct {
	// unfinishedCount is the number of the pending subtransactions that have been a candidate.
	unfinishedCount int
	// hasNewInput is set by an input or a finished subtransaction, which may determine a verdict.
	hasNewInput bool
	// isUrgent is set once a candidate has got its verdict only when it led its queues, or the forecast has not run.
	isUrgent bool
	// isTruncated is set if the replica has declined a candidate. The later ones are then no reason for a forecast.
	isTruncated bool
}

// ListForecastCandidates returns, in position order, the subtransactions that may publish a verdict although they do not lead their queues.
// All their earlier proposals are committed or aborted. It returns none unless a forecast is due, and so never twice without a change.
func (x *Exchange) ListForecastCandidates() iter.Seq[*Subtransaction] {
	return func(yield func(*Subtransaction) bool) {
		if !x.usesVerdicts || !x.isForecastDue(x.host.GetFrontier(), order.MaxTimestamp) {
			return
		}
		x.updateOwnReport()
		decided, fixed := x.ownReport.decided, x.findFixedTimestamp()
		if !x.isForecastDue(decided, fixed) {
			return
		}
		x.schedule = forecastSchedule{unfinishedCount: x.schedule.unfinishedCount}
		for s := range x.table.listCandidates(decided, fixed) {
			if x.schedule.isTruncated = !yield(s); x.schedule.isTruncated {
				return
			}
			if !s.wasCandidate {
				s.wasCandidate = true
				x.schedule.unfinishedCount++
			}
		}
	}
}

func (x *Exchange) isForecastDue(through order.Position, maxTimestamp order.Timestamp) bool {
	newCount, schedule := 0, &x.schedule
	for s := range x.table.listCandidates(through, maxTimestamp) {
		if !s.wasCandidate {
			newCount++
		}
		if schedule.isUrgent || (newCount > 0 && !schedule.isTruncated || schedule.hasNewInput) && schedule.unfinishedCount <= smallForecastCount+newCount {
			return true
		}
	}
	return false
}

// RepeatForecast makes ListForecastCandidates return its last candidates again, since their forecast has not run.
func (x *Exchange) RepeatForecast() { x.schedule.isUrgent = true }

func (t *subtransactionTable) listCandidates(through order.Position, maxTimestamp order.Timestamp) iter.Seq[*Subtransaction] {
	return func(yield func(*Subtransaction) bool) {
		for index, s := range t.listUnfinished() {
			if index == maxReportedCount || through.IsBefore(s.position) || s.position.Timestamp > maxTimestamp {
				return
			}
			if s.Proposal != nil && s.usesVerdicts && !s.isVoid && s.GetOwnInput() == nil && !s.Proposal.LeadsAllQueues() && !yield(s.Subtransaction) {
				return
			}
		}
	}
}
