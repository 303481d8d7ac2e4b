package library

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/command/script/number"
)

// directiveSteps is the base cost of one conversion of string.format.
const directiveSteps = 12

// directive is a parsed conversion specification of C's printf.
type directive struct {
	flags     string
	width     int
	precision int // -1 if absent
	verb      byte
}

func (d *directive) hasFlag(flag byte) bool { return strings.IndexByte(d.flags, flag) >= 0 }

func formatString(m *lua.Machine, arguments lua.Arguments) {
	format, result := m.RequireString(arguments, 0), m.NewBuilder()
	for index := 1; ; {
		literal, rest, hasDirective := strings.Cut(format, "%")
		result.AppendString(literal)
		if !hasDirective {
			break
		}
		if strings.HasPrefix(rest, "%") {
			result.AppendBytes('%')
			format = rest[1:]
			continue
		}
		m.CheckArgument(index < len(arguments), index, "no value")
		var conversion directive
		format = conversion.parseDirective(m, rest)
		conversion.appendArgument(m, result, arguments, index)
		index++
	}
	m.PushValue(result.FinishString())
}

// cutDigits parses up to maxCount leading decimal digits of text.
func cutDigits(text string, maxCount int) (value int, rest string) {
	for ; maxCount > 0 && text != "" && isDigit(text[0]); maxCount-- {
		value, text = value*10+int(text[0]-'0'), text[1:]
	}
	return value, text
}

// parseDirective parses the text after "%", and returns the rest of the format.
func (d *directive) parseDirective(m *lua.Machine, format string) (rest string) {
	const maxFlagCount = 5
	prefix := format[:min(len(format), maxFlagCount+1)]
	if d.flags = strings.TrimSuffix(prefix, strings.TrimLeft(prefix, "-+ #0")); len(d.flags) > maxFlagCount {
		m.RaiseErrorf("invalid format (repeated flags)")
	}
	d.width, rest = cutDigits(format[len(d.flags):], 2)
	d.precision = -1
	if strings.HasPrefix(rest, ".") {
		d.precision, rest = cutDigits(rest[1:], 2)
	}
	if rest == "" {
		return ""
	}
	if d.verb = rest[0]; isDigit(d.verb) {
		m.RaiseErrorf("invalid format (width or precision too long)")
	}
	return rest[1:]
}

func (d *directive) appendArgument(m *lua.Machine, result lua.Builder, arguments lua.Arguments, index int) {
	m.ChargeSteps(directiveSteps + d.width/transformedBytesPerStep + d.precision)
	field := make([]byte, 0, 128)
	switch d.verb {
	case 'c':
		code := m.RequireInteger(arguments, index)
		if code != int(int32(code)) {
			code = 0
		}
		field, _, _ = bytes.Cut(d.padWithSpaces(append(field, byte(code))), []byte{0})
	case 'd', 'i':
		value := m.RequireInteger(arguments, index)
		field = d.appendInteger(d.appendSign(field, value < 0), uint64(max(value, -value)), 10)
	case 'u':
		field = d.appendInteger(field, number.ToUint64(m.RequireNumber(arguments, index)), 10)
	case 'o':
		field = d.appendInteger(field, number.ToUint64(m.RequireNumber(arguments, index)), 8)
	case 'x', 'X':
		field = d.appendInteger(field, number.ToUint64(m.RequireNumber(arguments, index)), 16)
	case 'e', 'E', 'f', 'g', 'G':
		value := m.RequireNumber(arguments, index)
		m.ChargeSteps(directiveSteps + 4*number.GetExponentMagnitude(value))
		field = d.appendFloat(field, value)
	case 'q':
		appendQuoted(m, result, m.RequireString(arguments, index), &luaEscapes)
	case 's':
		text := m.RequireString(arguments, index)
		if d.precision >= 0 {
			text = text[:min(len(text), d.precision)]
		} else if len(text) >= 100 {
			result.AppendString(text) // Lua bypasses printf, so zero bytes are kept
			return
		}
		field = d.padWithSpaces(append(field, lua.TruncateAtZero(text)...))
	default:
		m.RaiseErrorf("invalid option '%%%s' to 'format'", lua.TruncateAtZero(string([]byte{d.verb})))
	}
	if d.verb < 'a' {
		field = bytes.ToUpper(field)
	}
	result.AppendBytes(field...)
}

