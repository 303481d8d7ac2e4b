package rowformat

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// A deadline is stored as a cluster time, but one that was set as a Unix time must keep that when the offset between
// the two changes (rule S9).

// RebaseDeadline converts an absolute deadline by unixOffset, and reports whether that changed the record. During a pending
// step the caller may lack an acceptance, so the deadline then only becomes later.
func (r *Record) RebaseDeadline(unixOffset order.Milliseconds, hasPendingStep bool) bool {
	if !r.HasAbsoluteDeadline || unixOffset == r.UnixOffset || hasPendingStep && unixOffset > r.UnixOffset {
		return false
	}
	r.Deadline, r.UnixOffset = r.Deadline.ShiftBy(r.UnixOffset-unixOffset), unixOffset
	return true
}

// rebaseDeadline returns the row after Record.RebaseDeadline. It returns any other row, and a malformed one, unchanged.
func (r Row) rebaseDeadline(unixOffset order.Milliseconds) Row {
	var stored Record
	isAbsolute := codec.HasVersion(r.Value, absoluteRecordVersion) || codec.HasVersion(r.Value, absoluteCollectionRecordVersion)
	if !isAbsolute || !r.hasRecordFlag(recordHasDeadline) || stored.DecodeRecord(r.Value) != nil || !stored.RebaseDeadline(unixOffset, false) {
		return r
	}
	return Row{StorageKey: r.StorageKey, Value: stored.AppendTo(nil)}
}
