package registry

// Opcode selects what an instruction does. The numbers are part of the wire and log formats.
type Opcode uint8

// The opcodes. A new command needs none, since OpcodeInvoke names it.
const (
	OpcodeLiteral Opcode = iota // Words: the reply
	OpcodeGet
	OpcodeGetMany
	OpcodeStaleGet
	OpcodeLength
	OpcodeExists
	OpcodeType
	OpcodeGetDeadline
	OpcodeScan      // Amount: cursor; LowerBound: the cursor at which to stop; UpperBound: count; Operand: pattern
	OpcodeCountKeys // Operand: the slots to count, if not all
	OpcodeSet       // Words: key, value
	OpcodeSetMany   // Words: key, value, key, value...
	OpcodeGetDelete
	OpcodeGetExpire
	OpcodeAppend // Words: key, suffix
	OpcodeIncrement
	OpcodeBoundedIncrement
	OpcodeDelete
	OpcodeExpire
	OpcodePersist
	OpcodeLiteralByPresence // Words: key, the reply if it exists, the reply if it does not
	OpcodeOnExpire          // Words: key, counter
	OpcodeCheck
	OpcodeWatch
	OpcodeResolve         // Amount: age in seconds; UpperBound: see command.AddJumpTime; the token is the program's
	OpcodeSweepKeys       // Amount: the number of words at the end that are only counters
	OpcodeSweepTokens     // Words: storage keys of tokens
	OpcodeWriteRows       // Words: storage key, value, storage key, value...; Amount: the RowMode
	OpcodeSettle          // Amount, LowerBound: the start of a provisional deadline; UpperBound: its latest time, or with OptionIfEarlier its least age
	OpcodeRaiseTokenBound // Amount: the horizon; LowerBound: the retention of the youngest token
	OpcodeClearTombstones // Amount: the latest tombstone to clear
	OpcodeInvoke          // Words: the keys of Invocation
	OpcodeTime
	OpcodeListKeys   // Words: the pattern; Operand: the slots to scan
	OpcodeSweepPages // Words: the key and the generation of a garbage row
	OpcodeGetNotifications
	OpcodeSetNotifications // Words: the flags
	OpcodeRemoveStaleRow   // Amount: the time of the key's row in the expiry index
	OpcodeBindRefunds      // Words: a key, and counters of its refunds
	OpcodeChangeOffset     // Amount, LowerBound, UpperBound, Expiry: the fields of a command.OffsetChange
	OpcodeCount
)

// Trait is a set of properties from which the compiler, the executor and flow control treat an instruction.
type Trait uint32

const (
	// TraitReturnsValues means that the reply contains values of the keys.
	TraitReturnsValues Trait = 1 << iota
	// TraitRewritesValue means that the first key is modified and keeps its value or a part of it, which the store then writes again.
	TraitRewritesValue
	// TraitNeedsTime means that the result depends on the upper end of the time interval, unless OptionAbsolute is set.
	TraitNeedsTime
	// TraitStringKeys means that the reply is ErrWrongType if any key holds a collection.
	TraitStringKeys

	// The other traits occur only in a Definition.

	// TraitReadOnly means that nothing is modified.
	TraitReadOnly
	// TraitKeys means that the first of every WordCount words is a key that the instruction accesses.
	TraitKeys
	// TraitVariadic allows any multiple of WordCount words.
	TraitVariadic
	// TraitRefundsAtOnce means that a past deadline applies the refunds of the only key.
	TraitRefundsAtOnce
	// TraitSpansSlots marks a read that the router divides among partitions.
	TraitSpansSlots
	// TraitSumsParts means that the reply to such a read is the sum of its parts' replies.
	TraitSumsParts
	// TraitInternal marks an instruction that no client's command compiles to.
	TraitInternal
	// TraitStandalone marks an instruction that no transaction contains. It has neither Run nor RunKey, and the executor starts it.
	TraitStandalone
	// TraitScript marks EVAL and its variants, which may have no keys.
	TraitScript
	// TraitPublishes marks a command whose first argument is a channel. It may have no keys.
	TraitPublishes
	// TraitRandom marks a read that calls GetRandomSeed.
	TraitRandom
)

// Definition describes an Opcode.
type Definition struct {
	WordCount int
	// Options are those that the opcode implements. Any other stops a replica.
	Options Option
	Traits  Trait
	Run     func(tx Transaction, i *Instruction)
	// RunKey replaces Run for an instruction with exactly one key, and implies TraitKeys.
	RunKey func(key Key, i *Instruction, reply *Reply)
}
