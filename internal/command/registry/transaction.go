package registry

import (
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Transaction is the execution of one proposal or read. Its modifications take effect together or not at all.
// Every replica runs the same functions on it, so they must read no clock, random number or map order.
type Transaction interface {
	GetReply() *Reply
	// LoadKey returns one of the running command's keys, which is absent if it has expired. In Spec.Run the result is
	// valid until that returns, and in Definition.Run until the next call.
	LoadKey(name []byte) Key
	// Call runs another command from a Spec.Run with TraitNeedsTime, and returns its typed reply, which may be an error.
	// It copies arguments. The keys must be in the slot of the running command. If the proposal has not declared one,
	// the reply is an error, nothing takes effect, and the proposal is repeated with that key.
	Call(arguments [][]byte) (reply []byte)
	// NameEvent sets the key event that the running command's later calls of SaveCollection report. It defaults to the
	// command's name, and "" reports none.
	NameEvent(name string)
	// GetClusterVersion returns the cluster version of the running proposal. Each change of a result depends on it.
	GetClusterVersion() formats.Cluster

	Collections
}

// Key is a client's key within a Transaction. A modification invalidates each WATCH of it.
// A value that is passed to a method must be an argument of the command, or a new slice that is not modified afterwards.
type Key interface {
	Exists() bool
	// GetType returns TypeString for an absent key. The methods that read or extend a value need a string.
	GetType() rowformat.ValueType
	GetLength() int
	// GetInteger returns 0 for an absent key.
	GetInteger() (value int64, isInteger bool)
	// LoadValue returns the value, which must not be modified and is valid until another value is loaded.
	LoadValue() []byte
	// WriteValue replies with the value, or null unless that is a string.
	WriteValue()

	// UpdateValue replaces or creates the value, and keeps the deadline and the refunds.
	UpdateValue(value []byte)
	// OverwriteValue replaces the key as a plain SET does: it drops the deadline and the refunds, and stays the counter of other keys' refunds.
	OverwriteValue(value []byte)
	// CheckCounterValue returns an error if the key is a counter of ONEXPIRE, and no refund could be added to value.
	CheckCounterValue(value []byte) error
	// UpdateInteger is UpdateValue with the decimal form of value.
	UpdateInteger(value int64)
	AppendValue(suffix []byte)
	// RemoveValue deletes the key, if it exists, and drops its refunds.
	RemoveValue()
	// MoveTo replaces another key by this existing one, with its deadline and refunds. It fails if either is a counter of ONEXPIRE.
	MoveTo(destination Key) error

	HasDeadline() bool
	// RemoveDeadline drops the deadline and the refunds, and reports whether there were any.
	RemoveDeadline() bool

	// ReportEvent follows a modification, and names it as Redis's keyspace notifications do. SaveCollection, MoveTo,
	// RemoveDeadline and the methods of KeyRules report their own events.
	ReportEvent(class feed.Class, name string)
	// ReportRemoval reports "del" if the key existed at its latest event, and is now absent.
	ReportRemoval()

	KeyRules
}

// KeyRules applies the options of an Instruction to a key. The executor implements it, because the rules of time in
// docs/safety.md and the version of the payload decide the results.
type KeyRules interface {
	// MeetsConditions evaluates ConditionOptions and the bounds.
	MeetsConditions(i *Instruction) bool
	// AssignValue overwrites the key as SET does, with the deadline that the options give it.
	AssignValue(i *Instruction, value []byte)
	// IsPastDeadline reports whether the options name a deadline that is certainly not in the future.
	IsPastDeadline(i *Instruction) bool
	// ApplyDeadlineOptions applies OptionExpiry or OptionPersist to an existing key.
	ApplyDeadlineOptions(i *Instruction)
	// ApplyExpiry is ApplyDeadlineOptions under the conditions of EXPIRE, and reports whether they held.
	ApplyExpiry(i *Instruction) bool
	// ReportDeadline returns the deadline of a key that has one in milliseconds: from the present, or with OptionAbsolute as a Unix time.
	ReportDeadline(i *Instruction) uint64
	// AttachRefund runs an OpcodeOnExpire.
	AttachRefund(i *Instruction) error
	// MarkWatched returns the marker that the key has until its next modification.
	MarkWatched() []byte
}
