package counter

import (
	"errors"
	"math"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// parseIncrement returns the parser of INCR and INCRBY (sign 1), or DECR and DECRBY (sign -1).
func parseIncrement(sign int64) registry.Parser {
	return func(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
		amount, isInteger := int64(1), true
		if len(arguments) == 3 {
			amount, isInteger = integer.ParseCanonical(arguments[2])
		}
		if !isInteger {
			return registry.Instruction{}, registry.ErrNotInteger
		}
		if sign < 0 && amount == math.MinInt64 {
			return registry.Instruction{}, errors.New("ERR decrement would overflow")
		}
		return registry.Instruction{Opcode: registry.OpcodeIncrement, Options: registry.OptionAmount, Words: arguments[1:2], Amount: sign * amount}, nil
	}
}

// incrExArguments holds the values of INCREX's options, which Redis validates after the syntax.
type incrExArguments struct {
	lowerBound, upperBound, expiry []byte
	unit                           registry.TimeUnit
}

func parseIncrExSyntax(i *registry.Instruction, arguments [][]byte) (incrExArguments, error) {
	var parsed incrExArguments
	var buffer [registry.MaxKeywordBytes]byte
	for index := 0; index < len(arguments); index++ {
		var next []byte
		if index+1 < len(arguments) {
			next = arguments[index+1]
		}
		var found, conflicts registry.Option
		switch keyword := registry.LowerKeyword(&buffer, arguments[index]); string(keyword) {
		case "byint":
			found = registry.OptionAmount
		case "lbound":
			found, parsed.lowerBound = registry.OptionLowerBound, next
		case "ubound":
			found, parsed.upperBound = registry.OptionUpperBound, next
		case "saturate":
			found = registry.OptionSaturate
		case "ex", "px", "exat", "pxat":
			found, conflicts, parsed.expiry, parsed.unit = registry.OptionExpiry, registry.OptionPersist, next, registry.FindTimeUnit(keyword)
		case "persist":
			found, conflicts = registry.OptionPersist, registry.OptionExpiry|registry.OptionIfNoDeadline
		case "enx":
			found, conflicts = registry.OptionIfNoDeadline, registry.OptionPersist
		case "byfloat":
			return parsed, registry.NewUnsupportedOptionError("BYFLOAT")
		}
		if found&(registry.OptionAmount|registry.OptionLowerBound|registry.OptionUpperBound|registry.OptionExpiry) != 0 {
			index++
		}
		if found == 0 || i.HasOption(found|conflicts) || index == len(arguments) {
			return parsed, registry.ErrSyntax
		}
		i.Options |= found
		if found == registry.OptionAmount {
			var isInteger bool
			if i.Amount, isInteger = integer.ParseCanonical(next); !isInteger {
				return parsed, errors.New("ERR Increment is not an integer or out of range")
			}
		}
	}
	return parsed, nil
}

func parseIncrEx(spec *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	parsed := registry.Instruction{Opcode: registry.OpcodeBoundedIncrement, Words: arguments[1:2], Amount: 1}
	texts, err := parseIncrExSyntax(&parsed, arguments[2:])
	if err != nil {
		return parsed, err
	}
	parsed.Options |= registry.OptionAmount
	var isLowerInteger, isUpperInteger bool
	parsed.LowerBound, isLowerInteger = integer.ParseCanonical(texts.lowerBound)
	parsed.UpperBound, isUpperInteger = integer.ParseCanonical(texts.upperBound)
	switch lowerBound, upperBound := parsed.GetBounds(); {
	case parsed.HasOption(registry.OptionLowerBound) && !isLowerInteger:
		err = errors.New("ERR LBOUND is not an integer or out of range")
	case parsed.HasOption(registry.OptionUpperBound) && !isUpperInteger:
		err = errors.New("ERR UBOUND is not an integer or out of range")
	case lowerBound > upperBound:
		err = errors.New("ERR LBOUND can't be greater than UBOUND")
	case parsed.HasOption(registry.OptionExpiry):
		err = parsed.ParseExpiry(spec, texts.expiry, texts.unit, 1)
	case parsed.HasOption(registry.OptionIfNoDeadline):
		err = errors.New("ERR ENX flag requires an expiration")
	}
	return parsed, err
}
