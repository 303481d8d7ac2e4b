// Package registry has the types with which a family of commands describes itself to package command, and the
// interface through which its functions access keys. See docs/adding-a-command.md.
package registry

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// Class says which layer implements a command.
type Class uint8

const (
	// ClassConnection commands are answered by the server.
	ClassConnection Class = iota
	// ClassTransaction commands change the server's MULTI and WATCH state.
	ClassTransaction
	// ClassWrite commands compile to KindWrite.
	ClassWrite
	// ClassRead commands compile to KindRead.
	ClassRead
	// ClassStaleRead commands compile to KindStaleRead.
	ClassStaleRead
	// ClassPartitionRead commands compile to KindPartitionRead.
	ClassPartitionRead
	// ClassQueuedOnly commands are valid only inside MULTI; Compile returns an error for them.
	ClassQueuedOnly
	// ClassCall commands contain other commands, and are compiled by CompileCall.
	ClassCall
)

// Family is what a package of commands registers.
type Family struct {
	Commands []*Spec
	Opcodes  map[Opcode]Definition
}

// Spec describes a command. Its first five fields are those of the reply to COMMAND.
type Spec struct {
	// Name is in lower case.
	Name  string
	Class Class
	// Arity counts the arguments with the name. A negative Arity is a minimum.
	Arity int
	Flags []string
	KeyRange
	// FindKeys, unless nil, returns the indexes of the keys among arguments, of which KeyRange then has at most the first.
	FindKeys func(arguments [][]byte) ([]int, error)

	// Index is set at the registration, and is below command.CountSpecs. It differs between releases.
	Index int
	// MinClusterVersion is the cluster version that added the command, or zero for those of the first.
	MinClusterVersion formats.Cluster

	// Run executes a command of ClassRead or ClassWrite at a replica. It either writes one reply, or returns an error
	// before it has modified a key, which replaces what it has written. arguments satisfy Arity, and must not be modified.
	Run func(tx Transaction, arguments [][]byte) error
	// Traits describe Run.
	Traits Trait
	// EstimateLength, unless nil, returns the least length of the value that Run stores at its first key.
	// Flow control needs it if that can exceed the length of arguments.
	EstimateLength func(arguments [][]byte) int
	// CostBytes is what each call of a slow Run counts toward the limit on the values that a transaction loads and stores.
	CostBytes int
	// Blocking is nil unless the command waits for a member.
	Blocking *Blocking

	// Parse replaces Run in a command that has its own Opcode.
	Parse Parser
	// ParseToken is set in a command that names a token.
	ParseToken func(spec *Spec, arguments [][]byte) (Token, error)
}

// KeyRange locates keys among arguments. A negative LastKey counts from the end. The zero value has no keys.
type KeyRange struct{ FirstKey, LastKey, KeyStep int }

// The frequent values of KeyRange.
var (
	OneKey  = KeyRange{FirstKey: 1, LastKey: 1, KeyStep: 1}
	TwoKeys = KeyRange{FirstKey: 1, LastKey: 2, KeyStep: 1}
	AllKeys = KeyRange{FirstKey: 1, LastKey: -1, KeyStep: 1}
)

// Token is a client's name for a write.
type Token struct {
	Name []byte
	// Key selects the slot, unless Command is set.
	Key []byte
	// Command has the arguments of the write, if they follow the token.
	Command [][]byte
	// MinRetention is zero unless the client has named one.
	MinRetention order.Milliseconds
}

// HasInstruction reports whether the command compiles to one Instruction.
func (s *Spec) HasInstruction() bool { return s.Run != nil || s.Parse != nil }

// IsQueueable reports whether a transaction may contain the command.
func (s *Spec) IsQueueable() bool {
	return s.Class == ClassQueuedOnly || s.HasInstruction() && s.Class != ClassPartitionRead && s.ParseToken == nil
}

// AppendKeyIndexes appends the indexes of the keys among arguments, whose count satisfies Arity.
func (s *Spec) AppendKeyIndexes(indexes []int, arguments [][]byte) ([]int, error) {
	if s.FindKeys == nil {
		return s.AppendIndexes(indexes, len(arguments)), nil
	}
	found, err := s.FindKeys(arguments)
	return append(indexes, found...), err
}

// AppendIndexes appends each index of the range.
func (r KeyRange) AppendIndexes(indexes []int, argumentCount int) []int {
	if r.LastKey < 0 {
		r.LastKey += argumentCount
	}
	for index := r.FirstKey; r.KeyStep > 0 && index <= r.LastKey; index += r.KeyStep {
		indexes = append(indexes, index)
	}
	return indexes
}

// IsWrite reports whether the command can modify stored data. That includes WATCH, which stores a marker at every site.
func (s *Spec) IsWrite() bool {
	return s.Class == ClassWrite || s.Name == "watch" || slices.Contains(s.Flags, "write")
}

// MatchArity reports whether arity, as in Spec, allows argumentCount.
func MatchArity(arity, argumentCount int) bool {
	return argumentCount == arity || arity < 0 && argumentCount >= -arity
}
