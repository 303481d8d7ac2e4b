package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// replyConflictingTimes answers a transaction that would store a time which is wrong in one of its partitions.
const replyConflictingTimes = "-NOQUORUM the partitions of these keys disagree on the time until 'onetrip accept-time' runs" + resp.RefusalSuffix + registry.LineEnd

// selectTimeBounds takes the highest payload version of the participants, and the first closed interval or else the first interval.
// Each was read between the transaction's request and its reply, and was confirmed like that of any committed proposal.
func (r *pieceRun) selectTimeBounds(encodedTimeBounds ...[]byte) {
	intervals := make([]interval, len(encodedTimeBounds))
	r.version = 0
	for index, encoded := range encodedTimeBounds {
		serializeTimeBounds(codec.NewDecoder(encoded), &intervals[index])
		if index == 0 || intervals[index].isClosed() && !r.timeBounds.isClosed() {
			r.timeBounds = intervals[index]
		}
		r.version = max(r.version, encoded[0]>>4)
	}
	if formats.Payload.FindClusterVersion(r.version) >= 2 {
		for index := range intervals {
			r.timeBounds.coverInterval(&intervals[index])
		}
	}
}

func (i *interval) isClosed() bool { return i.latest != 0 && i.uptime.Process == 0 }

// coverInterval widens i so that nothing expires early in the partition of other, whose cluster time may differ (rule S10).
// Of an open interval, only the end that proves a difference counts.
func (i *interval) coverInterval(other *interval) {
	var gap order.Milliseconds
	if i.latest != 0 {
		gap, i.latest = other.earliest-i.latest, max(i.latest, other.earliest)
	}
	if other.latest != 0 {
		gap, i.earliest = max(gap, i.earliest-other.latest), min(i.earliest, other.latest)
	}
	if other.isClosed() {
		i.earliest, i.latest = min(i.earliest, other.earliest), max(i.latest, other.latest)
	}
	if gap > maxReportedTimeError {
		i.isConflicting, i.hasPendingStep = true, true
	}
}
