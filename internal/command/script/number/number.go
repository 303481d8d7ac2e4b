// Package number implements Lua's numeric conversions and elementary functions with results that do not depend on
// the processor. Where C leaves a result to the platform, the result is that of Redis on amd64.
//
// The sign and payload of a NaN differ between processors, so every function that exposes them uses one canonical NaN.
package number

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// Whitespace is the set of bytes for which C's isspace is true.
const Whitespace = " \t\n\v\f\r"

// ToInt64 truncates value. NaN and values out of range yield math.MinInt64.
func ToInt64(value float64) int64 {
	if value >= -0x1p63 && value < 0x1p63 {
		return int64(value)
	}
	return math.MinInt64
}

// ToUint64 truncates value. Negative values wrap around, and values of at least 2^64 yield 0.
func ToUint64(value float64) uint64 {
	if value >= 0x1p63 {
		return uint64(ToInt64(value-0x1p63)) ^ 1<<63
	}
	return uint64(ToInt64(value))
}

// ToBits64 returns the IEEE 754 double-precision encoding of value.
func ToBits64(value float64) uint64 {
	if math.IsNaN(value) {
		return 0xfff8 << 48
	}
	return math.Float64bits(value)
}

// ToBits32 returns the IEEE 754 single-precision encoding of value.
func ToBits32(value float64) uint32 {
	if math.IsNaN(value) {
		return 0xffc0 << 16
	}
	return math.Float32bits(float32(value))
}

// ComputeModulo implements Lua's % operator.
func ComputeModulo(dividend, divisor float64) float64 {
	return dividend - multiplyRounded(math.Floor(dividend/divisor), divisor)
}

// multiplyRounded returns a*b. The conversion forbids the compiler to fuse the product with a later addition.
func multiplyRounded(a, b float64) float64 { return float64(a * b) }

// IsFinite reports whether value is neither infinite nor NaN.
func IsFinite(value float64) bool { return math.Abs(value) <= math.MaxFloat64 }

// AppendText appends value in Lua's format, which is C's %.14g.
func AppendText(buffer []byte, value float64) []byte {
	switch integer := ToInt64(value); {
	case float64(integer) == value && integer != 0 && math.Abs(value) < 1e14:
		return strconv.AppendInt(buffer, integer, 10)
	case IsFinite(value):
		return strconv.AppendFloat(buffer, value, 'g', 14, 64)
	case value > 0:
		return append(buffer, "inf"...)
	case value < 0:
		return append(buffer, "-inf"...)
	}
	return append(buffer, "-nan"...)
}

// ParseText converts a whole string as Lua does. It ignores surrounding whitespace.
func ParseText(text string) (value float64, ok bool) {
	value, length := ParsePrefix(text)
	end := SkipWhitespace(text, length)
	return value, length > 0 && (end == len(text) || text[end] == 0)
}

// SkipWhitespace returns the index of the first byte of text, from index on, that is not in Whitespace.
func SkipWhitespace(text string, index int) int {
	for index < len(text) && (text[index] == ' ' || text[index]-'\t' < 5) {
		index++
	}
	return index
}

// ParsePrefix converts the longest numeric prefix of text, as C's strtod does. length is 0 if there is none.
func ParsePrefix(text string) (value float64, length int) {
	start := SkipWhitespace(text, 0)
	digitsStart := skipSign(text, start)
	value, length = parseMagnitude(text[digitsStart:])
	if length == 0 {
		return 0, 0
	}
	if text[start] == '-' {
		value = -value
	}
	return value, digitsStart + length
}

func parseMagnitude(text string) (value float64, length int) {
	if len(text) > 2 && text[0] == '0' && text[1]|0x20 == 'x' {
		if mantissaEnd := skipMantissa(text, 2, 16); mantissaEnd > 2 {
			if end := skipExponent(text, mantissaEnd, 'p'); end > mantissaEnd {
				return convertLiteral(text[:end]), end
			}
			return convertLiteral(text[:mantissaEnd] + "p0"), mantissaEnd
		}
	}
	if end := skipMantissa(text, 0, 10); end > 0 {
		end = skipExponent(text, end, 'e')
		return convertLiteral(text[:end]), end
	}
	for _, word := range [...]string{"infinity", "inf", "nan"} {
		if len(text) >= len(word) && strings.EqualFold(text[:len(word)], word) {
			return convertLiteral(word), len(word)
		}
	}
	return 0, 0
}

// convertLiteral converts a literal whose syntax is valid. Overflow yields infinity.
func convertLiteral(literal string) float64 {
	value, err := strconv.ParseFloat(literal, 64)
	if err != nil && !errors.Is(err, strconv.ErrRange) {
		panic(err)
	}
	return value
}

// GetDigitValue returns the value of a digit in base 36, or 36 for any other byte.
func GetDigitValue(character byte) int {
	switch {
	case character-'0' < 10:
		return int(character - '0')
	case (character|0x20)-'a' < 26:
		return int((character|0x20)-'a') + 10
	}
	return 36
}

func skipSign(text string, index int) int {
	if index < len(text) && (text[index] == '-' || text[index] == '+') {
		return index + 1
	}
	return index
}

func skipDigits(text string, index, base int) int {
	for index < len(text) && GetDigitValue(text[index]) < base {
		index++
	}
	return index
}

func skipMantissa(text string, start, base int) int {
	end := skipDigits(text, start, base)
	if end < len(text) && text[end] == '.' {
		if fractionEnd := skipDigits(text, end+1, base); fractionEnd > start+1 {
			return fractionEnd
		}
	}
	return end
}

func skipExponent(text string, start int, marker byte) int {
	if start < len(text) && text[start]|0x20 == marker {
		digitsStart := skipSign(text, start+1)
		if end := skipDigits(text, digitsStart, 10); end > digitsStart {
			return end
		}
	}
	return start
}

// ParseUnsigned converts a whole string in a base from 2 to 36, as C's strtoul does:
// overflow saturates, and a negative value wraps around.
func ParseUnsigned(text string, base int) (value uint64, ok bool) {
	text = strings.Trim(text, Whitespace)
	digits := text[skipSign(text, 0):]
	if base == 16 && len(digits) > 2 && digits[0] == '0' && digits[1]|0x20 == 'x' {
		digits = digits[2:]
	}
	if digits == "" || skipDigits(digits, 0, base) < len(digits) {
		return 0, false
	}
	value, err := strconv.ParseUint(digits, base, 64)
	if err == nil && text[0] == '-' {
		value = -value
	}
	return value, true
}

// GetExponentMagnitude returns the absolute binary exponent of value.
// The time of an exact decimal conversion, and of math.Mod, grows with it.
func GetExponentMagnitude(value float64) int {
	_, exponent := math.Frexp(value)
	return max(exponent, -exponent)
}

// GetParseCost returns the cost, in interpreter steps, of having parsed text to value.
func GetParseCost(text string, value float64) int {
	magnitude := GetExponentMagnitude(value)
	if (value == 0 || math.IsInf(value, 0)) && (len(text) > 300 || strings.ContainsAny(text, "eE")) {
		magnitude = 1100 // underflow or overflow
	}
	return 4 + len(text) + magnitude*magnitude/256
}
