package library

import (
	"strings"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/command/script/number"
)

var protectionName = lua.NewName("__metatable")

func defineBase(m *lua.Machine) {
	globals := m.GetGlobals()
	m.DefineFunctions(globals, lua.Functions{
		"assert":         assertTrue,
		"collectgarbage": controlCollector,
		"error":          raiseError,
		"gcinfo":         func(m *lua.Machine, _ lua.Arguments) { m.PushValue(lua.MakeInteger(m.GetUsage().MemoryBytes >> 10)) },
		"getmetatable":   getMetatable,
		"ipairs":         newIteratorFactory(m.NewNative(getNextElement), lua.MakeNumber(0)),
		"load":           loadPieces,
		"loadstring":     loadString,
		"next":           getNextPair,
		"pairs":          newIteratorFactory(m.NewNative(getNextPair), lua.Nil),
		"pcall":          callProtected,
		"rawequal":       compareRaw,
		"rawget":         getRaw,
		"rawset":         setRaw,
		"select":         selectArguments,
		"setmetatable":   setMetatable,
		"tonumber":       convertToNumber,
		"tostring":       convertToString,
		"type":           getType,
		"unpack":         unpackTable,
		"xpcall":         callWithHandler,
	})
	m.DefineField(globals, "_G", lua.MakeTable(globals))
	m.DefineField(globals, "_VERSION", lua.MakeString("Lua 5.1"))
	globals.SetMetatable(m.NewLibrary(lua.Functions{"__index": rejectUndefinedGlobal}))
}

func rejectUndefinedGlobal(m *lua.Machine, arguments lua.Arguments) {
	if len(arguments) != 2 {
		m.RaiseErrorf("Wrong number of arguments to luaProtectedTableError")
	}
	name, ok := m.CoerceString(arguments[1])
	if !ok {
		m.RaiseErrorf("Second argument to luaProtectedTableError must be a string or number")
	}
	m.RaiseErrorf("Script attempted to access nonexistent global variable '%s'", lua.TruncateAtZero(name))
}

func assertTrue(m *lua.Machine, arguments lua.Arguments) {
	if !m.RequireValue(arguments, 0).IsTrue() {
		m.RaiseErrorf("%s", lua.GetOptional(m.RequireCString, arguments, 1, "assertion failed!"))
	}
	m.PushValues(arguments...)
}

// controlCollector implements collectgarbage. Only "count" does anything: it reports the run's charged memory.
func controlCollector(m *lua.Machine, arguments lua.Arguments) {
	switch option := lua.GetOptional(m.RequireCString, arguments, 0, "collect"); option {
	case "count":
		m.PushValue(lua.MakeNumber(float64(m.GetUsage().MemoryBytes) / 1024))
	case "step":
		m.PushValue(lua.True)
	case "collect", "stop", "restart":
		m.PushValue(lua.MakeNumber(0))
	case "setpause", "setstepmul":
		m.PushValue(lua.MakeNumber(200))
	default:
		m.RaiseArgumentError(0, "invalid option '"+option+"'")
	}
}

func raiseError(m *lua.Machine, arguments lua.Arguments) {
	value := arguments.GetValue(0)
	if level := lua.GetOptional(m.RequireInt32, arguments, 1, 1); level > 0 {
		if text, ok := m.CoerceString(value); ok {
			value = m.CopyString(m.FormatPosition(level) + text)
		}
	}
	m.RaiseValue(value)
}

// pushProtectedResults pushes true and the results of callee, or nothing if it returns an error.
func pushProtectedResults(m *lua.Machine, callee lua.Value, arguments []lua.Value) *lua.Error {
	return m.CatchError(func() {
		m.PushValue(lua.True)
		m.PushCallResults(callee, arguments...)
	})
}

// callProtected implements pcall. For an error table, Redis returns the field "err", after the table unless it is text.
func callProtected(m *lua.Machine, arguments lua.Arguments) {
	if len(arguments) == 0 {
		arguments = lua.Arguments{lua.True} // Redis calls its own status value
	}
	failure := pushProtectedResults(m, arguments[0], arguments[1:])
	if failure == nil {
		return
	}
	m.PushValue(lua.False)
	value := failure.Value
	if value.AsTable() != nil {
		if value = m.GetIndexed(value, lua.MakeString("err")); !value.IsString() && !value.IsNumber() {
			m.PushValue(failure.Value)
		}
	}
	m.PushValue(value)
}

// callWithHandler implements xpcall. An error of the handler is passed to the handler again.
func callWithHandler(m *lua.Machine, arguments lua.Arguments) {
	const maxAttemptCount = 200
	handler := m.RequireValue(arguments, 1)
	failure := pushProtectedResults(m, arguments[0], nil)
	if failure == nil {
		return
	}
	result := lua.MakeString("error in error handling")
	for attempt := 0; failure != nil && attempt < maxAttemptCount && handler.GetKind() == lua.KindFunction; attempt++ {
		failure = m.CatchError(func() { result = m.CallFunction(handler, failure.Value) })
	}
	m.PushValues(lua.False, result)
}

func getMetatable(m *lua.Machine, arguments lua.Arguments) {
	metatable := m.GetMetatable(m.RequireValue(arguments, 0))
	result := m.GetField(metatable, protectionName)
	if metatable != nil && result.IsNil() {
		result = lua.MakeTable(metatable)
	}
	m.PushValue(result)
}

