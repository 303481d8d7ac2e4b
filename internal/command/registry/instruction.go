package registry

import (
	"math"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Option is a set of flags of an instruction. The seven most frequent fit in one varint byte.
type Option uint32

// The options.
const (
	OptionAmount     Option = 1 << iota // Amount is present
	OptionLowerBound                    // LowerBound is present
	OptionUpperBound                    // UpperBound is present
	OptionExpiry                        // Expiry is present
	OptionIfAbsent
	OptionIfEqual // compares the value with Operand
	OptionIntegerReply
	OptionIfPresent
	OptionIfNotEqual // compares the value with Operand
	OptionReturnOld
	OptionAbsolute // times count from the Unix epoch instead of from now
	OptionKeepDeadline
	OptionPersist
	OptionSaturate
	OptionIfNoDeadline
	OptionIfDeadline
	OptionIfLater
	OptionIfEarlier
	OptionSeconds
	OptionPattern // Operand is a glob pattern, or a slot table
	OptionType    // Type is present
)

const (
	// ConditionOptions are the conditions on a key's value.
	ConditionOptions = OptionIfAbsent | OptionIfPresent | OptionIfEqual | OptionIfNotEqual
	// DeadlineOptions exclude each other.
	DeadlineOptions = OptionExpiry | OptionKeepDeadline | OptionPersist
)

// ExpiryOptions are those that ParseExpiry sets.
const ExpiryOptions = OptionExpiry | OptionAbsolute

// Instruction is a validated command in canonical form.
type Instruction struct {
	Opcode Opcode
	// Type is the one that SCAN selects.
	Type    rowformat.ValueType
	Options Option
	// KeyIndex is that of the last key in the program's keyTable, if it has one.
	KeyIndex uint32
	// CounterNumber is 1 plus the index in that table by which an ONEXPIRE names its counter, or else 0.
	CounterNumber uint32
	Words         [][]byte
	Operand       []byte

	Amount, LowerBound, UpperBound int64
	Expiry                         order.Milliseconds
	// Invocation is nil unless Opcode is OpcodeInvoke.
	Invocation *Invocation
}

// Invocation is a command that has a Spec.Run.
type Invocation struct {
	Spec      *Spec
	Arguments [][]byte
}

// HasOption reports whether any of options is set.
func (i *Instruction) HasOption(options Option) bool { return i.Options&options != 0 }

// GetDeadline returns the cluster time that the expiry option names.
func (i *Instruction) GetDeadline(now, unixOffset order.Milliseconds) order.Milliseconds {
	if i.HasOption(OptionAbsolute) {
		return i.Expiry.ShiftBy(-unixOffset)
	}
	return now + i.Expiry
}

// GetBounds returns the instruction's bounds, with the int64 limit for one that is absent.
func (i *Instruction) GetBounds() (lowerBound, upperBound int64) {
	lowerBound, upperBound = math.MinInt64, math.MaxInt64
	if i.HasOption(OptionLowerBound) {
		lowerBound = i.LowerBound
	}
	if i.HasOption(OptionUpperBound) {
		upperBound = i.UpperBound
	}
	return lowerBound, upperBound
}

// NewLiteral returns an instruction that only gives this encoded reply.
func NewLiteral(reply []byte) Instruction {
	return Instruction{Opcode: OpcodeLiteral, Words: [][]byte{reply}}
}

// DeferError returns an instruction that gives err only if key exists, for the arguments that Redis
// validates after it has looked the key up.
func DeferError(key []byte, err error, absentReply string) Instruction {
	return Instruction{Opcode: OpcodeLiteralByPresence, Words: [][]byte{key, EncodeError(err), []byte(absentReply)}}
}
