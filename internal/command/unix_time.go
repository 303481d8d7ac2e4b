package command

import (
	"errors"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Rows hold cluster times. The absolute deadlines of commands, and the rows of backups, exports and imports, hold Unix
// times. The interval of each proposal or read has the offset between the two (rule S2).

const pendingStepCause = "most wall clocks have stepped, so the Unix time is unknown until they return or 'onetrip accept-time' runs"

// replyPendingStep replaces replyUnknownTime during a pending step.
const replyPendingStep = "-NOQUORUM " + pendingStepCause + resp.RefusalSuffix + lineEnd

// errPendingStep ends the run of a restore or an import.
var errPendingStep = errors.New("ERR " + pendingStepCause)

// shiftBy adds offset to a positive instant, which stays positive. Any other value means none or the distant past, and is kept.
func (instant milliseconds) shiftBy(offset milliseconds) milliseconds {
	if instant <= 0 {
		return instant
	}
	sum, _ := addSaturating(int64(instant), int64(offset))
	return max(milliseconds(sum), 1)
}

// ConvertToUnixTime returns a stored row as a backup has it. unixOffset is that of order.Interval.
func (r Row) ConvertToUnixTime(unixOffset time.Duration) Row {
	return r.shiftTimes(convertDuration(unixOffset))
}

// shiftTimes returns the row with offset added to each instant. It returns a deletion or a malformed row unchanged.
func (r Row) shiftTimes(offset milliseconds) Row {
	if offset == 0 {
		return r
	}
	var stored record
	var token tokenRecord
	var horizon milliseconds
	serializeRow := func(c *codec.Coder) {
		switch r.StorageKey[0] {
		case rowRecord:
			serializeRecord(c, &stored)
		case rowToken, RowCompactToken:
			serializeTokenRecord(c, &token)
		case rowHorizon:
			serializeHorizon(c, &horizon)
		}
	}
	decoder, encoder := codec.NewDecoder(r.Value), codec.NewEncoder(nil)
	if serializeRow(decoder); decoder.Finish() != nil {
		return r
	}
	token.timeShift += token.createdAt.shiftBy(offset) - token.createdAt
	for _, instant := range [...]*milliseconds{&stored.deadline, &stored.provisional.minimum, &stored.tombstone, &token.createdAt, &token.deadline, &horizon} {
		*instant = instant.shiftBy(offset)
	}
	serializeRow(encoder)
	return Row{StorageKey: r.StorageKey, Value: encoder.GetBytes()}
}
