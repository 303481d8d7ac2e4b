package library

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/command/script/number"
)

// jsonToken is the name that cjson's error messages give to a token, or the description of an invalid one.
type jsonToken string

const (
	tokenObjectBegin jsonToken = "T_OBJ_BEGIN"
	tokenObjectEnd   jsonToken = "T_OBJ_END"
	tokenArrayBegin  jsonToken = "T_ARR_BEGIN"
	tokenArrayEnd    jsonToken = "T_ARR_END"
	tokenString      jsonToken = "T_STRING"
	tokenNumber      jsonToken = "T_NUMBER"
	tokenBoolean     jsonToken = "T_BOOLEAN"
	tokenNull        jsonToken = "T_NULL"
	tokenColon       jsonToken = "T_COLON"
	tokenComma       jsonToken = "T_COMMA"
	tokenEnd         jsonToken = "T_END"
)

var jsonPunctuation = [256]jsonToken{
	'{': tokenObjectBegin, '}': tokenObjectEnd, '[': tokenArrayBegin, ']': tokenArrayEnd,
	':': tokenColon, ',': tokenComma, 0: tokenEnd,
}

type jsonDecoder struct {
	*jsonCodec
	machine     *lua.Machine
	inputLength int
	rest        string
	token       jsonToken
	tokenOffset int
	value       lua.Value // of a scalar token
}

func (c *jsonCodec) decodeDocument(m *lua.Machine, arguments lua.Arguments) {
	m.CheckArgument(len(arguments) == 1, 0, "expected 1 argument")
	input := m.RequireString(arguments, 0)
	if len(input) >= 2 && (input[0] == 0 || input[1] == 0) {
		m.RaiseErrorf("JSON parser does not support UTF-16 or UTF-32")
	}
	m.ChargeSteps(len(input) / transformedBytesPerStep)
	decoder := jsonDecoder{jsonCodec: c, machine: m, inputLength: len(input), rest: input}
	decoder.scanToken()
	m.PushValue(decoder.decodeValue(0))
	decoder.expectToken(tokenEnd, "the end")
}

func (d *jsonDecoder) getOffset() int { return d.inputLength - len(d.rest) }

func (d *jsonDecoder) rejectToken(expected string) {
	d.machine.RaiseErrorf("Expected %s but found %s at character %d", expected, d.token, d.tokenOffset+1)
}

func (d *jsonDecoder) expectToken(expected jsonToken, description string) {
	if d.token != expected {
		d.rejectToken(description)
	}
	d.scanToken()
}

func (d *jsonDecoder) decodeValue(depth int) lua.Value {
	value := d.value
	switch d.token {
	case tokenString, tokenNumber, tokenBoolean, tokenNull:
	case tokenObjectBegin, tokenArrayBegin:
		m := d.machine
		if depth++; depth > d.maxDecodeDepth {
			m.RaiseErrorf("Found too many nested data structures (%d) at character %d", depth, d.getOffset())
		}
		m.EnterRecursion()
		if value = lua.MakeTable(m.NewTable(0, 0)); d.token == tokenObjectBegin {
			d.decodeMembers(value.AsTable(), depth)
		} else {
			d.decodeElements(value.AsTable(), depth)
		}
		m.ExitRecursion()
	default:
		d.rejectToken("value")
	}
	d.scanToken()
	return value
}

func (d *jsonDecoder) decodeMembers(table *lua.Table, depth int) {
	d.scanToken()
	for isFirst := true; d.token != tokenObjectEnd; isFirst = false {
		if !isFirst {
			d.expectToken(tokenComma, "comma or object end")
		}
		key := d.value
		d.expectToken(tokenString, "object key string")
		d.expectToken(tokenColon, "colon")
		d.machine.SetRaw(table, key, d.decodeValue(depth))
	}
}

func (d *jsonDecoder) decodeElements(table *lua.Table, depth int) {
	m := d.machine
	if d.arrayMarking == switchOn {
		metatable := m.NewTable(0, 1)
		m.DefineField(metatable, arrayMarker, lua.True)
		table.SetMetatable(metatable)
	}
	d.scanToken()
	for index := 1; d.token != tokenArrayEnd; index++ {
		if index > 1 {
			d.expectToken(tokenComma, "comma or array end")
		}
		m.SetElement(table, index, d.decodeValue(depth))
	}
}

