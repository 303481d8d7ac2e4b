package bytestring

import (
	"errors"
	"math"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// stringOptions is the result of parseStringOptions. Redis validates expiryText last.
type stringOptions struct {
	unit       registry.TimeUnit
	expiryText []byte
}

// parseStringOptions parses the options of SET, MSETEX and GETEX that are in allowed, and expiries.
// As in Redis, an option may be repeated, and its last argument counts.
func parseStringOptions(i *registry.Instruction, arguments [][]byte, allowed registry.Option) (stringOptions, error) {
	var parsed stringOptions
	var buffer [registry.MaxKeywordBytes]byte
	for index := 0; index < len(arguments); index++ {
		keyword := registry.LowerKeyword(&buffer, arguments[index])
		var found, conflicts registry.Option
		switch string(keyword) {
		case "nx":
			found, conflicts = registry.OptionIfAbsent, registry.OptionIfPresent
		case "xx":
			found, conflicts = registry.OptionIfPresent, registry.OptionIfAbsent
		case "ifeq":
			found, conflicts = registry.OptionIfEqual, registry.ConditionOptions
		case "ifne":
			found, conflicts = registry.OptionIfNotEqual, registry.ConditionOptions
		case "get":
			found = registry.OptionReturnOld
		case "keepttl":
			found, conflicts = registry.OptionKeepDeadline, registry.DeadlineOptions
		case "persist":
			found, conflicts = registry.OptionPersist, registry.DeadlineOptions
		case "ifdeq", "ifdne":
			if allowed&registry.OptionIfEqual != 0 {
				return parsed, registry.NewUnsupportedOptionError(string(arguments[index]))
			}
		case "ex", "px", "exat", "pxat":
			unit := registry.FindTimeUnit(keyword)
			if i.HasOption(registry.OptionExpiry) && unit != parsed.unit {
				return parsed, registry.ErrSyntax
			}
			found, conflicts, parsed.unit = registry.OptionExpiry, registry.DeadlineOptions, unit
		}
		if found&(allowed|registry.OptionExpiry) == 0 || i.HasOption(conflicts&^found) {
			return parsed, registry.ErrSyntax
		}
		i.Options |= found
		if found&(registry.OptionExpiry|registry.OptionIfEqual|registry.OptionIfNotEqual) == 0 {
			continue
		}
		if index++; index == len(arguments) {
			return parsed, registry.ErrSyntax
		}
		if found == registry.OptionExpiry {
			parsed.expiryText = arguments[index]
		} else {
			i.Operand = arguments[index]
		}
	}
	return parsed, nil
}

// parseSetOptions parses the options of SET or MSETEX, the expiry's value included.
func parseSetOptions(i *registry.Instruction, spec *registry.Spec, arguments [][]byte, allowed registry.Option) error {
	options, err := parseStringOptions(i, arguments, allowed|registry.OptionKeepDeadline)
	if err != nil || !i.HasOption(registry.OptionExpiry) {
		return err
	}
	return i.ParseExpiry(spec, options.expiryText, options.unit, 1)
}

func parseSet(spec *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	parsed := registry.Instruction{Opcode: registry.OpcodeSet, Words: arguments[1:3]}
	err := parseSetOptions(&parsed, spec, arguments[3:], registry.ConditionOptions|registry.OptionReturnOld)
	return parsed, err
}

func parseSetWithExpiry(unit registry.TimeUnit) registry.Parser {
	return func(spec *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
		parsed := registry.Instruction{Opcode: registry.OpcodeSet, Words: [][]byte{arguments[1], arguments[3]}}
		err := parsed.ParseExpiry(spec, arguments[2], unit, 1)
		return parsed, err
	}
}

func parseGetSet(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	return registry.Instruction{Opcode: registry.OpcodeSet, Options: registry.OptionReturnOld, Words: arguments[1:]}, nil
}

func parseAppend(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	return registry.Instruction{Opcode: registry.OpcodeAppend, Words: arguments[1:]}, nil
}

func parseGetEx(spec *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	parsed := registry.Instruction{Opcode: registry.OpcodeGetExpire, Words: arguments[1:2]}
	options, err := parseStringOptions(&parsed, arguments[2:], registry.OptionPersist)
	if err != nil || !parsed.HasOption(registry.OptionExpiry) {
		return parsed, err
	}
	if err := parsed.ParseExpiry(spec, options.expiryText, options.unit, 1); err != nil {
		return registry.DeferError(arguments[1], err, resp.Null), nil
	}
	return parsed, nil
}

// parsePairs returns the parser of a command whose arguments alternate keys and values.
func parsePairs(options registry.Option) registry.Parser {
	return func(spec *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
		if len(arguments)%2 == 0 {
			return registry.Instruction{}, registry.NewArityError(spec.Name)
		}
		return registry.Instruction{Opcode: registry.OpcodeSetMany, Options: options, Words: arguments[1:]}, nil
	}
}

// parsePairCount returns the numkeys argument of MSETEX.
func parsePairCount(arguments [][]byte) (int, error) {
	pairCount, isInteger := integer.ParseCanonical(arguments[1])
	if !isInteger || pairCount < 1 || pairCount > math.MaxInt32 {
		return 0, errors.New("ERR invalid numkeys value")
	}
	if 2+2*pairCount > int64(len(arguments)) {
		return 0, errors.New("ERR wrong number of key-value pairs")
	}
	return int(pairCount), nil
}

func parseMSetEx(spec *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	pairCount, err := parsePairCount(arguments)
	if err != nil {
		return registry.Instruction{}, err
	}
	end := 2 + 2*pairCount
	parsed := registry.Instruction{Opcode: registry.OpcodeSetMany, Options: registry.OptionIntegerReply, Words: arguments[2:end]}
	err = parseSetOptions(&parsed, spec, arguments[end:], registry.OptionIfAbsent|registry.OptionIfPresent)
	return parsed, err
}

func findMSetExKeys(arguments [][]byte) ([]int, error) {
	pairCount, err := parsePairCount(arguments)
	return registry.KeyRange{FirstKey: 2, LastKey: 2 * pairCount, KeyStep: 2}.AppendIndexes(nil, len(arguments)), err
}