func setMetatable(m *lua.Machine, arguments lua.Arguments) {
	table := m.RequireTable(arguments, 0)
	m.CheckArgument(len(arguments) > 1 && (arguments[1].IsNil() || arguments[1].AsTable() != nil), 1, "nil or table expected")
	if !m.GetField(m.GetMetatable(arguments[0]), protectionName).IsNil() {
		m.RaiseErrorf("cannot change a protected metatable")
	}
	m.CheckWritable(table)
	table.SetMetatable(arguments[1].AsTable())
	m.PushValue(arguments[0])
}

func newIteratorFactory(iterator, initialKey lua.Value) lua.NativeFunction {
	return func(m *lua.Machine, arguments lua.Arguments) {
		m.PushValues(iterator, m.RequireKind(arguments, 0, lua.KindTable), initialKey)
	}
}

func getNextPair(m *lua.Machine, arguments lua.Arguments) {
	table := m.RequireTable(arguments, 0)
	if cursor := m.SeekCursor(table, arguments.GetValue(1)); m.AdvanceCursor(table, &cursor) {
		m.PushValues(cursor.Key, cursor.Value)
	} else {
		m.PushValue(lua.Nil)
	}
}

func getNextElement(m *lua.Machine, arguments lua.Arguments) {
	index := m.RequireInt32(arguments, 1) + 1
	if value := m.GetElement(m.RequireTable(arguments, 0), index); !value.IsNil() {
		m.PushValues(lua.MakeInteger(index), value)
	}
}

func loadString(m *lua.Machine, arguments lua.Arguments) {
	source := m.RequireString(arguments, 0)
	pushChunk(m, source, lua.GetOptional(m.RequireCString, arguments, 1, lua.TruncateAtZero(source)))
}

func loadPieces(m *lua.Machine, arguments lua.Arguments) {
	name := lua.GetOptional(m.RequireCString, arguments, 1, "=(load)")
	reader := m.RequireKind(arguments, 0, lua.KindFunction)
	failure := m.CatchError(func() {
		source := m.NewBuilder()
		for {
			piece := m.CallFunction(reader)
			text, ok := m.CoerceString(piece)
			if !ok && !piece.IsNil() {
				m.RaiseErrorf("reader function must return a string")
			}
			if text == "" {
				break
			}
			source.AppendString(text)
		}
		pushChunk(m, source.FinishString().AsString(), name)
	})
	if failure != nil {
		m.PushValues(lua.Nil, failure.Value)
	}
}

func pushChunk(m *lua.Machine, source, name string) {
	if prototype, err := m.LoadChunk(source, name); err != nil {
		m.PushValues(lua.Nil, m.CopyString(err.Error()))
	} else {
		m.PushValue(m.NewClosure(prototype))
	}
}

func compareRaw(m *lua.Machine, arguments lua.Arguments) {
	m.PushValue(lua.MakeBoolean(m.IsRawEqual(m.RequireValue(arguments, 0), m.RequireValue(arguments, 1))))
}

func getRaw(m *lua.Machine, arguments lua.Arguments) {
	m.PushValue(m.GetRaw(m.RequireTable(arguments, 0), m.RequireValue(arguments, 1)))
}

func setRaw(m *lua.Machine, arguments lua.Arguments) {
	m.SetRaw(m.RequireTable(arguments, 0), m.RequireValue(arguments, 1), m.RequireValue(arguments, 2))
	m.PushValue(arguments[0])
}

func selectArguments(m *lua.Machine, arguments lua.Arguments) {
	if strings.HasPrefix(arguments.GetValue(0).AsString(), "#") {
		m.PushValue(lua.MakeInteger(len(arguments) - 1))
		return
	}
	index := m.RequireInt32(arguments, 0)
	if index < 0 {
		index += len(arguments)
	}
	m.CheckArgument(index >= 1, 0, "index out of range")
	m.PushValues(arguments[min(index, len(arguments)):]...)
}

func convertToNumber(m *lua.Machine, arguments lua.Arguments) {
	result := lua.Nil
	if base := lua.GetOptional(m.RequireInt32, arguments, 1, 10); base != 10 {
		text := m.RequireCString(arguments, 0)
		m.CheckArgument(base >= 2 && base <= 36, 1, "base out of range")
		m.ChargeSteps(len(text))
		if value, ok := number.ParseUnsigned(text, base); ok {
			result = lua.MakeNumber(float64(value))
		}
	} else if value, ok := m.CoerceNumber(m.RequireValue(arguments, 0)); ok {
		result = lua.MakeNumber(value)
	}
	m.PushValue(result)
}

func convertToString(m *lua.Machine, arguments lua.Arguments) {
	m.PushValue(m.ConvertToString(m.RequireValue(arguments, 0)))
}

func getType(m *lua.Machine, arguments lua.Arguments) {
	m.PushValue(lua.MakeString(m.RequireValue(arguments, 0).GetKind().String()))
}

func unpackTable(m *lua.Machine, arguments lua.Arguments) {
	table := m.RequireTable(arguments, 0)
	first := lua.GetOptional(m.RequireInt32, arguments, 1, 1)
	last := lua.GetOptional(m.RequireInt32, arguments, 2, m.GetLength(table))
	if last-first+1+len(arguments) > maxResultCount {
		m.RaiseErrorf("too many results to unpack")
	}
	for index := first; index <= last; index++ {
		m.PushValue(m.GetElement(table, index))
	}
}