func (d *jsonDecoder) acceptPrefix(prefix string) (found bool) {
	d.rest, found = strings.CutPrefix(d.rest, prefix)
	return found
}

func (d *jsonDecoder) scanToken() {
	d.machine.ChargeSteps(2)
	for d.rest != "" && (d.rest[0] == ' ' || d.rest[0] == '\t' || d.rest[0] == '\n' || d.rest[0] == '\r') {
		d.rest = d.rest[1:]
	}
	d.tokenOffset = d.getOffset()
	switch {
	case d.rest == "":
		d.token = tokenEnd
	case jsonPunctuation[d.rest[0]] != "":
		d.token, d.rest = jsonPunctuation[d.rest[0]], d.rest[1:]
	case d.acceptPrefix(`"`):
		text := d.machine.NewBuilder()
		if d.token = d.scanString(text); d.token != tokenString {
			d.tokenOffset = d.getOffset()
		}
		d.value = text.FinishString()
	case d.acceptPrefix("true"):
		d.token, d.value = tokenBoolean, lua.True
	case d.acceptPrefix("false"):
		d.token, d.value = tokenBoolean, lua.False
	case d.acceptPrefix("null"):
		d.token, d.value = tokenNull, lua.Null
	default:
		d.token = d.scanNumber()
	}
}

func startsWithNonFinite(text string) bool {
	return len(text) >= 3 && (strings.EqualFold(text[:3], "inf") || strings.EqualFold(text[:3], "nan"))
}

func (d *jsonDecoder) scanNumber() jsonToken {
	isLenient := d.invalidNumberDecoding == switchOn
	if first := d.rest[0]; first != '-' && !isDigit(first) && (!isLenient || first != '+' && !startsWithNonFinite(d.rest)) {
		return "invalid token"
	}
	digits := strings.TrimPrefix(d.rest, "-")
	hasRadixPrefix := len(digits) > 1 && digits[0] == '0' && (isDigit(digits[1]) || digits[1]|0x20 == 'x')
	value, length := number.ParsePrefix(d.rest)
	d.machine.ChargeSteps(number.GetParseCost(d.rest[:length], value))
	if length == 0 || !isLenient && (hasRadixPrefix || startsWithNonFinite(digits)) {
		return "invalid number"
	}
	d.value, d.rest = lua.MakeNumber(value), d.rest[length:]
	return tokenNumber
}

func (d *jsonDecoder) scanString(text lua.Builder) jsonToken {
	for {
		length := 0
		for length < len(d.rest) && d.rest[length] != '"' && d.rest[length] != '\\' && d.rest[length] != 0 {
			length++
		}
		text.AppendString(d.rest[:length])
		switch d.rest = d.rest[length:]; {
		case d.acceptPrefix(`"`):
			return tokenString
		case d.rest == "" || d.rest[0] == 0:
			return "unexpected end of string"
		case strings.HasPrefix(d.rest, `\u`):
			if !d.scanCodePoint(text) {
				return "invalid unicode escape code"
			}
		case len(d.rest) > 1 && strings.Contains(jsonEscapeLetters, d.rest[1:2]):
			text.AppendBytes(jsonEscapedBytes[strings.IndexByte(jsonEscapeLetters, d.rest[1])])
			d.rest = d.rest[2:]
		default:
			return "invalid escape code"
		}
	}
}

// codeUnitLength is the length of an escape of the form \uXXXX.
const codeUnitLength = 6

// parseCodeUnit returns the value of the escape at the start of text, or -1.
func parseCodeUnit(text string) rune {
	if len(text) >= codeUnitLength && strings.HasPrefix(text, `\u`) {
		if value, err := strconv.ParseUint(text[2:codeUnitLength], 16, 16); err == nil {
			return rune(value)
		}
	}
	return -1
}

func (d *jsonDecoder) scanCodePoint(text lua.Builder) bool {
	codePoint, length := parseCodeUnit(d.rest), codeUnitLength
	if utf16.IsSurrogate(codePoint) {
		if codePoint = utf16.DecodeRune(codePoint, parseCodeUnit(d.rest[length:])); codePoint == utf8.RuneError {
			return false
		}
		length += codeUnitLength
	}
	if codePoint < 0 {
		return false
	}
	text.AppendString(string(codePoint))
	d.rest = d.rest[length:]
	return true
}
