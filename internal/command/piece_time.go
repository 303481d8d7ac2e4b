package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// replyConflictingTimes answers a transaction that would store a time which is wrong in one of its partitions.
const replyConflictingTimes = "-NOQUORUM the partitions of these keys disagree on the time until 'onetrip accept-time' runs" + resp.RefusalSuffix + registry.LineEnd

// combineTimeBounds returns the highest payload version of the participants, and the first closed interval or else the first interval.
// Each was read between the transaction's request and its reply, and was confirmed like that of any committed proposal.
func combineTimeBounds(encodedTimeBounds ...[]byte) (combined interval, payloadVersion uint8) {
	intervals := slices.Grow(make([]interval, 0, 4), len(encodedTimeBounds))[:len(encodedTimeBounds)]
	for index, encoded := range encodedTimeBounds {
		decodeTimeBounds(codec.NewDecoder(encoded), &intervals[index])
		if index == 0 || intervals[index].isClosed() && !combined.isClosed() {
			combined = intervals[index]
		}
		payloadVersion = max(payloadVersion, encoded[0]>>4)
	}
	if rulesByVersion[payloadVersion].clusterVersion >= 2 {
		combined.coverIntervals(intervals)
	}
	return combined, payloadVersion
}

func (i *interval) isClosed() bool { return i.latest != 0 && i.uptime.Process == 0 }

// coverIntervals widens i so that nothing expires early in any participant, whose cluster times may differ (rule S10).
// The upper end of an open interval counts only as proof of a difference.
func (i *interval) coverIntervals(intervals []interval) {
	var maxEarliest order.Milliseconds
	for _, other := range intervals {
		maxEarliest, i.earliest = max(maxEarliest, other.earliest), min(i.earliest, other.earliest)
		if other.isClosed() {
			i.latest = max(i.latest, other.latest)
		}
	}
	if i.latest != 0 {
		i.latest = max(i.latest, maxEarliest)
	}
	i.hasDistantLowerEnds = maxEarliest-i.earliest > maxReportedTimeError
	if slices.ContainsFunc(intervals, func(other interval) bool { return other.latest != 0 && maxEarliest-other.latest > maxReportedTimeError }) {
		i.isConflicting, i.hasPendingStep = true, true
	}
}

// isComparedPiece reports whether payload is a piece whose upper end coverIntervals needs, to detect that a partner's time is ahead.
func isComparedPiece(payload []byte) bool {
	_, isPiece := decodePiece(payload)
	return isPiece
}
