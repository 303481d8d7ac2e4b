package command

import (
	"time"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// watchLifetime is how long the marker of an absent key outlives its last WATCH. After that, EXEC
// fails as if the key had been modified.
const watchLifetime = time.Hour

func (e *entry) ReportDeadline(i *registry.Instruction) uint64 {
	x := e.executor
	x.hasUnknownTime = x.hasUnknownTime || !e.canReportDeadline(i, x.now)
	minimum := e.GetReportedDeadline(x.now.boundTime)
	if i.HasOption(registry.OptionAbsolute) {
		return uint64(minimum.ShiftBy(x.now.unixOffset))
	}
	return uint64(max(min(e.Deadline-x.now.latest, minimum-x.now.earliest), 0))
}

func (e *entry) HasDeadline() bool { return e.Deadline != 0 && e.HasValue }

func (e *entry) IsPastDeadline(i *registry.Instruction) bool {
	return expiresBy(i, e.executor.now) && !e.executor.program.isReplay()
}

// expiresBy reports whether the instruction sets a deadline that is certainly not in the future.
func expiresBy(i *registry.Instruction, now interval) bool {
	return i.HasOption(registry.OptionExpiry) && i.GetDeadline(now.earliest, now.unixOffset) <= now.earliest
}

// ApplyDeadlineOptions applies an expiry or PERSIST option to an existing key. A deadline that is
// not in the future expires the key at once, with its refunds.
func (e *entry) ApplyDeadlineOptions(i *registry.Instruction) {
	x := e.executor
	switch {
	case !e.HasValue:
	case i.HasOption(registry.OptionPersist):
		e.RemoveDeadline()
	case e.IsPastDeadline(i):
		x.expireImmediately(e)
	case i.HasOption(registry.OptionExpiry):
		x.setDeadline(e, i.GetDeadline(x.now.latest, x.now.unixOffset))
		e.Provisional = getProvisional(i, x.now)
		if i.HasOption(registry.OptionAbsolute) && x.GetClusterVersion() >= 2 {
			e.HasAbsoluteDeadline, e.UnixOffset = true, x.now.unixOffset
		}
		e.markModified()
		e.ReportEvent(feed.ClassGeneric, "expire")
	}
}

func (e *entry) ApplyExpiry(i *registry.Instruction) bool {
	x := e.executor
	deadline, hasDeadline := i.GetDeadline(x.now.latest, x.now.unixOffset), e.Deadline != 0
	if e.IsPastDeadline(i) {
		deadline = i.GetDeadline(x.now.earliest, x.now.unixOffset)
	} else if e.HasValue && hasDeadline && i.HasOption(registry.OptionIfLater|registry.OptionIfEarlier) && !x.rules.isLegacy {
		return x.applyConditionalDeadline(i, e)
	}
	isRefused := !e.HasValue ||
		i.HasOption(registry.OptionIfNoDeadline) && hasDeadline ||
		i.HasOption(registry.OptionIfDeadline) && !hasDeadline ||
		i.HasOption(registry.OptionIfLater) && (!hasDeadline || deadline <= e.Deadline) ||
		i.HasOption(registry.OptionIfEarlier) && hasDeadline && deadline >= e.Deadline
	otherDeadline, other := deadline, getProvisional(i, x.now)
	if !isRefused {
		otherDeadline, other = e.Deadline, e.Provisional
		e.ApplyDeadlineOptions(i)
	}
	if i.HasOption(registry.OptionIfLater) && x.rules.isLegacy {
		e.extendProvisional(otherDeadline, other)
	}
	return !isRefused
}

// MarkWatched returns the key's marker. No two proposals share a position, so a marker that a
// modification has dropped never returns.
func (e *entry) MarkWatched() []byte {
	x := e.executor
	if e.WatchMarker == nil {
		encoder := codec.NewEncoder(nil)
		codec.Unsigned(encoder, &x.position.Epoch)
		codec.Signed(encoder, &x.position.Timestamp, 0)
		e.WatchMarker, e.isDirty = encoder.GetBytes(), true
	}
	if !e.HasValue {
		x.setDeadline(e, max(e.Deadline, x.now.latest+order.ConvertDuration(watchLifetime)))
	}
	return e.WatchMarker
}

// setDeadline replaces the deadline by a final one, and invalidates no WATCH.
func (x *executor) setDeadline(e *entry, deadline order.Milliseconds) {
	e.Deadline, e.Provisional, e.HasLegacyDeadline, e.isDirty = deadline, rowformat.ProvisionalDeadline{}, !x.program.isTimeBounded, true
	e.HasAbsoluteDeadline, e.UnixOffset = false, 0
}

// convertStoredDeadline gives a legacy or absolute deadline its present cluster time, and reports whether that changed the record.
func (x *executor) convertStoredDeadline(stored *rowformat.Record) bool {
	return stored.DelayLegacyDeadline(x.now.legacyDelay) || stored.RebaseDeadline(x.now.unixOffset, x.now.hasPendingStep)
}

// RemoveDeadline drops the deadline and the refunds, and reports whether there were any.
func (e *entry) RemoveDeadline() bool {
	if !e.HasValue || e.Deadline == 0 && len(e.Refunds) == 0 {
		return false
	}
	e.Record = rowformat.Record{HasValue: true, Type: e.Type, LargeValue: e.LargeValue, Value: e.Value, Tombstone: e.Tombstone, Incarnation: e.Incarnation}
	e.markModified()
	e.ReportEvent(feed.ClassGeneric, "persist")
	return true
}