func (d *directive) appendSign(field []byte, isNegative bool) []byte {
	switch {
	case isNegative:
		return append(field, '-')
	case d.hasFlag('+'):
		return append(field, '+')
	case d.hasFlag(' '):
		return append(field, ' ')
	}
	return field
}

func insertPadding(field []byte, index int, padding byte, count int) []byte {
	if count <= 0 {
		return field
	}
	return slices.Insert(field, index, bytes.Repeat([]byte{padding}, count)...)
}

func (d *directive) padWithSpaces(field []byte) []byte {
	if d.hasFlag('-') {
		return insertPadding(field, len(field), ' ', d.width-len(field))
	}
	return insertPadding(field, 0, ' ', d.width-len(field))
}

// padNumber pads a field whose digits start at prefixLength.
func (d *directive) padNumber(field []byte, prefixLength int) []byte {
	if d.hasFlag('0') && !d.hasFlag('-') {
		return insertPadding(field, prefixLength, '0', d.width-len(field))
	}
	return d.padWithSpaces(field)
}

func (d *directive) appendInteger(field []byte, magnitude uint64, base int) []byte {
	if d.hasFlag('#') && base == 16 && magnitude != 0 {
		field = append(field, "0x"...)
	}
	prefixLength := len(field)
	if magnitude != 0 || d.precision != 0 {
		field = strconv.AppendUint(field, magnitude, base)
	}
	field = insertPadding(field, prefixLength, '0', d.precision-(len(field)-prefixLength))
	if d.hasFlag('#') && base == 8 && (len(field) == 0 || field[0] != '0') {
		field = insertPadding(field, 0, '0', 1)
	}
	if d.precision >= 0 {
		return d.padWithSpaces(field)
	}
	return d.padNumber(field, prefixLength)
}

func (d *directive) appendFloat(field []byte, value float64) []byte {
	field = d.appendSign(field, number.ToBits64(value)>>63 == 1)
	switch {
	case math.IsNaN(value):
		return d.padWithSpaces(append(field, "nan"...))
	case math.IsInf(value, 0):
		return d.padWithSpaces(append(field, "inf"...))
	}
	prefixLength, precision, verb := len(field), d.precision, d.verb|0x20
	if precision < 0 {
		precision = 6
	}
	field = strconv.AppendFloat(field, math.Abs(value), verb, precision, 64)
	if d.hasFlag('#') { // always a decimal point, and trailing zeros for %g
		mantissa, _, _ := strings.Cut(string(field), "e")
		if verb == 'g' {
			significantDigits := strings.TrimLeft(strings.Replace(mantissa[prefixLength:], ".", "", 1), "0")
			field = insertPadding(field, len(mantissa), '0', precision-max(len(significantDigits), 1))
		}
		field = insertPadding(field, len(mantissa), '.', 1-strings.Count(mantissa, "."))
	}
	return d.padNumber(field, prefixLength)
}

var luaEscapes = [256]string{0: `\000`, '\n': "\\\n", '\r': `\r`, '"': `\"`, '\\': `\\`}

// appendQuoted appends text in double quotes, and replaces each byte that has an entry in escapes.
func appendQuoted(m *lua.Machine, result lua.Builder, text string, escapes *[256]string) {
	m.ChargeSteps(len(text) / transformedBytesPerStep)
	result.AppendBytes('"')
	start := 0
	for index, character := range []byte(text) {
		if escape := escapes[character]; escape != "" {
			result.AppendString(text[start:index])
			result.AppendString(escape)
			start = index + 1
		}
	}
	result.AppendString(text[start:])
	result.AppendBytes('"')
}
