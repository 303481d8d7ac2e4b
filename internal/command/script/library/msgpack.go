package library

import (
	"encoding/binary"
	"math"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/command/script/number"
)

// The MessagePack type codes. The codes of wider variants follow each code that ends in a width.
const (
	codeFixMap    = 0x80
	codeFixArray  = 0x90
	codeFixString = 0xa0
	codeNil       = 0xc0
	codeFalse     = 0xc2
	codeTrue      = 0xc3
	codeFloat32   = 0xca
	codeFloat64   = 0xcb
	codeUint8     = 0xcc
	codeInt8      = 0xd0
	codeString8   = 0xd9
	codeString16  = 0xda
	codeArray16   = 0xdc
	codeMap16     = 0xde

	minFixInteger = -32
	// maxPackDepth is the nesting at which cmsgpack encodes a table as nil.
	maxPackDepth = 16
)

func defineMessagePack(m *lua.Machine) {
	table := m.DefineLibrary("cmsgpack", lua.Functions{
		"pack":         packMessages,
		"unpack":       unpackAllMessages,
		"unpack_limit": unpackLimitedMessages,
		"unpack_one":   unpackOneMessage,
	})
	m.DefineField(table, "_NAME", lua.MakeString("cmsgpack"))
	m.DefineField(table, "_VERSION", lua.MakeString("lua-cmsgpack 0.4.0"))
}

type messageEncoder struct {
	machine *lua.Machine
	output  lua.Builder
}

func packMessages(m *lua.Machine, arguments lua.Arguments) {
	m.CheckArgument(len(arguments) > 0, -1, "MessagePack pack needs input.")
	encoder := messageEncoder{m, m.NewBuilder()}
	for _, value := range arguments {
		encoder.encodeValue(value, 0)
	}
	m.PushValue(encoder.output.FinishString())
}

// appendCode appends code and the low size bytes of operand.
func (e *messageEncoder) appendCode(code byte, operand uint64, size int) {
	var buffer [9]byte
	binary.BigEndian.PutUint64(buffer[1:], operand)
	buffer[8-size] = code
	e.output.AppendBytes(buffer[8-size:]...)
}

func (e *messageEncoder) appendLength(length, maxFixLength int, fixCode, code16 byte) {
	switch {
	case length <= maxFixLength:
		e.output.AppendBytes(fixCode | byte(length))
	case length <= math.MaxUint8 && code16 == codeString16:
		e.appendCode(codeString8, uint64(length), 1)
	case length <= math.MaxUint16:
		e.appendCode(code16, uint64(length), 2)
	default:
		e.appendCode(code16+1, uint64(length), 4)
	}
}

func (e *messageEncoder) encodeValue(value lua.Value, depth int) {
	e.machine.ChargeSteps(1)
	switch {
	case value == lua.True:
		e.output.AppendBytes(codeTrue)
	case value == lua.False:
		e.output.AppendBytes(codeFalse)
	case value.IsNumber():
		e.encodeNumber(value.AsNumber())
	case value.IsString():
		e.appendLength(len(value.AsString()), 31, codeFixString, codeString16)
		e.output.AppendString(value.AsString())
	case value.AsTable() != nil && depth < maxPackDepth:
		e.encodeTable(value.AsTable(), depth+1)
	default:
		e.output.AppendBytes(codeNil)
	}
}

func (e *messageEncoder) encodeNumber(value float64) {
	switch integer := number.ToInt64(value); {
	case float64(integer) == value:
		e.encodeInteger(integer)
	case float64(float32(value)) == value:
		e.appendCode(codeFloat32, uint64(number.ToBits32(value)), 4)
	default:
		e.appendCode(codeFloat64, number.ToBits64(value), 8)
	}
}

func (e *messageEncoder) encodeInteger(value int64) {
	if value >= minFixInteger && value <= math.MaxInt8 {
		e.output.AppendBytes(byte(value))
		return
	}
	code, significantBits, size := byte(codeUint8), uint64(value), 1
	if value < 0 {
		code, significantBits = codeInt8, uint64(^value)<<1
	}
	for significantBits>>(8*size) != 0 {
		code, size = code+1, 2*size
	}
	e.appendCode(code, uint64(value), size)
}

func (e *messageEncoder) encodeTable(table *lua.Table, depth int) {
	pairCount := 0
	for cursor := (lua.Cursor{}); e.machine.AdvanceCursor(table, &cursor); {
		pairCount++
	}
	if e.machine.CountLeadingElements(table) == pairCount {
		e.appendLength(pairCount, 15, codeFixArray, codeArray16)
		for index := range pairCount {
			e.encodeValue(e.machine.GetElement(table, index+1), depth)
		}
		return
	}
	e.appendLength(pairCount, 15, codeFixMap, codeMap16)
	for cursor := (lua.Cursor{}); e.machine.AdvanceCursor(table, &cursor); {
		e.encodeValue(cursor.Key, depth)
		e.encodeValue(cursor.Value, depth)
	}
}

