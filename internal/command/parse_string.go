package command

import (
	"errors"
	"math"

	"github.com/vurelia/onetrip/internal/platform/integer"
)

const (
	// conditionOptions are the conditions on a key's value.
	conditionOptions = optionIfAbsent | optionIfPresent | optionIfEqual | optionIfNotEqual
	// deadlineOptions exclude each other.
	deadlineOptions = optionExpiry | optionKeepDeadline | optionPersist
)

// stringOptions is the result of parseStringOptions. Redis validates expiryText last.
type stringOptions struct {
	unit       timeUnit
	expiryText []byte
}

// parseStringOptions parses the options of SET, MSETEX and GETEX that are in allowed, and expiries.
// As in Redis, an option may be repeated, and its last argument counts.
func (i *instruction) parseStringOptions(arguments [][]byte, allowed option) (stringOptions, error) {
	var parsed stringOptions
	var buffer [maxKeywordBytes]byte
	for index := 0; index < len(arguments); index++ {
		keyword := lowerKeyword(&buffer, arguments[index])
		var found, conflicts option
		switch string(keyword) {
		case "nx":
			found, conflicts = optionIfAbsent, optionIfPresent
		case "xx":
			found, conflicts = optionIfPresent, optionIfAbsent
		case "ifeq":
			found, conflicts = optionIfEqual, conditionOptions
		case "ifne":
			found, conflicts = optionIfNotEqual, conditionOptions
		case "get":
			found = optionReturnOld
		case "keepttl":
			found, conflicts = optionKeepDeadline, deadlineOptions
		case "persist":
			found, conflicts = optionPersist, deadlineOptions
		case "ifdeq", "ifdne":
			if allowed&optionIfEqual != 0 {
				return parsed, newUnsupportedOptionError(string(arguments[index]))
			}
		case "ex", "px", "exat", "pxat":
			unit := findTimeUnit(keyword)
			if i.hasOption(optionExpiry) && unit != parsed.unit {
				return parsed, errSyntax
			}
			found, conflicts, parsed.unit = optionExpiry, deadlineOptions, unit
		}
		if found&(allowed|optionExpiry) == 0 || i.hasOption(conflicts&^found) {
			return parsed, errSyntax
		}
		i.options |= found
		if found&(optionExpiry|optionIfEqual|optionIfNotEqual) == 0 {
			continue
		}
		if index++; index == len(arguments) {
			return parsed, errSyntax
		}
		if found == optionExpiry {
			parsed.expiryText = arguments[index]
		} else {
			i.operand = arguments[index]
		}
	}
	return parsed, nil
}

// parseSetOptions parses the options of SET or MSETEX, the expiry's value included.
func (i *instruction) parseSetOptions(spec *Spec, arguments [][]byte, allowed option) error {
	options, err := i.parseStringOptions(arguments, allowed|optionKeepDeadline)
	if err != nil || !i.hasOption(optionExpiry) {
		return err
	}
	return i.parseExpiry(spec, options.expiryText, options.unit, 1)
}

func parseSet(spec *Spec, arguments [][]byte) (instruction, error) {
	parsed := instruction{opcode: opcodeSet, words: arguments[1:3]}
	err := parsed.parseSetOptions(spec, arguments[3:], conditionOptions|optionReturnOld)
	return parsed, err
}

func parseSetWithExpiry(unit timeUnit) parser {
	return func(spec *Spec, arguments [][]byte) (instruction, error) {
		parsed := instruction{opcode: opcodeSet, words: [][]byte{arguments[1], arguments[3]}}
		err := parsed.parseExpiry(spec, arguments[2], unit, 1)
		return parsed, err
	}
}

func parseGetSet(_ *Spec, arguments [][]byte) (instruction, error) {
	return instruction{opcode: opcodeSet, options: optionReturnOld, words: arguments[1:]}, nil
}

func parseAppend(_ *Spec, arguments [][]byte) (instruction, error) {
	return instruction{opcode: opcodeAppend, words: arguments[1:]}, nil
}

func parseGetEx(spec *Spec, arguments [][]byte) (instruction, error) {
	parsed := instruction{opcode: opcodeGetExpire, words: arguments[1:2]}
	options, err := parsed.parseStringOptions(arguments[2:], optionPersist)
	if err != nil || !parsed.hasOption(optionExpiry) {
		return parsed, err
	}
	if err := parsed.parseExpiry(spec, options.expiryText, options.unit, 1); err != nil {
		return deferError(arguments[1], err, replyNull), nil
	}
	return parsed, nil
}

// parsePairs returns the parser of a command whose arguments alternate keys and values.
func parsePairs(options option) parser {
	return func(spec *Spec, arguments [][]byte) (instruction, error) {
		if len(arguments)%2 == 0 {
			return instruction{}, NewArityError(spec.Name)
		}
		return instruction{opcode: opcodeSetMany, options: options, words: arguments[1:]}, nil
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

func parseMSetEx(spec *Spec, arguments [][]byte) (instruction, error) {
	pairCount, err := parsePairCount(arguments)
	if err != nil {
		return instruction{}, err
	}
	end := 2 + 2*pairCount
	parsed := instruction{opcode: opcodeSetMany, options: optionIntegerReply, words: arguments[2:end]}
	err = parsed.parseSetOptions(spec, arguments[end:], optionIfAbsent|optionIfPresent)
	return parsed, err
}
