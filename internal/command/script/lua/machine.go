// Package lua is a deterministic, resource-bounded interpreter of Lua 5.1, without libraries or coroutines.
//
// CompileChunk turns a syntax tree into a tree of Go closures, which is immutable and may be shared. A Machine holds
// all mutable state. Lua errors and aborts unwind the Go stack as panics, and never leave Machine.Run.
package lua

import "fmt"

// The sizes of the buffers that a Machine reuses. They have no effect on results or on Usage.
const (
	initialStackSize  = 128
	initialFrameCount = 32
	arenaObjectCount  = 64
	arenaValueCount   = 512
	arenaByteCount    = 8 << 10
)

// Machine runs one script at a time. Everything that outlives a run is read-only to scripts.
type Machine struct {
	activation
	stack   []Value
	top     int // index of the first free slot of stack
	frames  []frame
	nesting int
	scratch []byte // the contents of the active Builders

	limits          Limits
	remainingSteps  int
	remainingMemory int
	rehashedBytes   int    // counts toward Limits.ExactRehashBytes
	pendingError    *Error // set while a Lua error unwinds the stack

	globals         *Table
	stringMetatable *Table
	objectIDs       map[Value]int
	resetHooks      []func()

	tables    arena[Table]
	functions arena[function]
	values    arena[Value]
	entries   arena[entry]
	bytes     arena[byte]

	initialStack   [initialStackSize]Value
	initialFrames  [initialFrameCount]frame
	initialScratch [arenaByteCount]byte
}

// arena serves the first allocations of each run from one reused buffer, and the rest from the Go heap.
type arena[T any] struct{ used []T }

func (a *arena[T]) allocateSlice(count int) []T {
	start, end := len(a.used), len(a.used)+count
	if end > cap(a.used) {
		return make([]T, count)
	}
	a.used = a.used[:end]
	return a.used[start:end:end]
}

// resetBuffer frees all allocations. The buffer is created by the first run, so the libraries are on the Go heap.
func (a *arena[T]) resetBuffer(capacity int) {
	if a.used == nil {
		a.used = make([]T, 0, capacity)
	}
	clear(a.used)
	a.used = a.used[:0]
}

// NewMachine returns a machine with an empty, read-only global table. Libraries must be defined before the first run.
func NewMachine() *Machine {
	m := &Machine{}
	m.setLimits(noLimits)
	m.globals = m.NewLibrary(nil)
	return m
}

func (m *Machine) setLimits(limits Limits) {
	m.limits, m.remainingSteps, m.remainingMemory, m.rehashedBytes = limits, limits.Steps, limits.MemoryBytes, 0
}

// GetGlobals returns the global table.
func (m *Machine) GetGlobals() *Table { return m.globals }

// SetStringMetatable sets the metatable of all strings.
func (m *Machine) SetStringMetatable(metatable *Table) { m.stringMetatable = metatable }

// AddResetHook registers a function that resets the state of a library before each run.
func (m *Machine) AddResetHook(hook func()) { m.resetHooks = append(m.resetHooks, hook) }

// Run calls body under limits, and invalidates the values of the previous run. It returns the *Error of an uncaught
// Lua error, or the argument of AbortRun. Any other panic continues.
func (m *Machine) Run(limits Limits, body func()) (err error) {
	m.resetState()
	m.setLimits(limits)
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case *Error:
			err = failure
		case abort:
			err = failure.cause
		default:
			panic(failure)
		}
	}()
	body()
	return nil
}

func (m *Machine) resetState() {
	clear(m.initialStack[:])
	m.stack, m.frames, m.scratch = m.initialStack[:], m.initialFrames[:0], m.initialScratch[:0]
	m.activation, m.top, m.nesting, m.pendingError = activation{}, 0, 0, nil
	m.objectIDs = nil
	m.tables.resetBuffer(arenaObjectCount)
	m.functions.resetBuffer(arenaObjectCount)
	m.values.resetBuffer(arenaValueCount)
	m.entries.resetBuffer(arenaValueCount)
	m.bytes.resetBuffer(arenaByteCount)
	for _, hook := range m.resetHooks {
		hook()
	}
}

// PushValue pushes value on the stack. A native function returns its results this way.
func (m *Machine) PushValue(value Value) {
	if m.top == len(m.stack) {
		m.stack = append(m.stack, Value{})
	}
	m.stack[m.top] = value
	m.top++
}

// PushValues pushes values on the stack, and charges for the copy.
func (m *Machine) PushValues(values ...Value) {
	m.ChargeScan(len(values) * valueMemory)
	start := m.top
	m.setTop(start + len(values))
	copy(m.stack[start:], values)
}

// setTop grows the stack if necessary. It does not initialize the slots below top.
func (m *Machine) setTop(top int) {
	if top > len(m.stack) {
		m.stack = append(m.stack, make([]Value, top-len(m.stack))...)
	}
	m.top = top
}

// padStack pushes nil until the stack has at least size values.
func (m *Machine) padStack(size int) {
	for m.top < size {
		m.PushValue(Nil)
	}
}

// formatObject returns the text of a table or a function.
func (m *Machine) formatObject(object Value) Value {
	m.ChargeSteps(4 * formatSteps)
	return m.CopyString(fmt.Sprintf("%s: 0x%012x", object.GetKind(), m.getObjectID(object)))
}

// getObjectID numbers objects in the order of the run's calls, because addresses differ between replicas.
func (m *Machine) getObjectID(object Value) int {
	id, exists := m.objectIDs[object]
	if !exists {
		m.ChargeMemory(entryMemory)
		if m.objectIDs == nil {
			m.objectIDs = map[Value]int{}
		}
		id = len(m.objectIDs) + 1
		m.objectIDs[object] = id
	}
	return id
}
