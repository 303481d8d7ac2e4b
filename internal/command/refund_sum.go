package command

import "math/big"

// AddRefundToDecimal returns the value of a counter that is no 64-bit integer after a refund of amount, under cluster version 2.
func AddRefundToDecimal(counter []byte, amount int64) []byte {
	if len(counter) <= maxCounterBytes+maxSumBytes {
		if value, fractionLength := parseDecimal(counter); value != nil {
			return formatSum(value, fractionLength, amount)
		}
	}
	return counter
}

// IsFraction reports whether counter is a decimal number with a fraction, to which only cluster version 2 adds a refund.
func IsFraction(counter []byte) bool {
	if len(counter) > maxCounterBytes+maxSumBytes {
		return false
	}
	_, fractionLength := parseDecimal(counter)
	return fractionLength > 0
}

func formatSum(value *big.Rat, fractionLength int, amount int64) []byte {
	return []byte(value.Add(value, new(big.Rat).SetInt64(amount)).FloatString(fractionLength))
}