func unpackAllMessages(m *lua.Machine, arguments lua.Arguments) {
	unpackMessages(m, m.RequireString(arguments, 0), 0, 0)
}

func unpackOneMessage(m *lua.Machine, arguments lua.Arguments) {
	offset := lua.GetOptional(m.RequireInteger, arguments, 1, 0)
	unpackMessages(m, m.RequireString(arguments, 0), 1, offset)
}

func unpackLimitedMessages(m *lua.Machine, arguments lua.Arguments) {
	limit, offset := m.RequireInteger(arguments, 1), lua.GetOptional(m.RequireInteger, arguments, 2, 0)
	unpackMessages(m, m.RequireString(arguments, 0), limit, offset)
}

// unpackMessages pushes the next offset, or -1 at the end of data, and up to limit values from offset on.
// If limit and offset are both 0, it pushes all values and no offset.
func unpackMessages(m *lua.Machine, data string, limit, offset int) {
	if offset < 0 || limit < 0 {
		m.RaiseErrorf("Invalid request to unpack with offset of %d and limit of %d.", int32(offset), len(data)) // as in Redis
	}
	if offset > len(data) {
		m.RaiseErrorf("Start offset %d greater than input length %d.", int32(offset), len(data))
	}
	decodesAll := limit == 0 && offset == 0
	decoder, values := messageDecoder{m, data[offset:]}, make([]lua.Value, 0, 16)
	for decoder.rest != "" && (decodesAll || len(values) < limit) {
		if len(values) == maxResultCount {
			m.RaiseErrorf("stack overflow (too many return values at once; use unpack_one or unpack_limit instead.)")
		}
		values = append(values, decoder.decodeValue())
	}
	switch {
	case decodesAll:
	case decoder.rest == "":
		m.PushValue(lua.MakeInteger(-1))
	default:
		m.PushValue(lua.MakeInteger(len(data) - len(decoder.rest)))
	}
	m.PushValues(values...)
}

type messageDecoder struct {
	machine *lua.Machine
	rest    string
}

func (d *messageDecoder) readBytes(count int) (data string) {
	if count > len(d.rest) {
		d.machine.RaiseErrorf("Missing bytes in input.")
	}
	data, d.rest = d.rest[:count], d.rest[count:]
	return data
}

func (d *messageDecoder) readLength(size int) int {
	return int(decodeUnsigned(d.readBytes(size), true))
}

func (d *messageDecoder) decodeValue() lua.Value {
	d.machine.ChargeSteps(2)
	switch code := d.readBytes(1)[0]; {
	case int8(code) >= minFixInteger:
		return lua.MakeInteger(int(int8(code)))
	case code < codeFixArray:
		return d.decodeTable(int(code-codeFixMap), true)
	case code < codeFixString:
		return d.decodeTable(int(code-codeFixArray), false)
	case code < codeNil:
		return lua.MakeString(d.readBytes(int(code - codeFixString)))
	case code == codeFalse || code == codeTrue:
		return lua.MakeBoolean(code == codeTrue)
	case code-codeFloat32 < 2:
		return lua.MakeNumber(decodeFloat(d.readBytes(4<<(code-codeFloat32)), true))
	case code-codeUint8 < 4: // Redis reads a 64-bit unsigned integer as signed
		return lua.MakeInteger(d.readLength(1 << (code - codeUint8)))
	case code-codeInt8 < 4:
		return lua.MakeNumber(float64(decodeSigned(d.readBytes(1<<(code-codeInt8)), true)))
	case code-codeString8 < 3:
		return lua.MakeString(d.readBytes(d.readLength(1 << (code - codeString8))))
	case code-codeArray16 < 2:
		return d.decodeTable(d.readLength(2<<(code-codeArray16)), false)
	case code-codeMap16 < 2:
		return d.decodeTable(d.readLength(2<<(code-codeMap16)), true)
	case code != codeNil:
		d.machine.RaiseErrorf("Bad data format in input.")
	}
	return lua.Nil
}

// decodeTable does not preallocate, because count may exceed the input.
func (d *messageDecoder) decodeTable(count int, hasKeys bool) lua.Value {
	m := d.machine
	m.EnterRecursion()
	table := m.NewTable(0, 0)
	for index := range count {
		key := lua.MakeInteger(index + 1)
		if hasKeys {
			key = d.decodeValue()
		}
		m.SetRaw(table, key, d.decodeValue())
	}
	m.ExitRecursion()
	return lua.MakeTable(table)
}
