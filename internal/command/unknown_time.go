package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// maxReportedTimeError bounds the uncertainty of a reported deadline or remaining time. It is about twice the width of an
// interval, with its margin, at the longest supported round trip.
const maxReportedTimeError order.Milliseconds = 2000

// replyUnknownTime answers a command for which isRefusedForUnknownTime holds. No row depends on it.
const replyUnknownTime = "-NOQUORUM no majority of sites has agreed on the time of this deadline" + resp.RefusalSuffix + registry.LineEnd

// IsUnknownTimeReply reports whether reply has the text of that refusal.
func IsUnknownTimeReply(reply []byte) bool {
	return string(reply) == replyUnknownTime || string(reply) == replyPendingStep || string(reply) == replyConflictingTimes
}

// isRefusedForUnknownTime reports whether the program must have no effect, because its reply could be wrong (rule T14).
func (x *executor) isRefusedForUnknownTime() bool {
	return x.hasUnknownTime && (x.rules.refusesUncertainWrites || x.program.hasOnlyReads())
}

// canReportDeadline reports whether the result of i, an OpcodeGetDeadline, is within maxReportedTimeError of the true one.
func (e *entry) canReportDeadline(i *registry.Instruction, now interval) bool {
	canSettle := now.boundTime != nil && now.latest != 0 && now.uptime.Process == 0
	isDeadlineKnown := canSettle || e.Deadline-e.GetLowestDeadline() <= maxReportedTimeError
	if i.HasOption(registry.OptionAbsolute) {
		return isDeadlineKnown
	}
	return isDeadlineKnown && now.latest-now.earliest <= maxReportedTimeError || e.matchesOwnDuration(now)
}

// matchesOwnDuration reports whether this process set the provisional deadline, and both ends of the interval give the
// remaining time that its monotonic clock gives.
func (e *entry) matchesOwnDuration(now interval) bool {
	if len(e.Provisional.Terms) != 1 {
		return false
	}
	term := e.Provisional.Terms[0]
	byUptime := term.Duration - order.ConvertDuration(now.uptime.Elapsed-term.Start.Elapsed)
	byLatest, byEarliest := e.Deadline-now.latest, e.Provisional.Minimum-now.earliest
	return term.Start.Process == now.uptime.Process && max(byUptime, byLatest, byEarliest)-min(byUptime, byLatest, byEarliest) <= maxReportedTimeError
}
