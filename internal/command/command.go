// Package command holds the command table and the deterministic executor of the data commands.
//
// Compile turns a client's arguments into an Operation, whose payload is all that a replica needs.
// Execute applies a payload to a State at a position. The package does no I/O and reads no clock.
//
// Replicas execute proposals that share no KeyHash in different orders. Execute therefore accesses
// only storage keys that belong to a declared KeyHash or slot, and never scans.
package command

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/version"
)

// Limits on requests and replies. Exceeding one is an error that names it.
const (
	// MaxWriteKeys bounds the keys of a write, and of a transaction to which MaxTransactionKeys does not apply.
	MaxWriteKeys = 1024
	// MaxTransactionKeys bounds the keys of a transaction that accesses only named keys, from cluster version 2 on.
	MaxTransactionKeys = 8192
	// MaxReadKeys bounds the keys of a read.
	MaxReadKeys = 16384
	// MaxRequestBytes bounds the arguments of a command, or of all commands of a transaction.
	MaxRequestBytes = 4 << 20
	// MaxRewrittenBytes bounds the stored values that a transaction extends, or whose deadline or refunds it sets.
	MaxRewrittenBytes = 16 << 20
)

// DefaultTokenRetention applies when Options.TokenRetention is zero.
const DefaultTokenRetention = time.Hour

// Kind selects how the engine runs an Operation.
type Kind uint8

const (
	// KindWrite is a proposal.
	KindWrite Kind = iota
	// KindRead is a linearizable read: Read after a barrier, or Execute as a proposal.
	KindRead
	// KindStaleRead is passed to Read at once, at the local replica.
	KindStaleRead
	// KindPartitionRead has no keys and reads the partition's last checkpoint.
	KindPartitionRead
)

// Operation is a compiled command or transaction.
type Operation struct {
	Kind Kind
	// ReturnsValues means that the reply may contain stored values. It is not coded.
	ReturnsValues bool
	// HasScript means that the operation may access any key of its slots: it has a script, or may refund counters at once.
	HasScript bool
	// IsMultiSlot means that the keys and the token are in several slots, and that SplitRead must not divide them. It is not coded.
	IsMultiSlot bool
	// IsPublication means that the operation has IsMultiSlot, and that its only keys are the channels that it publishes on. It is not coded.
	IsPublication bool
	// IsConfined means that ConfineListing has confined the operation to Slot. It is not coded.
	IsConfined bool
	// IsRepeatable means that the operation has a token that outlasts its deadline, so it takes effect once however often it is sent. It is not coded.
	IsRepeatable bool
	// isSingleSlot is set if Compile found all keys of a read in Slot. It is not coded.
	isSingleSlot bool
	// repeatedKeyCount is the number of a read's keys that equal an earlier one. It is not coded.
	repeatedKeyCount uint16
	// Slot is the hash slot of the first key, or the slot that a SCAN cursor names.
	Slot      uint16
	CostClass CostClass
	// IsPipelined is set by the router if the partition has yet to answer an earlier operation of the session.
	IsPipelined bool
	// IsDetoured is set by the router that sends the operation to another site, and so measures its latency for the status page.
	IsDetoured bool
	// Keys are distinct and ascending, and include tokens and watched and checked keys.
	Keys []order.KeyHash
	// Payload is self-contained and owned by the Operation.
	Payload []byte
	// Partition and Claims are set by the router. Claims has the slots that the operation accesses, at the
	// versions at which Partition owns them. It is empty in a step of a slot migration.
	Partition slotmap.PartitionID
	Claims    slotmap.Table
	// Participation is set by the router in a piece.
	Participation *Participation
	// Watch is set by the router in a part of a read of several partitions. With KindStaleRead, the operation only starts that watch.
	Watch WatchID
	// Deadline is when the reply is due. The router sets a zero one. It is not coded.
	Deadline time.Time
	// IsAbandoned reports whether the node that forwarded the operation may have given it up. It may be nil, and is not coded.
	IsAbandoned func() bool
}

// SerializeOperation serializes an Operation. A decoded Payload aliases the input.
func SerializeOperation(c *codec.Coder, operation *Operation) {
	codec.Unsigned(c, &operation.Kind)
	codec.Unsigned(c, &operation.Slot)
	if operation.Kind > KindPartitionRead || operation.Slot >= slotmap.SlotCount {
		c.Fail("operation has kind %d and slot %d, one of which is out of range", operation.Kind, operation.Slot)
	}
	isPiece, hasWatch := operation.Participation != nil, operation.Watch != 0
	if codec.Flags(c, &operation.HasScript, &isPiece, &hasWatch, &operation.IsPipelined, &operation.IsDetoured); hasWatch {
		codec.Unsigned(c, &operation.Watch)
	}
	if isPiece {
		if c.IsDecoding() {
			operation.Participation = new(Participation)
		}
		serializeParticipation(c, operation.Participation)
	}
	if codec.Unsigned(c, &operation.CostClass); operation.CostClass >= CostClassCount {
		c.Fail("operation has cost class %d, expected less than %d", operation.CostClass, CostClassCount)
	}
	codec.Unsigned(c, &operation.Partition)
	slotmap.SerializeTable(c, &operation.Claims)
	// codec.Slice would move the Coder to the heap, once for each operation.
	if keyCount := codec.Length(c, len(operation.Keys)); c.IsDecoding() {
		operation.Keys = make([]order.KeyHash, keyCount)
	}
	for index := range operation.Keys {
		codec.Fixed(c, &operation.Keys[index])
	}
	codec.Bytes(c, &operation.Payload)
}

// Options holds the configuration that Compile copies into payloads, so that replicas with
// different configurations still execute alike.
type Options struct {
	// TokenRetention is how long a token's record is kept.
	TokenRetention time.Duration
	// Scripts has the sources for EVALSHA. It may be nil.
	Scripts *ScriptCache
	// Permissions is nil for a user without key patterns. The caller must check each command with it before the compilation.
	Permissions *KeyPermissions
	// ClusterVersion is the node's, and selects the commands and options. Nil selects the latest.
	ClusterVersion *version.Active
}

// Watch is a watched key, with the opaque reply to the Operation from CompileWatch.
type Watch struct{ Key, Reply []byte }

// State is the key space of one partition. The executor never modifies a value that it got.
type State interface {
	// Get returns a value that stays valid until the function that was given the State returns.
	Get(storageKey []byte) ([]byte, bool)
	// Set copies storageKey and value. A row of the expiry index must be absent.
	Set(storageKey, value []byte)
	Delete(storageKey []byte)
	// AddKeyCount adjusts the number of client keys.
	AddKeyCount(delta int64)

	// Scan visits the rows of the last checkpoint in [from, to) in order, until visit returns
	// false. The arguments of visit are valid only during that call.
	Scan(from, to []byte, visit func(storageKey, value []byte) bool)
	// ScanBounded is like Scan, but may end after keyLimit rows, deleted ones included. It then returns a key
	// above from at which to continue, and otherwise nil.
	ScanBounded(from, to []byte, keyLimit int, visit func(storageKey, value []byte) bool) (nextKey []byte)
	// GetKeyCount returns the number of client keys at the last checkpoint.
	GetKeyCount() int64
}
