package registry

import (
	"bytes"
	"errors"
	"math"
	"time"

	"github.com/vurelia/onetrip/internal/command/script/number"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// ErrNotFloat is the error for an argument or a value that is not a number.
var ErrNotFloat = errors.New("ERR value is not a valid float")

// ParseDouble accepts the syntax of C's strtod, without spaces or NaN. An overflow or an underflow to 0 is invalid.
func ParseDouble(argument []byte) (value float64, isValid bool) {
	if whole, isInteger := integer.ParseCanonical(argument); isInteger {
		return float64(whole), true
	}
	value, length := number.ParsePrefix(string(argument))
	switch {
	case length == 0 || length < len(argument) || argument[0] <= ' ' || math.IsNaN(value):
		return 0, false
	case math.IsInf(value, 0):
		return value, bytes.ContainsAny(argument, "iI")
	case value == 0:
		exponentMarkers := "eE"
		if bytes.ContainsAny(argument, "xX") {
			exponentMarkers = "pP"
		}
		rest := bytes.TrimLeft(argument, "+-0.xX")
		return value, len(rest) == 0 || bytes.ContainsAny(rest[:1], exponentMarkers)
	}
	return value, true
}

// maxFastDigits is the number of digits that strconv.ParseFloat converts without arbitrary precision, if the result is a normal number.
const maxFastDigits = 19

// ChargeDouble follows the conversion of text to value. It counts toward the work limit if that can take tens of microseconds.
// The transaction fails above the limit, whether or not the caller returns the error.
func ChargeDouble(tx Transaction, text []byte, value float64) error {
	const minNormal = 0x1p-1022
	mantissa := text
	if index := bytes.IndexAny(text, "eE"); index >= 0 {
		mantissa = text[:index]
	}
	isNormal := math.Abs(value) >= minNormal && !math.IsInf(value, 0)
	isShort := len(bytes.TrimLeft(mantissa, "+-0.")) <= maxFastDigits
	if isShort && (isNormal || len(mantissa) == len(text) && len(text) <= maxFastDigits) || tx.GetClusterVersion() < 2 {
		return nil
	}
	return tx.ChargeBytes(number.GetParseCost(string(text), value))
}

// ParseChargedDouble is ParseDouble in a Spec.Run. It returns failure for an invalid argument.
func ParseChargedDouble(tx Transaction, argument []byte, failure error) (float64, error) {
	value, isValid := ParseDouble(argument)
	err := ChargeDouble(tx, argument, value)
	if !isValid {
		return 0, failure
	}
	return value, err
}

var errTimeoutSyntax = Refuse(errors.New("ERR timeout is not a float or out of range"))

// CheckTimeout is ParseTimeout in a Spec.Run, which never waits.
func CheckTimeout(tx Transaction, argument []byte) error {
	seconds, err := ParseChargedDouble(tx, argument, errTimeoutSyntax)
	if err == nil {
		_, err = convertSeconds(seconds)
	}
	return err
}

func convertSeconds(seconds float64) (time.Duration, error) {
	return ConvertTimeout(math.Ceil(seconds * 1000))
}

// ParseTimeout parses the seconds for which a blocking command waits. It rounds up to milliseconds, and 0 means no limit.
func ParseTimeout(argument []byte) (time.Duration, error) {
	seconds, isValid := ParseDouble(argument)
	if !isValid {
		return 0, errTimeoutSyntax
	}
	return convertSeconds(seconds)
}

// ConvertTimeout checks the range of the timeout of a blocking command.
func ConvertTimeout(milliseconds float64) (time.Duration, error) {
	switch {
	case milliseconds < 0:
		return 0, Refuse(errors.New("ERR timeout is negative"))
	case milliseconds > float64(math.MaxInt64-order.ConvertTimestamp(order.MaxTimestamp)):
		return 0, Refuse(errors.New("ERR timeout is out of range"))
	default:
		return min(time.Duration(milliseconds), math.MaxInt64/time.Millisecond/2) * time.Millisecond, nil
	}
}
