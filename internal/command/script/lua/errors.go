package lua

import (
	"fmt"
	"slices"
	"strconv"
)

// Error is a Lua error, with the position at which it was raised.
type Error struct {
	Value     Value
	ChunkName string // "=[C]" if a native function called the one that failed
	Line      int    // -1 if ChunkName is "=[C]"
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s:%d: Lua error with %s value %q", e.ChunkName, e.Line, e.Value.GetKind(), e.Value.AsString())
}

// abort is the panic value of AbortRun.
type abort struct{ cause error }

// AbortRun ends the run with cause. pcall does not catch it.
func (m *Machine) AbortRun(cause error) { panic(abort{cause}) }

// site describes an operation in the source, for error messages. A nil *site stands for native code.
type site struct {
	chunk    *chunkNames
	line     int
	operands [2]operandName // of a call: the callee
	isCall   bool
}

// operandName is the variable from which an operand was read. scope is "local", "global", "upvalue", "field",
// "method", or empty for any other expression.
type operandName struct{ scope, name string }

func (s *site) formatPosition() string {
	if s == nil {
		return ""
	}
	return s.chunk.display + ":" + strconv.Itoa(s.line) + ": "
}

// getCallSite returns the current position of the function at level, where level 1 is the caller of the running one.
func (m *Machine) getCallSite(level int) *site {
	for _, active := range slices.Backward(m.frames) {
		m.ChargeSteps(1)
		if level -= 1 + active.tailCallCount; level == 0 {
			return active.caller
		} else if level < 0 {
			break
		}
	}
	return nil
}

// FormatPosition returns the prefix "chunk:line: " for the function at level, or "" if that is not a Lua function.
// Level 1 is the caller of the running native function.
func (m *Machine) FormatPosition(level int) string { return m.getCallSite(level).formatPosition() }

// RaiseValue raises value as a Lua error from a native function.
func (m *Machine) RaiseValue(value Value) { m.throwError(m.getCallSite(1), value) }

// RaiseErrorf raises a message from a native function, prefixed with the position of its caller.
func (m *Machine) RaiseErrorf(format string, arguments ...any) {
	m.RaiseValue(m.CopyString(m.FormatPosition(1) + fmt.Sprintf(format, arguments...)))
}

func (m *Machine) throwError(at *site, value Value) {
	m.ChargeSteps(errorSteps)
	m.pendingError = &Error{Value: value, ChunkName: "=[C]", Line: -1}
	if at != nil {
		m.pendingError.ChunkName, m.pendingError.Line = at.chunk.full, at.line
	}
	panic(m.pendingError)
}

func (m *Machine) raiseAt(at *site, message string) {
	if at == nil {
		m.RaiseValue(m.CopyString(message))
	}
	m.throwError(at, m.CopyString(at.formatPosition()+message))
}

// unnamedOperand is the operandIndex of a value that is not an operand of the site.
const unnamedOperand = -1

func (m *Machine) raiseTypeError(at *site, operation string, operand Value, operandIndex int) {
	description := "a " + operand.GetKind().String() + " value"
	if at != nil && operandIndex != unnamedOperand && at.operands[operandIndex].scope != "" {
		variable := at.operands[operandIndex]
		description = variable.scope + " '" + TruncateAtZero(variable.name) + "' (" + description + ")"
	}
	m.raiseAt(at, "attempt to "+operation+" "+description)
}

// CatchError calls body, and returns the Lua error that it raises, or nil. After an error the stack is as before
// the call. An abort passes through.
func (m *Machine) CatchError(body func()) *Error {
	saved, top, frameCount, nesting, scratchLength := m.activation, m.top, len(m.frames), m.nesting, len(m.scratch)
	m.recoverError(body)
	failure := m.pendingError
	if failure != nil {
		m.pendingError = nil
		m.ChargeSteps((m.nesting - nesting) * unwindSteps)
		m.activation, m.top, m.nesting = saved, top, nesting
		m.frames, m.scratch = m.frames[:frameCount], m.scratch[:scratchLength]
	}
	return failure
}

func (m *Machine) recoverError(body func()) {
	defer func() {
		if m.pendingError != nil {
			_ = recover() // the panic value is m.pendingError
		}
	}()
	body()
}
