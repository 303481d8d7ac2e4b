package bitmap

import (
	"bytes"
	"errors"
	"math"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var (
	//nolint:revive,staticcheck // the text of Redis
	errFieldType    = registry.Refuse(errors.New("ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is."))
	errOverflowMode = registry.Refuse(errors.New("ERR Invalid OVERFLOW type specified"))
	errNotReadOnly  = registry.Refuse(errors.New("ERR BITFIELD_RO only supports the GET subcommand"))
)

type overflowMode int

const (
	overflowWrap overflowMode = iota
	overflowSaturate
	overflowFail
)

var overflowNames = []string{overflowWrap: "wrap", overflowSaturate: "sat", overflowFail: "fail"}

// subcommand is one GET, SET or INCRBY of BITFIELD.
type subcommand struct {
	field
	isWrite, isIncrement bool
	operand              int64
	overflow             overflowMode
}

// parseField parses a type such as i16, and an offset that counts bits, or fields after '#'.
func parseField(typeName, offset []byte) (parsed field, err error) {
	width, _ := integer.ParseCanonical(typeName[min(1, len(typeName)):])
	parsed.width, parsed.isSigned = int(width), bytes.HasPrefix(typeName, []byte("i"))
	if width < 1 || width > 64 || !parsed.isSigned && (typeName[0] != 'u' || width == 64) {
		return parsed, errFieldType
	}
	scale := 1
	if index, countsFields := bytes.CutPrefix(offset, []byte("#")); countsFields {
		offset, scale = index, parsed.width
	}
	parsed.offset, err = parseOffset(offset, scale)
	return parsed, err
}

// parseSubcommands also returns the length that the writes need, which is 0 if there is none.
func parseSubcommands(words [][]byte) (subcommands []subcommand, writtenLength int, err error) {
	for overflow := overflowWrap; len(words) > 0; {
		if len(words) > 1 && registry.IsKeyword(words[0], "overflow") {
			if overflow = overflowMode(registry.FindKeyword(words[1], overflowNames)); overflow < 0 {
				return nil, 0, errOverflowMode
			}
			words = words[2:]
			continue
		}
		next, wordCount := subcommand{overflow: overflow, isIncrement: registry.IsKeyword(words[0], "incrby")}, 3
		if next.isWrite = next.isIncrement || registry.IsKeyword(words[0], "set"); next.isWrite {
			wordCount++
		}
		if len(words) < wordCount || !next.isWrite && !registry.IsKeyword(words[0], "get") {
			return nil, 0, registry.ErrBadOption
		}
		if next.field, err = parseField(words[1], words[2]); err == nil && next.isWrite {
			next.operand, err = registry.ParseInteger(words[3])
			writtenLength = max(writtenLength, next.getEndByte())
		}
		if err != nil {
			return nil, 0, err
		}
		subcommands, words = append(subcommands, next), words[wordCount:]
	}
	if writtenLength > rowformat.MaxValueBytes {
		return nil, 0, registry.ErrValueTooLarge
	}
	return subcommands, writtenLength, nil
}

func estimateBitFieldLength(arguments [][]byte) int {
	_, writtenLength, _ := parseSubcommands(arguments[2:])
	return writtenLength
}

// computeContent returns what a write stores in a field that has previous. isValid is false if OVERFLOW FAIL applies.
func (s subcommand) computeContent(previous int64) (content int64, isValid bool) {
	minimum, maximum := int64(0), int64(1)<<s.width-1
	if s.isSigned {
		minimum, maximum = -1<<(s.width-1), 1<<(s.width-1)-1
	}
	if !s.isIncrement {
		previous = 0
	}
	sum, isExact := integer.AddSaturating(previous, s.operand)
	if !s.isIncrement && !s.isSigned && sum < 0 { // Redis takes this operand as a large unsigned number.
		sum, isExact = math.MaxInt64, false
	}
	if s.overflow == overflowWrap {
		return s.wrapInteger(previous + s.operand), true
	}
	content = min(max(sum, minimum), maximum)
	return content, s.overflow == overflowSaturate || isExact && content == sum
}

// applySubcommand writes one element of the reply, and reports whether it has modified value.
func (s subcommand) applySubcommand(value []byte, reply *registry.Reply) (isModified bool) {
	previous := s.readField(value)
	if !s.isWrite {
		reply.WriteInteger(previous)
		return false
	}
	content, isValid := s.computeContent(previous)
	switch {
	case !isValid:
		reply.WriteConstant(resp.Null)
		return false
	case s.isIncrement:
		reply.WriteInteger(content)
	default:
		reply.WriteInteger(previous)
	}
	s.writeField(value, content)
	return content != previous
}

func runBitField(tx registry.Transaction, arguments [][]byte) error {
	return runSubcommands(tx, arguments, true)
}

func runReadOnlyBitField(tx registry.Transaction, arguments [][]byte) error {
	return runSubcommands(tx, arguments, false)
}

func runSubcommands(tx registry.Transaction, arguments [][]byte, allowsWrites bool) error {
	subcommands, writtenLength, err := parseSubcommands(arguments[2:])
	if err != nil {
		return err
	} else if writtenLength > 0 && !allowsWrites {
		return errNotReadOnly
	}
	key, err := registry.LoadString(tx, arguments[1])
	if err != nil {
		return err
	}
	value, isModified := copyValue(key, writtenLength), writtenLength > key.GetLength()
	tx.GetReply().WriteArrayHeader(len(subcommands))
	for _, next := range subcommands {
		isModified = next.applySubcommand(value, tx.GetReply()) || isModified
	}
	if isModified {
		key.UpdateValue(value)
		key.ReportEvent(feed.ClassString, "setbit")
	}
	return nil
}
