package command

import "github.com/vurelia/onetrip/internal/frontend/resp"

// maxReportedTimeError bounds the uncertainty of a reported deadline or remaining time. It is about twice the width of an
// interval, with its margin, at the longest supported round trip.
const maxReportedTimeError milliseconds = 2000

// replyUnknownTime answers a command for which isRefusedForUnknownTime holds. No row depends on it.
const replyUnknownTime = "-NOQUORUM no majority of sites has agreed on the time of this deadline" + resp.RefusalSuffix + lineEnd

// isRefusedForUnknownTime reports whether the program must have no effect, because its reply could be wrong (rule T14).
func (x *executor) isRefusedForUnknownTime() bool {
	return x.hasUnknownTime && (x.refusesUncertainWrites() || x.program.hasOnlyReads())
}

// canReportDeadline reports whether the result of i, an opcodeGetDeadline, is within maxReportedTimeError of the true one.
func (r *record) canReportDeadline(i *instruction, now interval) bool {
	canSettle := now.boundTime != nil && now.latest != 0 && now.uptime.Process == 0
	isDeadlineKnown := canSettle || r.deadline-r.getLowestDeadline() <= maxReportedTimeError
	if i.hasOption(optionAbsolute) {
		return isDeadlineKnown
	}
	return isDeadlineKnown && now.latest-now.earliest <= maxReportedTimeError || r.matchesOwnDuration(now)
}

// matchesOwnDuration reports whether this process set the provisional deadline, and both ends of the interval give the
// remaining time that its monotonic clock gives.
func (r *record) matchesOwnDuration(now interval) bool {
	if len(r.provisional.terms) != 1 {
		return false
	}
	term := r.provisional.terms[0]
	byUptime := term.duration - convertDuration(now.uptime.Elapsed-term.start.Elapsed)
	byLatest, byEarliest := r.deadline-now.latest, r.provisional.minimum-now.earliest
	return term.start.Process == now.uptime.Process && max(byUptime, byLatest, byEarliest)-min(byUptime, byLatest, byEarliest) <= maxReportedTimeError
}
