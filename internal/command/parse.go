package command

import (
	"errors"
	"fmt"
	"math"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// parser translates arguments, whose count satisfies spec.Arity, into an instruction that aliases them.
type parser func(spec *Spec, arguments [][]byte) (instruction, error)

// timeUnit is the unit and the origin of an expiry argument.
type timeUnit struct {
	scale      int64
	isAbsolute bool
}

var (
	unitSeconds          = timeUnit{scale: 1000}
	unitMilliseconds     = timeUnit{scale: 1}
	unitUnixSeconds      = timeUnit{scale: 1000, isAbsolute: true}
	unitUnixMilliseconds = timeUnit{scale: 1, isAbsolute: true}
)

// findTimeUnit returns the unit of an expiry keyword in lower case, or the zero timeUnit.
func findTimeUnit(keyword []byte) timeUnit {
	switch string(keyword) {
	case "ex":
		return unitSeconds
	case "px":
		return unitMilliseconds
	case "exat":
		return unitUnixSeconds
	case "pxat":
		return unitUnixMilliseconds
	}
	return timeUnit{}
}

// parseExpiry sets the instruction's expiry from text, which must be at least minimum. It refuses a
// relative expiry that could overflow when any timestamp is added to it.
func (i *instruction) parseExpiry(spec *Spec, text []byte, unit timeUnit, minimum int64) error {
	value, isInteger := integer.ParseCanonical(text)
	if !isInteger {
		return errNotInteger
	}
	maximum := int64(math.MaxInt64)
	if !unit.isAbsolute {
		maximum -= int64(order.ConvertTimestamp(order.MaxTimestamp))
	}
	if value < minimum || value > maximum/unit.scale {
		return newExpiryError(spec)
	}
	i.expiry = order.Milliseconds(value * unit.scale)
	i.options |= optionExpiry | codec.SelectFlag(unit.isAbsolute, optionAbsolute)
	return nil
}

// isKeyword compares word, in any letter case, with keyword, which is in lower case.
func isKeyword(word []byte, keyword string) bool {
	if len(word) != len(keyword) {
		return false
	}
	for index, character := range word {
		if lowerCharacter(character) != keyword[index] {
			return false
		}
	}
	return true
}

func newLiteral(reply []byte) instruction {
	return instruction{opcode: opcodeLiteral, words: [][]byte{reply}}
}

// deferError returns an instruction that gives err only if key exists, for the arguments that Redis
// validates after it has looked the key up.
func deferError(key []byte, err error, absentReply string) instruction {
	return instruction{opcode: opcodeLiteralByPresence, words: [][]byte{key, encodeError(err), []byte(absentReply)}}
}

// parseKeys returns the parser of a command whose arguments are all keys.
func parseKeys(opcode opcode) parser {
	return func(_ *Spec, arguments [][]byte) (instruction, error) {
		return instruction{opcode: opcode, words: arguments[1:]}, nil
	}
}

func parseDeadlineQuery(options option) parser {
	return func(_ *Spec, arguments [][]byte) (instruction, error) {
		return instruction{opcode: opcodeGetDeadline, options: options, words: arguments[1:]}, nil
	}
}

func parseDelEx(spec *Spec, arguments [][]byte) (instruction, error) {
	parsed := instruction{opcode: opcodeDelete, words: arguments[1:2]}
	if len(arguments) == 2 {
		return parsed, nil
	}
	if len(arguments) != 4 {
		return parsed, NewArityError(spec.Name)
	}
	var buffer [maxKeywordBytes]byte
	switch string(lowerKeyword(&buffer, arguments[2])) {
	case "ifeq":
		parsed.options = optionIfEqual
	case "ifne":
		parsed.options = optionIfNotEqual
	case "ifdeq", "ifdne":
		return parsed, newUnsupportedOptionError(string(arguments[2]))
	default:
		return deferError(arguments[1], errors.New("ERR Invalid condition. Use IFEQ, IFNE, IFDEQ, or IFDNE"), replyZero), nil
	}
	parsed.operand = arguments[3]
	return parsed, nil
}

func parseDelIfEq(_ *Spec, arguments [][]byte) (instruction, error) {
	return instruction{opcode: opcodeDelete, options: optionIfEqual, words: arguments[1:2], operand: arguments[2]}, nil
}

func parseExpire(unit timeUnit) parser {
	return func(spec *Spec, arguments [][]byte) (instruction, error) {
		parsed := instruction{opcode: opcodeExpire, words: arguments[1:2]}
		var buffer [maxKeywordBytes]byte
		for _, argument := range arguments[3:] {
			switch string(lowerKeyword(&buffer, argument)) {
			case "nx":
				parsed.options |= optionIfNoDeadline
			case "xx":
				parsed.options |= optionIfDeadline
			case "gt":
				parsed.options |= optionIfLater
			case "lt":
				parsed.options |= optionIfEarlier
			default:
				return parsed, fmt.Errorf("ERR Unsupported option %s", quoteText(argument, maxQuotedBytes))
			}
		}
		if parsed.hasOption(optionIfNoDeadline) && parsed.options != optionIfNoDeadline {
			return parsed, errors.New("ERR NX and XX, GT or LT options at the same time are not compatible")
		}
		if parsed.hasOption(optionIfLater) && parsed.hasOption(optionIfEarlier) {
			return parsed, errors.New("ERR GT and LT options at the same time are not compatible")
		}
		err := parsed.parseExpiry(spec, arguments[2], unit, math.MinInt64/unit.scale)
		return parsed, err
	}
}

func parseOnExpire(_ *Spec, arguments [][]byte) (instruction, error) {
	key, counter := arguments[1], arguments[2]
	amount, isInteger := integer.ParseCanonical(arguments[3])
	switch {
	case len(counter) > rowformat.MaxKeyBytes:
		return instruction{}, errKeyTooLarge
	case slotmap.GetSlot(key) != slotmap.GetSlot(counter):
		return instruction{}, errCrossSlot
	case string(key) == string(counter):
		return instruction{}, refusal{errors.New("ERR ONEXPIRE needs a counter other than its key")}
	case !isInteger:
		return instruction{}, refusal{errNotInteger}
	}
	return instruction{opcode: opcodeOnExpire, options: optionAmount, words: arguments[1:3], amount: amount}, nil
}

// parseCheck returns only refusals, because a transaction must never run without one of its checks.
func parseCheck(_ *Spec, arguments [][]byte) (instruction, error) {
	parsed := instruction{opcode: opcodeCheck, words: arguments[1:2]}
	last, expectedCount, isInteger := arguments[len(arguments)-1], 4, true
	var buffer [maxKeywordBytes]byte
	switch string(lowerKeyword(&buffer, arguments[2])) {
	case "exists":
		parsed.options, expectedCount = optionIfPresent, 3
	case "absent":
		parsed.options, expectedCount = optionIfAbsent, 3
	case "eq":
		parsed.options, parsed.operand = optionIfEqual, last
	case "ne":
		parsed.options, parsed.operand = optionIfNotEqual, last
	case "ge":
		parsed.options = optionLowerBound
		parsed.lowerBound, isInteger = integer.ParseCanonical(last)
	case "le":
		parsed.options = optionUpperBound
		parsed.upperBound, isInteger = integer.ParseCanonical(last)
	}
	if parsed.options == 0 || len(arguments) != expectedCount {
		return parsed, refusal{errors.New("ERR syntax error, expected CHECK key EXISTS|ABSENT|EQ value|NE value|GE n|LE n")}
	}
	if !isInteger {
		return parsed, refusal{errNotInteger}
	}
	return parsed, nil
}

// parseEcho parses PING and ECHO inside a transaction.
func parseEcho(spec *Spec, arguments [][]byte) (instruction, error) {
	switch len(arguments) {
	case 1:
		return newLiteral([]byte("+PONG\r\n")), nil
	case 2:
		var writer replyWriter
		writer.writeBulk(arguments[1])
		return newLiteral(writer.buffer), nil
	}
	return instruction{}, NewArityError(spec.Name)
}

// CheckDatabaseIndex returns the error of SELECT for any index but 0.
func CheckDatabaseIndex(text []byte) error {
	switch index, isInteger := integer.ParseCanonical(text); {
	case !isInteger:
		return errNotInteger
	case index < math.MinInt32 || index > math.MaxInt32:
		return fmt.Errorf("ERR value is out of range, value must between %d and %d", math.MinInt32, math.MaxInt32) // the text of Redis
	case index != 0:
		return errors.New("ERR DB index is out of range")
	}
	return nil
}

// parseSelect parses SELECT inside a transaction. Its error discards the transaction, whose writes were meant for another database.
func parseSelect(_ *Spec, arguments [][]byte) (instruction, error) {
	if err := CheckDatabaseIndex(arguments[1]); err != nil {
		return instruction{}, refusal{err}
	}
	return newLiteral([]byte(replyOK)), nil
}

// parseUnwatch parses UNWATCH inside a transaction, where it has no effect.
func parseUnwatch(*Spec, [][]byte) (instruction, error) { return newLiteral([]byte(replyOK)), nil }
