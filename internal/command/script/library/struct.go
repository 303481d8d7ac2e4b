package library

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/command/script/number"
)

const maxStructIntegerSize = 32

// structOptionSizes holds the default sizes of the numeric and padding options, which are those of amd64 and arm64.
var structOptionSizes = [256]int{
	'b': 1, 'B': 1, 'h': 2, 'H': 2, 'i': 4, 'I': 4, 'l': 8, 'L': 8, 'T': 8, 'f': 4, 'd': 8, 'x': 1, 'c': 1,
}

func defineStruct(m *lua.Machine) {
	m.DefineLibrary("struct", lua.Functions{"pack": packStruct, "size": measureStruct, "unpack": unpackStruct})
}

// structFormat iterates over the fields of a format string.
type structFormat struct {
	rest         string
	isBigEndian  bool
	maxAlignment int
	option       byte // of the current field
	size         int  // of the current field; 0 if variable
}

func newStructFormat(m *lua.Machine, arguments lua.Arguments) structFormat {
	return structFormat{rest: m.RequireCString(arguments, 0), maxAlignment: 1}
}

// parseField advances to the next field, and reports whether there is one.
func (f *structFormat) parseField(m *lua.Machine) bool {
	for f.rest != "" {
		m.ChargeSteps(2)
		f.option, f.size, f.rest = f.rest[0], structOptionSizes[f.rest[0]], f.rest[1:]
		switch f.option {
		case ' ':
		case '<', '>':
			f.isBigEndian = f.option == '>'
		case '!':
			if f.maxAlignment = f.parseSize(m, 8); bits.OnesCount(uint(f.maxAlignment)) != 1 {
				m.RaiseErrorf("alignment %d is not a power of 2", f.maxAlignment)
			}
		case 'c', 'i', 'I':
			if f.size = f.parseSize(m, f.size); f.size > maxStructIntegerSize && f.option != 'c' {
				m.RaiseErrorf("integral size %d is larger than limit of %d", f.size, maxStructIntegerSize)
			}
			return true
		default:
			if f.size == 0 && f.option != 's' {
				m.RaiseArgumentError(0, "invalid format option '"+string([]byte{f.option})+"'")
			}
			return true
		}
	}
	return false
}

func (f *structFormat) parseSize(m *lua.Machine, defaultSize int) int {
	if f.rest == "" || !isDigit(f.rest[0]) {
		return defaultSize
	}
	size := 0
	for ; f.rest != "" && isDigit(f.rest[0]); f.rest = f.rest[1:] {
		m.ChargeSteps(1)
		if size = size*10 + int(f.rest[0]-'0'); size > math.MaxInt32 {
			m.RaiseErrorf("integral size overflow")
		}
	}
	return size
}

// getPadding returns the number of bytes that align the current field after offset.
func (f *structFormat) getPadding(offset int) int {
	if f.size == 0 || f.option == 'c' {
		return 0
	}
	alignment := min(f.size, f.maxAlignment)
	return (alignment - offset&(alignment-1)) & (alignment - 1)
}

// appendInteger appends value as the current field. Bytes beyond the eighth are zero.
func (f *structFormat) appendInteger(result lua.Builder, value uint64) {
	var buffer [maxStructIntegerSize]byte
	if f.isBigEndian {
		binary.BigEndian.PutUint64(buffer[len(buffer)-8:], value)
		result.AppendBytes(buffer[len(buffer)-f.size:]...)
	} else {
		binary.LittleEndian.PutUint64(buffer[:], value)
		result.AppendBytes(buffer[:f.size]...)
	}
}

func packStruct(m *lua.Machine, arguments lua.Arguments) {
	format, result := newStructFormat(m, arguments), m.NewBuilder()
	var zeros [maxStructIntegerSize]byte
	for index := 1; format.parseField(m); {
		result.AppendBytes(zeros[:format.getPadding(result.GetLength())]...)
		if format.option == 'x' {
			result.AppendBytes(0)
			continue
		}
		if index == len(arguments) {
			arguments = append(arguments, lua.Nil) // Redis reports a missing argument as nil
		}
		format.packField(m, result, arguments, index)
		index++
	}
	m.PushValue(result.FinishString())
}

