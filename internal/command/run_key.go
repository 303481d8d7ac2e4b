package command

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// watchLifetime is how long the marker of an absent key outlives its last WATCH. After that, EXEC
// fails as if the key had been modified.
const watchLifetime = time.Hour

func (x *executor) runExists(i *instruction) {
	var count int64
	for _, key := range i.words {
		if x.loadEntry(key).HasValue {
			count++
		}
	}
	x.reply.writeInteger(count)
}

func (x *executor) runDelete(i *instruction) {
	var count int64
	for _, key := range i.words {
		if e := x.loadEntry(key); e.HasValue && x.isSatisfied(i, e) {
			e.removeValue()
			count++
		}
	}
	x.reply.writeInteger(count)
}

func (x *executor) runGetDeadline(i *instruction, e *entry) {
	if !e.HasValue || e.Deadline == 0 {
		x.reply.writeInteger(selectByPresence[int64](e, -1, -2))
		return
	}
	x.hasUnknownTime = x.hasUnknownTime || !e.canReportDeadline(i, x.now)
	minimum := e.GetReportedDeadline(x.now.boundTime)
	result := uint64(minimum.ShiftBy(x.now.unixOffset))
	if !i.hasOption(optionAbsolute) {
		result = uint64(max(min(e.Deadline-x.now.latest, minimum-x.now.earliest), 0))
	}
	if i.hasOption(optionSeconds) {
		result = (result + 500) / 1000
	}
	x.reply.writeInteger(int64(result))
}

// expiresBy reports whether the instruction sets a deadline that is certainly not in the future.
func (i *instruction) expiresBy(now interval) bool {
	return i.hasOption(optionExpiry) && i.getDeadline(now.earliest, now.unixOffset) <= now.earliest
}

// applyDeadlineOptions applies an expiry or PERSIST option to an existing key. A deadline that is
// not in the future expires the key at once, with its refunds.
func (x *executor) applyDeadlineOptions(i *instruction, e *entry) {
	switch {
	case !e.HasValue:
	case i.hasOption(optionPersist):
		e.removeDeadline()
	case i.expiresBy(x.now):
		x.expireImmediately(e)
	case i.hasOption(optionExpiry):
		x.setDeadline(e, i.getDeadline(x.now.latest, x.now.unixOffset))
		e.Provisional = i.getProvisional(x.now)
		e.markModified()
	}
}

func (x *executor) runExpire(i *instruction, e *entry) {
	deadline, hasDeadline := i.getDeadline(x.now.latest, x.now.unixOffset), e.Deadline != 0
	if i.expiresBy(x.now) {
		deadline = i.getDeadline(x.now.earliest, x.now.unixOffset)
	} else if e.HasValue && hasDeadline && i.hasOption(optionIfLater|optionIfEarlier) && !x.usesLegacyRules {
		x.reply.writeBoolean(x.applyConditionalDeadline(i, e))
		return
	}
	isRefused := !e.HasValue ||
		i.hasOption(optionIfNoDeadline) && hasDeadline ||
		i.hasOption(optionIfDeadline) && !hasDeadline ||
		i.hasOption(optionIfLater) && (!hasDeadline || deadline <= e.Deadline) ||
		i.hasOption(optionIfEarlier) && hasDeadline && deadline >= e.Deadline
	otherDeadline, other := deadline, i.getProvisional(x.now)
	if !isRefused {
		otherDeadline, other = e.Deadline, e.Provisional
		x.applyDeadlineOptions(i, e)
	}
	if i.hasOption(optionIfLater) && x.usesLegacyRules {
		e.extendProvisional(otherDeadline, other)
	}
	x.reply.writeBoolean(!isRefused)
}

// runWatch replies with the key's marker. No two proposals share a position, so a marker that a
// modification has dropped never returns.
func (x *executor) runWatch(e *entry) {
	if e.WatchMarker == nil {
		encoder := codec.NewEncoder(nil)
		codec.Unsigned(encoder, &x.position.Epoch)
		codec.Signed(encoder, &x.position.Timestamp, 0)
		e.WatchMarker, e.isDirty = encoder.GetBytes(), true
	}
	if !e.HasValue {
		x.setDeadline(e, max(e.Deadline, x.now.latest+order.ConvertDuration(watchLifetime)))
	}
	x.reply.writeBulk(e.WatchMarker)
}
