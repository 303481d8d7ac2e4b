package command

import (
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file records the key events of an execution. They are discarded and committed with the entries.

// EventState is a State that publishes the events of Execute.
type EventState interface {
	// GetEventBuffer returns an empty buffer, or nil if nobody reads the events.
	GetEventBuffer() *feed.Buffer
}

// eventClasses has the class of the events that modify a value of each type.
var eventClasses = [rowformat.TypeCount]feed.Class{
	rowformat.TypeString:    feed.ClassString,
	rowformat.TypeList:      feed.ClassList,
	rowformat.TypeHash:      feed.ClassHash,
	rowformat.TypeSet:       feed.ClassSet,
	rowformat.TypeSortedSet: feed.ClassSortedSet,
	rowformat.TypeStream:    feed.ClassStream,
}

// eventRecorder is the part of an executor that records events. The zero value records none.
type eventRecorder struct {
	buffer         *feed.Buffer
	needsKeyEvents bool
	// If needsChanges, buffer also collects the changes for the change feed, which reads pages and long values from rows.
	needsChanges bool
	rows         RowReader
	// savedName is the event that SaveCollection reports.
	savedName string
}

func (r *eventRecorder) startRecording(state State) {
	if source, hasEvents := state.(EventState); hasEvents {
		r.buffer = source.GetEventBuffer()
		r.needsKeyEvents = r.buffer != nil && r.buffer.Filter != nil
		r.needsChanges, r.rows = r.buffer != nil && r.buffer.NeedsChanges, state
	}
}

// NameEvent implements registry.Transaction.
func (x *executor) NameEvent(name string) { x.events.savedName = name }

// ReportEvent implements registry.Key.
func (e *entry) ReportEvent(class feed.Class, name string) {
	if e.executor.events.needsKeyEvents {
		e.recordEvent(class, name)
	}
}

func (e *entry) recordEvent(class feed.Class, name string) {
	isNew := e.HasValue && !e.isReportedPresent
	if e.isReportedPresent = e.HasValue; isNew {
		e.recordEvent(feed.ClassNew, "new")
	}
	if x, slot := e.executor, rowformat.DecodeSlot(e.row.Key); x.events.buffer.Filter.SelectsKeyEvent(slot, feed.GetNameInterest(name)) {
		x.eventName = append(x.eventName[:0], name...)
		x.events.buffer.AddEvent(feed.Event{Class: class, Slot: slot, Subject: e.getKey(), Payload: x.eventName})
	}
}

// ReportRemoval implements registry.Key.
func (e *entry) ReportRemoval() {
	if e.isReportedPresent && !e.HasValue {
		e.ReportEvent(feed.ClassGeneric, "del")
	}
}

// reportExpiry ignores the record of a watched key without a value.
func (e *entry) reportExpiry() {
	if e.isReportedPresent {
		e.ReportEvent(feed.ClassExpired, "expired")
	}
}

// reportSavedCollection follows the modification of a collection of valueType.
func (e *entry) reportSavedCollection(valueType rowformat.ValueType) {
	if name := e.executor.events.savedName; name != "" {
		e.ReportEvent(eventClasses[valueType], name)
	}
}