func (f *structFormat) packField(m *lua.Machine, result lua.Builder, arguments lua.Arguments, index int) {
	switch f.option {
	case 'f':
		f.appendInteger(result, uint64(number.ToBits32(m.RequireNumber(arguments, index))))
	case 'd':
		f.appendInteger(result, number.ToBits64(m.RequireNumber(arguments, index)))
	case 's':
		result.AppendString(m.RequireString(arguments, index))
		result.AppendBytes(0)
	case 'c':
		text := m.RequireString(arguments, index)
		m.CheckArgument(len(text) >= f.size, index+1, "string too short") // Redis names the next argument
		if f.size > 0 {
			text = text[:f.size]
		}
		result.AppendString(text)
	default:
		f.appendInteger(result, number.ToUint64(m.RequireNumber(arguments, index)))
	}
}

// decodeUnsigned returns the low 64 bits of the integer in data.
func decodeUnsigned(data string, isBigEndian bool) (value uint64) {
	for index, digit := range []byte(data) {
		if isBigEndian {
			index = len(data) - 1 - index
		}
		value |= uint64(digit) << (8 * index)
	}
	return value
}

func decodeSigned(data string, isBigEndian bool) int64 {
	shift := max(64-8*len(data), 0)
	return int64(decodeUnsigned(data, isBigEndian)<<shift) >> shift
}

// decodeFloat decodes 4 or 8 bytes.
func decodeFloat(data string, isBigEndian bool) float64 {
	encoding := decodeUnsigned(data, isBigEndian)
	if len(data) == 4 {
		return float64(math.Float32frombits(uint32(encoding)))
	}
	return math.Float64frombits(encoding)
}

func unpackStruct(m *lua.Machine, arguments lua.Arguments) {
	format, data := newStructFormat(m, arguments), m.RequireString(arguments, 1)
	position := lua.GetOptional(m.RequireInteger, arguments, 2, 1)
	m.CheckArgument(position != 0, 2, "offset must be 1 or greater")
	offset, values := position-1, make([]lua.Value, 0, 16)
	m.CheckArgument(format.rest == "" || offset >= 0 && offset <= len(data), 1, "data string too short")
	for format.parseField(m) {
		offset += format.getPadding(offset)
		m.CheckArgument(offset <= len(data)-format.size, 1, "data string too short")
		if len(values)+len(arguments)+2 > maxResultCount {
			m.RaiseErrorf("stack overflow (too many results)")
		}
		values = format.unpackField(m, values, data[offset:])
		offset += format.size
	}
	m.PushValues(append(values, lua.MakeInteger(offset+1))...)
}

// unpackField appends the field at the start of data to values. It sets the size of a variable-size field.
func (f *structFormat) unpackField(m *lua.Machine, values []lua.Value, data string) []lua.Value {
	switch field := data[:f.size]; f.option {
	case 'x':
		return values
	case 'f', 'd':
		return append(values, lua.MakeNumber(decodeFloat(field, f.isBigEndian)))
	case 'b', 'h', 'i', 'l':
		return append(values, lua.MakeNumber(float64(decodeSigned(field, f.isBigEndian))))
	case 's':
		text := lua.TruncateAtZero(data)
		m.ChargeScan(len(text))
		if f.size = len(text) + 1; f.size > len(data) {
			m.RaiseErrorf("unfinished string in data")
		}
		return append(values, lua.MakeString(text))
	case 'c':
		if f.size == 0 { // the previous value is the size
			size, ok := m.CoerceNumber(lua.Arguments(values).GetValue(max(len(values)-1, 0)))
			if !ok {
				m.RaiseErrorf("format 'c0' needs a previous size")
			}
			m.CheckArgument(number.ToUint64(size) <= uint64(len(data)), 1, "data string too short")
			f.size, values = int(number.ToUint64(size)), values[:len(values)-1]
		}
		return append(values, lua.MakeString(data[:f.size]))
	default:
		return append(values, lua.MakeNumber(float64(decodeUnsigned(field, f.isBigEndian))))
	}
}

func measureStruct(m *lua.Machine, arguments lua.Arguments) {
	size := 0
	for format := newStructFormat(m, arguments); format.parseField(m); size += format.getPadding(size) + format.size {
		m.CheckArgument(format.option != 's', 0, "option 's' has no fixed size")
		m.CheckArgument(format.option != 'c' || format.size > 0, 0, "option 'c0' has no fixed size")
	}
	m.PushValue(lua.MakeInteger(size))
}
