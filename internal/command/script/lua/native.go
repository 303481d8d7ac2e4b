package lua

import (
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/command/script/number"
)

// NativeFunction is a Lua function written in Go. It returns results with Machine.PushValue. The call costs a few
// steps and one for each argument; the function must charge for any further work, before doing it where it is unbounded.
type NativeFunction func(m *Machine, arguments Arguments)

// Arguments holds the arguments of a native function. Indexes start at 0; error messages count from 1.
type Arguments []Value

// GetValue returns the argument at index, or nil if it is absent.
func (a Arguments) GetValue(index int) Value {
	if index < len(a) {
		return a[index]
	}
	return Nil
}

// NewNative returns native as a Value.
func (m *Machine) NewNative(native NativeFunction) Value {
	created := m.newFunction(nil, 0)
	created.native = native
	return makeFunction(created)
}

// Functions maps field names to native functions.
type Functions map[string]NativeFunction

// DefineFunctions adds functions to table in the order of their names.
func (m *Machine) DefineFunctions(table *Table, functions Functions) {
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		m.DefineField(table, name, m.NewNative(functions[name]))
	}
}

// NewLibrary returns a read-only table of functions.
func (m *Machine) NewLibrary(functions Functions) *Table {
	table := m.NewTable(0, len(functions))
	table.isFrozen = true
	m.DefineFunctions(table, functions)
	return table
}

// DefineLibrary creates a read-only table of functions as the global variable name.
func (m *Machine) DefineLibrary(name string, functions Functions) *Table {
	table := m.NewLibrary(functions)
	m.DefineField(m.globals, name, MakeTable(table))
	return table
}

// CheckArgument raises an error about the argument at index unless isValid.
func (m *Machine) CheckArgument(isValid bool, index int, message string) {
	if !isValid {
		m.RaiseArgumentError(index, message)
	}
}

// RaiseArgumentError raises an error about the argument at index of the running native function.
func (m *Machine) RaiseArgumentError(index int, message string) {
	callee := operandName{name: "?"}
	if at := m.getCallSite(1); at != nil && at.isCall && at.operands[0].name != "" {
		callee = at.operands[0]
	}
	if callee.scope != "method" {
		index++
	} else if index == 0 {
		m.RaiseErrorf("calling '%s' on bad self (%s)", callee.name, message)
	}
	m.RaiseErrorf("bad argument #%d to '%s' (%s)", index, callee.name, message)
}

func (m *Machine) raiseKindError(arguments Arguments, index int, expected Kind) {
	actual := "no value"
	if index < len(arguments) {
		actual = arguments[index].GetKind().String()
	}
	m.RaiseArgumentError(index, expected.String()+" expected, got "+actual)
}

// RequireValue returns the argument at index, which must be present.
func (m *Machine) RequireValue(arguments Arguments, index int) Value {
	m.CheckArgument(index < len(arguments), index, "value expected")
	return arguments[index]
}

// RequireKind returns the argument at index, which must be of the expected kind.
func (m *Machine) RequireKind(arguments Arguments, index int, expected Kind) Value {
	value := arguments.GetValue(index)
	if value.GetKind() != expected {
		m.raiseKindError(arguments, index, expected)
	}
	return value
}

// RequireTable returns the argument at index, which must be a table.
func (m *Machine) RequireTable(arguments Arguments, index int) *Table {
	return m.RequireKind(arguments, index, KindTable).AsTable()
}

// RequireString returns the argument at index, which must be a string or a number.
func (m *Machine) RequireString(arguments Arguments, index int) string {
	text, ok := m.CoerceString(arguments.GetValue(index))
	if !ok {
		m.raiseKindError(arguments, index, KindString)
	}
	return text
}

// RequireCString is like RequireString, and truncates the result at its first zero byte.
func (m *Machine) RequireCString(arguments Arguments, index int) string {
	text := m.RequireString(arguments, index)
	m.ChargeScan(len(text))
	return TruncateAtZero(text)
}

// RequireNumber returns the argument at index, which must be a number or a numeric string.
func (m *Machine) RequireNumber(arguments Arguments, index int) float64 {
	value, ok := m.CoerceNumber(arguments.GetValue(index))
	if !ok {
		m.raiseKindError(arguments, index, KindNumber)
	}
	return value
}

// RequireInteger is like RequireNumber, and truncates the result to 64 bits.
func (m *Machine) RequireInteger(arguments Arguments, index int) int {
	return int(number.ToInt64(m.RequireNumber(arguments, index)))
}

// RequireInt32 is like RequireInteger, and wraps the result to 32 bits, as a conversion to C's int does.
func (m *Machine) RequireInt32(arguments Arguments, index int) int {
	return int(int32(m.RequireInteger(arguments, index)))
}

// GetOptional returns defaultValue if the argument at index is nil or absent, and otherwise the result of require.
func GetOptional[T any](require func(Arguments, int) T, arguments Arguments, index int, defaultValue T) T {
	if arguments.GetValue(index).IsNil() {
		return defaultValue
	}
	return require(arguments, index)
}
