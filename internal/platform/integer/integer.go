// Package integer parses and adds the 64-bit integers of commands and counters.
package integer

import "math"

// AddSaturating returns value + amount, or the int64 limit that the sum exceeds.
func AddSaturating(value, amount int64) (sum int64, isExact bool) {
	switch sum = value + amount; {
	case amount > 0 && sum < value:
		return math.MaxInt64, false
	case amount < 0 && sum > value:
		return math.MinInt64, false
	}
	return sum, true
}

// ParseCanonical accepts only the canonical decimal form of an int64, as Redis does: no plus sign,
// space, leading zero or negative zero.
func ParseCanonical(text []byte) (value int64, isInteger bool) {
	const maxDigits = 19
	digits := text
	isNegative := len(text) > 0 && text[0] == '-'
	if isNegative {
		digits = text[1:]
	}
	if len(digits) == 0 || len(digits) > maxDigits || digits[0] == '0' && len(text) > 1 {
		return 0, false
	}
	var magnitude uint64
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		magnitude = magnitude*10 + uint64(digit-'0')
	}
	if isNegative {
		return -int64(magnitude), magnitude <= -math.MinInt64
	}
	return int64(magnitude), magnitude <= math.MaxInt64
}
