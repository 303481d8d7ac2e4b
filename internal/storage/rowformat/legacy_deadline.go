package rowformat

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// A legacy deadline is one that release 358d835 set, or that a payload from its log sets. It refers to that
// release's clock, which could be behind the true time.

// DelayLegacyDeadline converts a legacy deadline to the true time, and reports whether that changed the record.
func (r *Record) DelayLegacyDeadline(delay order.Milliseconds) bool {
	if !r.HasLegacyDeadline || delay <= 0 {
		return false
	}
	deadline, _ := integer.AddSaturating(int64(r.Deadline), int64(delay))
	r.Deadline, r.HasLegacyDeadline = order.Milliseconds(deadline), false
	return true
}

// DelayLegacyDeadline returns the row with its key's deadline later by delayMilliseconds, if release 358d835 set
// that deadline. It returns any other row, and a malformed one, unchanged.
func (r Row) DelayLegacyDeadline(delayMilliseconds int64) Row {
	if delayMilliseconds <= 0 || !r.hasRecordFlag(recordHasDeadline) {
		return r
	}
	var stored Record
	if stored.DecodeRecord(r.Value) != nil || !stored.DelayLegacyDeadline(order.Milliseconds(delayMilliseconds)) {
		return r
	}
	return Row{StorageKey: r.StorageKey, Value: stored.AppendTo(nil)}
}
