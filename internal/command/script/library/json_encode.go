package library

import (
	"fmt"
	"math"
	"strconv"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/command/script/number"
)

var (
	jsonEscapes     = buildJSONEscapes()
	arrayMarkerName = lua.NewName(arrayMarker)
)

// A backslash followed by a byte of jsonEscapeLetters stands for the corresponding byte of jsonEscapedBytes.
const (
	jsonEscapeLetters = `"\/bfnrt`
	jsonEscapedBytes  = "\"\\/\b\f\n\r\t"
)

func buildJSONEscapes() (escapes [256]string) {
	for code := range ' ' {
		escapes[code] = fmt.Sprintf(`\u%04x`, code)
	}
	escapes[0x7f] = `\u007f`
	for index, code := range []byte(jsonEscapedBytes) {
		escapes[code] = `\` + jsonEscapeLetters[index:index+1]
	}
	return escapes
}

type jsonEncoder struct {
	*jsonCodec
	machine *lua.Machine
	output  lua.Builder
}

func (c *jsonCodec) encodeDocument(m *lua.Machine, arguments lua.Arguments) {
	m.CheckArgument(len(arguments) == 1, 0, "expected 1 argument")
	encoder := jsonEncoder{c, m, m.NewBuilder()}
	encoder.encodeValue(arguments[0], 0)
	m.PushValue(encoder.output.FinishString())
}

func (e *jsonEncoder) rejectValue(kind lua.Kind, reason string) {
	e.machine.RaiseErrorf("Cannot serialise %s: %s", kind, reason)
}

func (e *jsonEncoder) encodeValue(value lua.Value, depth int) {
	switch value.GetKind() {
	case lua.KindNil, lua.KindUserdata:
		e.output.AppendString("null")
	case lua.KindBoolean:
		e.output.AppendString(strconv.FormatBool(value.IsTrue()))
	case lua.KindNumber:
		e.encodeNumber(value.AsNumber())
	case lua.KindString:
		appendQuoted(e.machine, e.output, value.AsString(), &jsonEscapes)
	case lua.KindTable:
		e.encodeTable(value.AsTable(), depth+1)
	default:
		e.rejectValue(value.GetKind(), "type not supported")
	}
}

func (e *jsonEncoder) encodeNumber(value float64) {
	e.machine.ChargeSteps(directiveSteps)
	switch buffer := make([]byte, 0, 32); {
	case number.IsFinite(value):
		e.output.AppendBytes(strconv.AppendFloat(buffer, value, 'g', e.numberPrecision, 64)...)
	case e.invalidNumberEncoding == switchOff:
		e.rejectValue(lua.KindNumber, "must not be NaN or Inf")
	case e.invalidNumberEncoding == switchNull:
		e.output.AppendString("null")
	case math.IsNaN(value):
		e.output.AppendString("nan")
	default:
		e.output.AppendBytes(number.AppendText(buffer, value)...)
	}
}

func (e *jsonEncoder) encodeTable(table *lua.Table, depth int) {
	m := e.machine
	if depth > e.maxEncodeDepth {
		m.RaiseErrorf("Cannot serialise, excessive nesting (%d)", depth)
	}
	m.EnterRecursion()
	if m.GetField(m.GetMetatable(lua.MakeTable(table)), arrayMarkerName).IsTrue() {
		e.encodeArray(table, e.machine.GetLength(table), depth)
	} else if length := e.measureArray(table); length > 0 {
		e.encodeArray(table, length, depth)
	} else {
		e.encodeObject(table, depth)
	}
	m.ExitRecursion()
}

// measureArray returns the greatest key of table, or 0 if table must be encoded as an object.
func (e *jsonEncoder) measureArray(table *lua.Table) int {
	length, elementCount := 0, 0
	for cursor := (lua.Cursor{}); e.machine.AdvanceCursor(table, &cursor); elementCount++ {
		key := cursor.Key.AsNumber()
		if !cursor.Key.IsNumber() || key < 1 || key != math.Floor(key) {
			return 0
		}
		length = max(length, int(min(key, math.MaxInt32+1)))
	}
	if length > math.MaxInt32 { // Redis's length overflows, which selects an object
		return 0
	}
	if e.sparseRatio == 0 || length <= elementCount*e.sparseRatio || length <= e.sparseSafeLength {
		return length
	}
	if e.sparseConversion == switchOff {
		e.rejectValue(lua.KindTable, "excessively sparse array")
	}
	return 0
}

func (e *jsonEncoder) encodeArray(table *lua.Table, length, depth int) {
	e.output.AppendBytes('[')
	for index := 1; index <= length; index++ {
		if index > 1 {
			e.output.AppendBytes(',')
		}
		e.encodeValue(e.machine.GetElement(table, index), depth)
	}
	e.output.AppendBytes(']')
}

func (e *jsonEncoder) encodeObject(table *lua.Table, depth int) {
	e.output.AppendBytes('{')
	for cursor, separator := (lua.Cursor{}), ""; e.machine.AdvanceCursor(table, &cursor); separator = "," {
		e.output.AppendString(separator)
		switch {
		case cursor.Key.IsString():
			e.encodeValue(cursor.Key, depth)
		case cursor.Key.IsNumber():
			e.output.AppendBytes('"')
			e.encodeNumber(cursor.Key.AsNumber())
			e.output.AppendBytes('"')
		default:
			e.rejectValue(cursor.Key.GetKind(), "table key must be a number or string")
		}
		e.output.AppendBytes(':')
		e.encodeValue(cursor.Value, depth)
	}
	e.output.AppendBytes('}')
}
