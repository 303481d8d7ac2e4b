// Package feed carries the messages and key events of a replica's executions to the nodes that have subscribers.
// No result of an execution depends on it. See journal/design/pubsub.md.
package feed

import (
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/keychange"
)

// Class is the kind of an Event. That of a key event is its character in notify-keyspace-events.
type Class uint8

// The classes that are no key events.
const (
	ClassMessage Class = iota
	ClassShardMessage
	// ClassSetting reports a change of notify-keyspace-events. Its Payload is an encoded Setting.
	ClassSetting
)

// The classes of key events.
const (
	ClassGeneric   Class = 'g'
	ClassString    Class = '$'
	ClassList      Class = 'l'
	ClassSet       Class = 's'
	ClassHash      Class = 'h'
	ClassSortedSet Class = 'z'
	ClassExpired   Class = 'x'
	ClassStream    Class = 't'
	ClassNew       Class = 'n'
)

// IsKeyEvent reports whether c describes a change of a key.
func (c Class) IsKeyEvent() bool { return c > ClassSetting }

// Event is a published message, or a change of a key.
type Event struct {
	Class Class
	// Slot is that of the key, or of the proposal that published the message.
	Slot uint16
	// Subject is the channel or the key.
	Subject []byte
	// Payload is the message, or the name of the key event.
	Payload []byte
}

func serializeEvent(c *codec.Coder, e *Event) {
	codec.Unsigned(c, &e.Class)
	codec.Unsigned(c, &e.Slot)
	codec.Bytes(c, &e.Subject)
	codec.Bytes(c, &e.Payload)
}

// eventSummary locates an event in Buffer.encoded, and has what a Filter tests.
type eventSummary struct {
	end  int
	slot uint16
	name Interest
}

// Buffer collects the events of one execution. Only committed ones are published.
type Buffer struct {
	// Filter is the union of those of the readers. It is nil if they select no key event.
	Filter *Filter
	// HasSlot, unless nil, selects the events that AddEvent keeps.
	HasSlot func(slot uint16) bool
	// NeedsChanges means that the execution calls AddChange.
	NeedsChanges bool
	changes      []byte
	encoded      []byte
	summaries    []eventSummary
	isCommitted  bool
}

// SelectsSlot reports whether the events and changes of slot belong to the execution's partition.
func (b *Buffer) SelectsSlot(slot uint16) bool { return b.HasSlot == nil || b.HasSlot(slot) }

// AddChange copies change, for the change feed.
func (b *Buffer) AddChange(change *keychange.Change) {
	encoder := codec.NewEncoder(b.changes)
	keychange.SerializeChange(encoder, change)
	b.changes = encoder.GetBytes()
}

// GetCommittedChanges returns the sequence of each added change, or nil unless the execution has taken effect.
func (b *Buffer) GetCommittedChanges() []byte {
	if !b.isCommitted {
		return nil
	}
	return b.changes
}

// AddEvent copies event.
func (b *Buffer) AddEvent(event Event) {
	if !b.SelectsSlot(event.Slot) {
		return
	}
	encoder := codec.NewEncoder(b.encoded)
	serializeEvent(encoder, &event)
	summary := eventSummary{end: len(encoder.GetBytes()), slot: event.Slot, name: InterestMessages}
	if event.Class.IsKeyEvent() {
		summary.name = GetNameInterest(event.Payload)
	}
	b.encoded, b.summaries = encoder.GetBytes(), append(b.summaries, summary)
}

// appendSelected appends the encoded events that a reader with filter gets.
func (b *Buffer) appendSelected(selected []byte, filter *Filter) []byte {
	start := 0
	for _, summary := range b.summaries {
		if summary.name == InterestMessages || filter.SelectsKeyEvent(summary.slot, summary.name) {
			selected = append(selected, b.encoded[start:summary.end]...)
		}
		start = summary.end
	}
	return selected
}

// DiscardEvents empties b, which may be nil.
func (b *Buffer) DiscardEvents() {
	if b != nil {
		b.encoded, b.summaries, b.changes, b.isCommitted = b.encoded[:0], b.summaries[:0], b.changes[:0], false
	}
}

// CommitEvents states that the execution has taken effect. b may be nil.
func (b *Buffer) CommitEvents() {
	if b != nil {
		b.isCommitted = true
	}
}
