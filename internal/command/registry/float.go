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

// ParseTimeout parses the seconds for which a blocking command waits. It rounds up to milliseconds, and 0 means no limit.
func ParseTimeout(argument []byte) (time.Duration, error) {
	seconds, isValid := ParseDouble(argument)
	if !isValid {
		return 0, Refuse(errors.New("ERR timeout is not a float or out of range"))
	}
	return ConvertTimeout(math.Ceil(seconds * 1000))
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
