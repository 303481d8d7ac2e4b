package library

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/script/lua"
)

// transformedBytesPerStep is the number of bytes that cost one step when processed one at a time.
const transformedBytesPerStep = 4

func defineString(m *lua.Machine) {
	search := &patternSearch{}
	m.AddResetHook(search.releaseMemory)
	functions := m.DefineLibrary("string", lua.Functions{
		"byte":    getBytes,
		"char":    convertBytes,
		"dump":    rejectDump,
		"find":    search.findPattern,
		"format":  formatString,
		"gfind":   search.iterateMatches,
		"gmatch":  search.iterateMatches,
		"gsub":    search.replaceMatches,
		"len":     getStringLength,
		"lower":   newCaseConverter('A'),
		"match":   search.matchPattern,
		"rep":     repeatString,
		"reverse": reverseString,
		"sub":     getSubstring,
		"upper":   newCaseConverter('a'),
	})
	metatable := m.NewLibrary(nil)
	m.DefineField(metatable, "__index", lua.MakeTable(functions))
	m.SetStringMetatable(metatable)
}

// resolvePosition converts a position that counts from the end, if negative, to one that counts from 1.
func resolvePosition(position int, text string) int {
	if position < 0 {
		return max(position+len(text)+1, 0)
	}
	return position
}

// sliceText returns the bytes of text from position first to position last, inclusive.
func sliceText(text string, first, last int) string {
	end := min(resolvePosition(last, text), len(text))
	return text[min(max(resolvePosition(first, text), 1)-1, end):end]
}

func getSubstring(m *lua.Machine, arguments lua.Arguments) {
	text, first := m.RequireString(arguments, 0), m.RequireInteger(arguments, 1)
	m.PushValue(lua.MakeString(sliceText(text, first, lua.GetOptional(m.RequireInteger, arguments, 2, -1))))
}

func getBytes(m *lua.Machine, arguments lua.Arguments) {
	text, first := m.RequireString(arguments, 0), lua.GetOptional(m.RequireInteger, arguments, 1, 1)
	text = sliceText(text, first, lua.GetOptional(m.RequireInteger, arguments, 2, first))
	if len(text)+len(arguments) > maxResultCount {
		m.RaiseErrorf("stack overflow (string slice too long)")
	}
	m.ChargeSteps(len(text))
	for _, code := range []byte(text) {
		m.PushValue(lua.MakeInteger(int(code)))
	}
}

func convertBytes(m *lua.Machine, arguments lua.Arguments) {
	text := m.AllocateBytes(len(arguments))
	for index := range text {
		code := m.RequireInt32(arguments, index)
		m.CheckArgument(code >= 0 && code <= 255, index, "invalid value")
		text[index] = byte(code)
	}
	m.PushValue(lua.BorrowBytes(text))
}

// rejectDump implements string.dump. There is no bytecode, and Redis cannot load any.
func rejectDump(m *lua.Machine, arguments lua.Arguments) {
	m.RequireKind(arguments, 0, lua.KindFunction)
	m.RaiseErrorf("unable to dump given function")
}

func getStringLength(m *lua.Machine, arguments lua.Arguments) {
	m.PushValue(lua.MakeInteger(len(m.RequireString(arguments, 0))))
}

// copyForTransformation returns a mutable copy of the first argument.
func copyForTransformation(m *lua.Machine, arguments lua.Arguments) []byte {
	text := m.RequireString(arguments, 0)
	m.ChargeSteps(len(text) / transformedBytesPerStep)
	return append(m.AllocateBytes(len(text))[:0], text...)
}

// newCaseConverter returns a function that changes the case of the 26 letters from firstLetter on.
func newCaseConverter(firstLetter byte) lua.NativeFunction {
	return func(m *lua.Machine, arguments lua.Arguments) {
		text := copyForTransformation(m, arguments)
		for index, character := range text {
			if character-firstLetter < 26 {
				text[index] ^= 'a' - 'A'
			}
		}
		m.PushValue(lua.BorrowBytes(text))
	}
}

func reverseString(m *lua.Machine, arguments lua.Arguments) {
	text := copyForTransformation(m, arguments)
	slices.Reverse(text)
	m.PushValue(lua.BorrowBytes(text))
}

func repeatString(m *lua.Machine, arguments lua.Arguments) {
	text := m.RequireString(arguments, 0)
	result := m.AllocateBytes(len(text) * max(m.RequireInt32(arguments, 1), 0))
	for length := copy(result, text); length < len(result); {
		length += copy(result[length:], result[:length])
	}
	m.PushValue(lua.BorrowBytes(result))
}
