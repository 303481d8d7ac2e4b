package command

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A refund finds its counter by name, and a counter has no list of its refunds. See journal/design/small-commands.md.
var (
	errCounterIsSource      = errors.New("ERR the source key is a counter of ONEXPIRE, and its refunds would not follow it")
	errCounterIsDestination = errors.New("ERR the destination key is a counter of ONEXPIRE; use SET to keep its refunds, or DEL it first to cancel them")
	errRefundsInOtherSlot   = errors.New("ERR the source key has refunds, whose counters would be in another hash slot than the destination key")
)

// MoveTo implements registry.Key. Each name keeps its own tombstone.
func (e *entry) MoveTo(key registry.Key) error {
	destination := key.(*entry)
	if e.Incarnation != 0 {
		return errCounterIsSource
	}
	if destination.Incarnation != 0 {
		return errCounterIsDestination
	}
	tracked, value := e.tracked, bytes.Clone(e.LoadValue())
	if rowformat.DecodeSlot(e.row.Key) != rowformat.DecodeSlot(destination.row.Key) {
		if len(e.Refunds) > 0 {
			return errRefundsInOtherSlot
		}
		if x := e.executor; x.now.hasDistantLowerEnds && e.Deadline != 0 { // Rule S10. The program then has no effect.
			x.hasUnknownTime = true
		}
		if e.Type != rowformat.TypeString {
			var err error
			if tracked, err = e.executor.copyCollection(e, destination); err != nil {
				return err
			}
			value = tracked.descriptor
		}
	}
	moved := e.Record
	moved.Refunds, moved.Tombstone = slices.Clone(e.Refunds), destination.Tombstone
	destination.Record = moved
	destination.UpdateValue(value)
	if destination.Type = e.Type; e.Type != rowformat.TypeString {
		destination.tracked, tracked.entry = tracked, destination
	}
	e.RemoveValue()
	e.ReportEvent(feed.ClassGeneric, "rename_from")
	destination.isReportedPresent = false // Redis reports a replaced destination as new too.
	destination.ReportEvent(feed.ClassGeneric, "rename_to")
	return nil
}
