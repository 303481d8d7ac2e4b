// Package feed carries the messages and key events of a replica's executions to the nodes that have subscribers.
// No result of an execution depends on it. See journal/design/pubsub.md.
package feed

import "github.com/vurelia/onetrip/internal/platform/codec"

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

// Buffer collects the events of one execution. Only committed ones are published.
type Buffer struct {
	// NeedsKeyEvents is false if no reader would get them.
	NeedsKeyEvents bool
	// HasSlot, unless nil, selects the events that AddEvent keeps.
	HasSlot func(slot uint16) bool
	// messages is allEvents without the key events.
	allEvents, messages []byte
	isCommitted         bool
}

// AddEvent copies event.
func (b *Buffer) AddEvent(event Event) {
	if b.HasSlot != nil && !b.HasSlot(event.Slot) {
		return
	}
	start, encoder := len(b.allEvents), codec.NewEncoder(b.allEvents)
	serializeEvent(encoder, &event)
	if b.allEvents = encoder.GetBytes(); !event.Class.IsKeyEvent() {
		b.messages = append(b.messages, b.allEvents[start:]...)
	}
}

// DiscardEvents empties b, which may be nil.
func (b *Buffer) DiscardEvents() {
	if b != nil {
		b.allEvents, b.messages, b.isCommitted = b.allEvents[:0], b.messages[:0], false
	}
}

// CommitEvents states that the execution has taken effect. b may be nil.
func (b *Buffer) CommitEvents() {
	if b != nil {
		b.isCommitted = true
	}
}
