package command

import (
	"errors"
	"math"

	"github.com/vurelia/onetrip/internal/platform/integer"
)

// parseIncrement returns the parser of INCR and INCRBY (sign 1), or DECR and DECRBY (sign -1).
func parseIncrement(sign int64) parser {
	return func(_ *Spec, arguments [][]byte) (instruction, error) {
		amount, isInteger := int64(1), true
		if len(arguments) == 3 {
			amount, isInteger = integer.ParseCanonical(arguments[2])
		}
		if !isInteger {
			return instruction{}, errNotInteger
		}
		if sign < 0 && amount == math.MinInt64 {
			return instruction{}, errors.New("ERR decrement would overflow")
		}
		return instruction{opcode: opcodeIncrement, options: optionAmount, words: arguments[1:2], amount: sign * amount}, nil
	}
}

// incrExArguments holds the values of INCREX's options, which Redis validates after the syntax.
type incrExArguments struct {
	lowerBound, upperBound, expiry []byte
	unit                           timeUnit
}

func (i *instruction) parseIncrExSyntax(arguments [][]byte) (incrExArguments, error) {
	var parsed incrExArguments
	var buffer [maxKeywordBytes]byte
	for index := 0; index < len(arguments); index++ {
		var next []byte
		if index+1 < len(arguments) {
			next = arguments[index+1]
		}
		var found, conflicts option
		switch keyword := lowerKeyword(&buffer, arguments[index]); string(keyword) {
		case "byint":
			found = optionAmount
		case "lbound":
			found, parsed.lowerBound = optionLowerBound, next
		case "ubound":
			found, parsed.upperBound = optionUpperBound, next
		case "saturate":
			found = optionSaturate
		case "ex", "px", "exat", "pxat":
			found, conflicts, parsed.expiry, parsed.unit = optionExpiry, optionPersist, next, findTimeUnit(keyword)
		case "persist":
			found, conflicts = optionPersist, optionExpiry|optionIfNoDeadline
		case "enx":
			found, conflicts = optionIfNoDeadline, optionPersist
		case "byfloat":
			return parsed, newUnsupportedOptionError("BYFLOAT")
		}
		if found&(optionAmount|optionLowerBound|optionUpperBound|optionExpiry) != 0 {
			index++
		}
		if found == 0 || i.hasOption(found|conflicts) || index == len(arguments) {
			return parsed, errSyntax
		}
		i.options |= found
		if found == optionAmount {
			var isInteger bool
			if i.amount, isInteger = integer.ParseCanonical(next); !isInteger {
				return parsed, errors.New("ERR Increment is not an integer or out of range")
			}
		}
	}
	return parsed, nil
}

func parseIncrEx(spec *Spec, arguments [][]byte) (instruction, error) {
	parsed := instruction{opcode: opcodeBoundedIncrement, words: arguments[1:2], amount: 1}
	texts, err := parsed.parseIncrExSyntax(arguments[2:])
	if err != nil {
		return parsed, err
	}
	parsed.options |= optionAmount
	var isLowerInteger, isUpperInteger bool
	parsed.lowerBound, isLowerInteger = integer.ParseCanonical(texts.lowerBound)
	parsed.upperBound, isUpperInteger = integer.ParseCanonical(texts.upperBound)
	switch lowerBound, upperBound := parsed.getBounds(); {
	case parsed.hasOption(optionLowerBound) && !isLowerInteger:
		err = errors.New("ERR LBOUND is not an integer or out of range")
	case parsed.hasOption(optionUpperBound) && !isUpperInteger:
		err = errors.New("ERR UBOUND is not an integer or out of range")
	case lowerBound > upperBound:
		err = errors.New("ERR LBOUND can't be greater than UBOUND")
	case parsed.hasOption(optionExpiry):
		err = parsed.parseExpiry(spec, texts.expiry, texts.unit, 1)
	case parsed.hasOption(optionIfNoDeadline):
		err = errors.New("ERR ENX flag requires an expiration")
	}
	return parsed, err
}

// getBounds returns the instruction's bounds, with the int64 limit for one that is absent.
func (i *instruction) getBounds() (lowerBound, upperBound int64) {
	lowerBound, upperBound = math.MinInt64, math.MaxInt64
	if i.hasOption(optionLowerBound) {
		lowerBound = i.lowerBound
	}
	if i.hasOption(optionUpperBound) {
		upperBound = i.upperBound
	}
	return lowerBound, upperBound
}
