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

// RebaseDeadlines returns the rows of snapshot with the absolute deadlines that a command at now has.
func RebaseDeadlines(snapshot RowScanner, now order.Interval) ScanFunc {
	unixOffset := order.ConvertDuration(now.UnixOffset)
	return func(from, to []byte, visit func(storageKey, value []byte) bool) {
		snapshot.Scan(from, to, func(storageKey, value []byte) bool {
			return visit(storageKey, Row{StorageKey: storageKey, Value: value}.rebaseDeadline(unixOffset, now.HasPendingStep).Value)
		})
	}
}

// KeepDeadlineAfter returns a row of RebaseDeadlines for an export with unixOffset. If only the pending step in unixOffset puts
// its absolute deadline before earliest, the result has a relative one. The export would otherwise omit a key that still exists.
func (r Row) KeepDeadlineAfter(earliest, unixOffset order.Milliseconds) Row {
	return r.changeAbsoluteRecord(func(stored *Record) bool {
		rebased := *stored
		if rebased.RebaseDeadline(unixOffset, false); stored.IsExpired(earliest) || !rebased.IsExpired(earliest) {
			return false
		}
		stored.HasAbsoluteDeadline, stored.UnixOffset = false, 0
		return true
	})
}

// HasUnixOffsetBelow reports whether the row has an absolute deadline that a conversion by unixOffset makes earlier.
func (r Row) HasUnixOffsetBelow(unixOffset order.Milliseconds) bool {
	var stored Record
	return r.hasAbsoluteDeadline() && stored.DecodeRecord(r.Value) == nil && stored.UnixOffset < unixOffset
}

func (r Row) hasAbsoluteDeadline() bool {
	return r.hasRecordFlag(recordHasDeadline) && (codec.HasVersion(r.Value, absoluteRecordVersion) || codec.HasVersion(r.Value, absoluteCollectionRecordVersion))
}

// rebaseDeadline returns the row after Record.RebaseDeadline.
func (r Row) rebaseDeadline(unixOffset order.Milliseconds, hasPendingStep bool) Row {
	return r.changeAbsoluteRecord(func(stored *Record) bool { return stored.RebaseDeadline(unixOffset, hasPendingStep) })
}

// changeAbsoluteRecord returns the row after changeRecord, which reports whether it has changed the record.
// It returns a row without an absolute deadline, and a malformed one, unchanged.
func (r Row) changeAbsoluteRecord(changeRecord func(*Record) bool) Row {
	if !r.hasAbsoluteDeadline() {
		return r
	}
	var stored Record
	if stored.DecodeRecord(r.Value) != nil || !changeRecord(&stored) {
		return r
	}
	return Row{StorageKey: r.StorageKey, Value: stored.AppendTo(nil)}
}
