package rowformat

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// MaxDriftDivisor bounds the rate error of a monotonic clock.
const MaxDriftDivisor = 1000

// ProvisionalDeadline describes a relative deadline that was set from an open interval, and may be late by its
// width. Once the interval has closed, the sweep settles it.
type ProvisionalDeadline struct {
	// The true deadline is the latest of minimum and the ends of terms, which has one element for each process at most.
	// It is never after the record's deadline. Without terms that deadline is final.
	Terms   []DeadlineTerm
	Minimum order.Milliseconds
}

// DeadlineTerm ends at duration after start.
type DeadlineTerm struct {
	Start    order.Uptime
	Duration order.Milliseconds
}

// SerializeUptime serializes the zero Uptime in one byte.
func SerializeUptime(c *codec.Coder, uptime *order.Uptime) {
	if codec.Unsigned(c, &uptime.Process); uptime.Process != 0 {
		codec.Signed(c, &uptime.Elapsed, 0)
	}
}

// serializeProvisional serializes the zero value, which means that the deadline is final, in one byte.
func serializeProvisional(c *codec.Coder, p *ProvisionalDeadline) {
	termCount := codec.Length(c, len(p.Terms))
	if termCount == 0 {
		return
	}
	if c.IsDecoding() { // codec.Slice would move the Coder to the heap, once for each record.
		p.Terms = make([]DeadlineTerm, termCount)
	}
	for index := range p.Terms {
		SerializeUptime(c, &p.Terms[index].Start)
		codec.Signed(c, &p.Terms[index].Duration, 0)
	}
	codec.Signed(c, &p.Minimum, 0)
}

// IsProvisional reports whether the deadline awaits a settlement.
func (r *Record) IsProvisional() bool { return len(r.Provisional.Terms) > 0 }

// GetReportedDeadline returns the deadline that a node with boundTime would settle, or for nil the lowest that any could.
func (r *Record) GetReportedDeadline(boundTime func(order.Uptime) order.Timestamp) order.Milliseconds {
	if !r.IsProvisional() {
		return r.Deadline
	}
	reported := r.Provisional.Minimum
	if boundTime != nil {
		for _, term := range r.Provisional.Terms {
			reported = max(reported, order.ConvertTimestamp(boundTime(term.Start))+term.Duration)
		}
	}
	return min(reported, r.Deadline)
}

// GetLowestDeadline returns the lowest deadline that a settlement could give the record.
func (r *Record) GetLowestDeadline() order.Milliseconds { return r.GetReportedDeadline(nil) }

// IsCertainlyAfter reports whether the true deadline of r is after that of other. isNewer means that the write of r
// follows the write of other.
func (r *Record) IsCertainlyAfter(other *Record, isNewer bool) bool {
	lowest := r.GetLowestDeadline()
	if lowest > other.Deadline {
		return true
	}
	// An LT of combineDeadlines can have left a stored deadline below the ends of its terms.
	if !other.IsProvisional() || lowest <= other.Provisional.Minimum || !isNewer && r.Deadline <= other.Deadline {
		return false
	}
	for _, otherTerm := range other.Provisional.Terms {
		if !slices.ContainsFunc(r.Provisional.Terms, func(term DeadlineTerm) bool { return term.endsAfter(otherTerm, isNewer) }) {
			return false
		}
	}
	return true
}

// endsAfter reports whether one process's monotonic clock, or else the order of the writes, dates the end of t after that of other.
func (t DeadlineTerm) endsAfter(other DeadlineTerm, isNewer bool) bool {
	if t.Start.Process == other.Start.Process {
		return t.Duration-other.Duration > order.ConvertDuration(other.Start.Elapsed-t.Start.Elapsed)
	}
	return isNewer && t.Duration >= other.Duration
}

// AdvanceProvisionalStarts returns the row with each start of a provisional deadline later by its age, and each duration
// shorter by as much. A cluster that has no reading of the start's process then counts only the rest of the duration (rule T6).
// It returns any other row, and a malformed one, unchanged.
func (r Row) AdvanceProvisionalStarts(measureAge func(order.Uptime) time.Duration) Row {
	var stored Record
	if !r.hasRecordFlag(recordHasDeadline) || stored.DecodeRecord(r.Value) != nil || !stored.IsProvisional() {
		return r
	}
	for index := range stored.Provisional.Terms {
		// The starts of different writes keep their fractions of a millisecond, and so their separate settlements.
		term := &stored.Provisional.Terms[index]
		age := measureAge(term.Start).Truncate(time.Millisecond)
		term.Start.Elapsed += age
		term.Duration -= order.ConvertDuration(age - age/MaxDriftDivisor)
	}
	return Row{StorageKey: r.StorageKey, Value: stored.AppendTo(nil)}
}
