package lua

import (
	"errors"
	"math"
)

// Usage is the resource consumption of a run. It depends only on the script and its inputs.
type Usage struct {
	// Steps counts one for each statement and each expression node in it, plus the work of operators and library
	// functions in proportion to the size of their operands.
	Steps int
	// MemoryBytes is the nominal size of everything that the run has allocated. Garbage is not subtracted.
	MemoryBytes int
}

// Limits bounds a run.
type Limits struct {
	Steps       int // the maximum of Usage.Steps
	MemoryBytes int // the maximum of Usage.MemoryBytes
	CallDepth   int // the maximum number of active calls; a tail call adds none
	// ExactRehashBytes, unless zero, is the memory for rebuilding tables with removed keys at the sizes that they have in Redis.
	// Beyond it they get spare entries, since a full table is otherwise rebuilt for each key that replaces another.
	ExactRehashBytes int
}

var noLimits = Limits{Steps: math.MaxInt, MemoryBytes: math.MaxInt}

// The errors of a run that exceeds a limit. pcall does not catch them.
var (
	ErrStepLimit   = errors.New("script exceeded the instruction limit")
	ErrMemoryLimit = errors.New("script exceeded the memory limit")
	ErrDepthLimit  = errors.New("script exceeded the stack depth limit")
)

// These constants, and the argument of every Charge call in this package and its importers, decide whether a logged
// script fails at a limit. They are part of the log format: a change needs a new payload version.
const (
	// maxNesting bounds the Go stack. It limits the sum of the syntax tree heights of the active functions.
	maxNesting = 100_000
	// nativeNesting is the nesting of a native function, and of one level of recursion inside it.
	nativeNesting = 4
	// maxTreeHeight bounds the recursion of the compiler.
	maxTreeHeight = 2000
	// maxStackSize limits the number of values on the stack at a call.
	maxStackSize = 250_000

	bytesPerStep       = 32 // of copying and comparing
	hashedBytesPerStep = 8
	callSteps          = 3
	hashSteps          = 3 // for an access to the hash part of a table, other than a read with a constant name
	metamethodSteps    = 4
	formatSteps        = 12 // for converting a number to text
	errorSteps         = 200
	unwindSteps        = 16 // for each unit of nesting that an error unwinds
	sourceByteMemory   = 200

	valueMemory    = 16
	entryMemory    = 48
	tableMemory    = 96
	functionMemory = 48

	// ElementarySteps is the cost of a power, a logarithm, or an exponential or trigonometric function.
	ElementarySteps = 100
)

// ChargeSteps adds count to the run's steps, and aborts the run beyond the limit.
func (m *Machine) ChargeSteps(count int) {
	if m.remainingSteps -= count; m.remainingSteps < 0 {
		m.AbortRun(ErrStepLimit)
	}
}

// ChargeScan charges the steps for copying, comparing or hashing byteCount bytes.
func (m *Machine) ChargeScan(byteCount int) { m.ChargeSteps(byteCount / bytesPerStep) }

// ChargeMemory charges the memory and the steps for an allocation of byteCount bytes. It must precede the allocation.
func (m *Machine) ChargeMemory(byteCount int) {
	if m.remainingMemory -= byteCount; m.remainingMemory < 0 {
		m.AbortRun(ErrMemoryLimit)
	}
	m.ChargeScan(byteCount)
}

// EnterRecursion accounts for one level of recursion in a native function. ExitRecursion or an error ends the level.
func (m *Machine) EnterRecursion() { m.addNesting(nativeNesting) }

// ExitRecursion reverts EnterRecursion.
func (m *Machine) ExitRecursion() { m.nesting -= nativeNesting }

func (m *Machine) addNesting(amount int) {
	if m.nesting += amount; m.nesting > maxNesting || m.top > maxStackSize {
		m.AbortRun(ErrDepthLimit)
	}
}

// GetUsage returns the consumption of the current or last run, including a charge that exceeded a limit.
func (m *Machine) GetUsage() Usage {
	return Usage{Steps: m.limits.Steps - m.remainingSteps, MemoryBytes: m.limits.MemoryBytes - m.remainingMemory}
}
