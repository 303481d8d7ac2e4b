package counter

import (
	"bytes"
	"errors"
	"math/big"
	"strconv"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// Redis computes INCRBYFLOAT in the long double of its platform. This file reproduces the 80-bit format of amd64 with
// math/big, so every architecture stores the same bytes.

const (
	significandBits = 64
	// A valid magnitude other than 0 is above 2^minExponent, which is half the least subnormal, and below 2^maxExponent.
	minExponent, maxExponent = -16446, 16384
	// A number of a decimal order beyond maxDecimalOrder, in either direction, is outside that range.
	maxDecimalOrder = 4960
	// maxFloatBytes is the length of the longest number that Redis parses.
	maxFloatBytes = 5119
	// A result is rounded to fractionDigitCount decimal places, that is, to a multiple of 1/fractionScale.
	fractionDigitCount, fractionScale = 17, 1e17
	// FloatCostBytes allows a transaction about 1,000 increments.
	FloatCostBytes = 16 << 10
)

var (
	errNotFinite = errors.New("ERR increment would produce NaN or Infinity")

	underflowBound = new(big.Float).SetMantExp(big.NewFloat(1), minExponent)
)

// runFloatIncrement runs INCRBYFLOAT key increment.
func runFloatIncrement(tx registry.Transaction, arguments [][]byte) error {
	increment, isValid := ParseLongDouble(arguments[2])
	if !isValid {
		return registry.Refuse(registry.ErrNotFloat)
	}
	key, current := tx.LoadKey(arguments[1]), newLongDouble()
	if key.GetLength() > maxFloatBytes {
		return registry.ErrNotFloat
	}
	if key.Exists() {
		if current, isValid = ParseLongDouble(key.LoadValue()); !isValid {
			return registry.ErrNotFloat
		}
	}
	text, err := AddLongDoubles(current, increment)
	if err == nil {
		err = key.CheckCounterValue(text)
	}
	if err != nil {
		return err
	}
	key.UpdateValue(text)
	key.ReportEvent(feed.ClassString, "incrbyfloat")
	tx.GetReply().WriteBulk(text)
	return nil
}

// AddLongDoubles returns the text of the sum of two results of ParseLongDouble.
func AddLongDoubles(current, increment *big.Float) (text []byte, err error) {
	if current.IsInf() || increment.IsInf() {
		return nil, errNotFinite
	}
	sum := newLongDouble().Add(current, increment)
	if sum.MantExp(nil) > maxExponent {
		return nil, errNotFinite
	}
	return formatLongDouble(sum), nil
}

func newLongDouble() *big.Float { return new(big.Float).SetPrec(significandBits) }

// ParseLongDouble accepts the syntax of C's strtold, without spaces or NaN. An overflow or an underflow to 0 is invalid.
// big.Float.Parse has another syntax, and does not always round correctly.
func ParseLongDouble(text []byte) (value *big.Float, isValid bool) {
	if len(text) > maxFloatBytes {
		return nil, false
	}
	magnitude, isNegative := cutSign(string(text))
	if value = parseMagnitude(magnitude); value != nil && isNegative {
		value.Neg(value)
	}
	return value, value != nil
}

func cutSign(text string) (magnitude string, isNegative bool) {
	if magnitude, isNegative = strings.CutPrefix(text, "-"); isNegative {
		return magnitude, true
	}
	return strings.TrimPrefix(text, "+"), false
}

// parseMagnitude returns nil if text is invalid.
func parseMagnitude(text string) (value *big.Float) {
	if strings.EqualFold(text, "inf") || strings.EqualFold(text, "infinity") {
		return newLongDouble().SetInf(false)
	}
	base, exponentMarkers := 10, "eE"
	if len(text) > 2 && strings.EqualFold(text[:2], "0x") {
		text, base, exponentMarkers = text[2:], 16, "pP"
	}
	digits, exponent, isValid := cutExponent(text, exponentMarkers)
	whole, fraction, _ := strings.Cut(digits, ".")
	significand, isNumber := new(big.Int).SetString(whole+fraction, base)
	switch {
	case !isValid || !isNumber || strings.ContainsAny(digits, "+-"):
		return nil
	case significand.Sign() == 0:
		return newLongDouble()
	case base == 10:
		value = scaleByPowerOfTen(significand, exponent-int64(len(fraction)))
	default:
		exact := new(big.Float).SetInt(significand)
		value = newLongDouble().Set(exact.SetMantExp(exact, int(exponent)-4*len(fraction)))
	}
	if value == nil || !isInRange(value) {
		return nil
	}
	return value
}

// cutExponent saturates the exponent at 24 bits, which is out of range for any significand but 0.
func cutExponent(text, markers string) (significand string, exponent int64, isValid bool) {
	index := strings.IndexAny(text, markers)
	if index < 0 {
		return text, 0, true
	}
	exponent, _ = strconv.ParseInt(text[index+1:], 10, 24) // A range error would hide a later syntax error.
	digits, _ := cutSign(text[index+1:])
	return text[:index], exponent, digits != "" && strings.Trim(digits, "0123456789") == ""
}

// scaleByPowerOfTen rounds significand * 10^exponent once. It returns nil if that is far out of range.
func scaleByPowerOfTen(significand *big.Int, exponent int64) *big.Float {
	const digitsPer100000Bits = 30103
	if order := exponent + int64(significand.BitLen())*digitsPer100000Bits/100000; max(order, -order) > maxDecimalOrder {
		return nil
	}
	exact := new(big.Float).SetInt(significand)
	exact.SetMantExp(exact, int(exponent))
	powerOfFive := new(big.Float).SetInt(new(big.Int).Exp(big.NewInt(5), big.NewInt(max(exponent, -exponent)), nil))
	if exponent < 0 {
		return newLongDouble().Quo(exact, powerOfFive)
	}
	return newLongDouble().Mul(exact, powerOfFive)
}

// isInRange takes a positive value that has the accuracy of its rounding.
func isInRange(value *big.Float) bool {
	comparison := value.Cmp(underflowBound)
	return value.MantExp(nil) <= maxExponent && (comparison > 0 || comparison == 0 && value.Acc() == big.Below)
}

// formatLongDouble is C's "%.17Lf" without trailing zeros or a negative zero. big.Float.Append takes time quadratic in a negative exponent.
func formatLongDouble(value *big.Float) (text []byte) {
	scaled := new(big.Float).SetPrec(2*significandBits).Mul(value, big.NewFloat(fractionScale))
	units := roundToEven(scaled.Abs(scaled))
	if value.Sign() < 0 && units.Sign() != 0 {
		text = append(text, '-')
	}
	digits := units.Append(nil, 10)
	if missingCount := fractionDigitCount + 1 - len(digits); missingCount > 0 {
		digits = append(bytes.Repeat([]byte("0"), missingCount), digits...)
	}
	pointIndex := len(digits) - fractionDigitCount
	text = append(text, digits[:pointIndex]...)
	if fraction := bytes.TrimRight(digits[pointIndex:], "0"); len(fraction) > 0 {
		text = append(append(text, '.'), fraction...)
	}
	return text
}

// roundToEven returns the integer nearest to value, which must not be negative.
func roundToEven(value *big.Float) *big.Int {
	rounded, _ := value.Int(nil)
	remainder := new(big.Float).Sub(value, new(big.Float).SetInt(rounded))
	if comparison := remainder.Cmp(big.NewFloat(0.5)); comparison > 0 || comparison == 0 && rounded.Bit(0) == 1 {
		rounded.Add(rounded, big.NewInt(1))
	}
	return rounded
}
