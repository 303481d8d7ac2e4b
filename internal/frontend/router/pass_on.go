package router

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/operation"
)

// The sender of a forwarded write converts its deadline to this node's clock by a message from this node. If that clock has stood
// still since, a newer offset to the next hop would postpone the deadline by as much. So a node that passes a write on
// uses the offset that it had when it sent that message (rule 7).

// offsetResolution is the error of link.findClockOffset. getNextHopDeadline covers it.
const offsetResolution = tickInterval / 20

// offsetSample is the value of link.clockOffset from startTime on.
type offsetSample struct{ startTime, clockOffset time.Duration }

// recordClockOffset keeps the values of clockOffset for RequestTimeout.
func (l *link) recordClockOffset(now time.Duration) {
	if count := len(l.offsetHistory); count > 0 && (l.offsetHistory[count-1].clockOffset-l.clockOffset).Abs() <= offsetResolution {
		return
	}
	for len(l.offsetHistory) > 1 && l.offsetHistory[1].startTime < now-operation.RequestTimeout {
		l.offsetHistory = l.offsetHistory[1:]
	}
	l.offsetHistory = append(l.offsetHistory, offsetSample{now, l.clockOffset})
}

// findClockOffset returns the value of clockOffset at instant, or false if that precedes the peer's present token.
func (l *link) findClockOffset(instant time.Duration) (clockOffset time.Duration, isKnown bool) {
	for _, sample := range slices.Backward(l.offsetHistory) {
		if sample.startTime <= instant {
			return sample.clockOffset, true
		}
	}
	return 0, false
}

// isPassedOnWrite reports whether r, if it is sent over a link, is a write on the second hop of a fallback route.
func (r *request) isPassedOnWrite() bool { return r.requester.link != nil && r.isWrite() }

// computeDeadlineCorrection returns what to subtract from the deadline of r, if l.clockOffset converts that. If isKnown is false, r must not use l.
func (l *link) computeDeadlineCorrection(r *request) (correction time.Duration, isKnown bool) {
	if l == nil || !r.isPassedOnWrite() {
		return 0, true
	}
	clockOffset, isKnown := l.findClockOffset(r.requester.echoedSendTime)
	return max(clockOffset-l.clockOffset, 0), isKnown
}
