package command

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/vurelia/onetrip/internal/slotmap"
)

// SlotRange is the hash slots from First up to, but excluding, End.
type SlotRange struct{ First, End uint16 }

// RangeRead is a DBSIZE or a SCAN that can be limited to a SlotRange.
type RangeRead struct{ read instruction }

// ParseRangeRead parses a command of ClassPartitionRead.
func ParseRangeRead(spec *Spec, arguments [][]byte) (RangeRead, error) {
	read, err := parseCommand(spec, arguments)
	return RangeRead{read}, err
}

// IsContinuation reports whether the command is a SCAN with a cursor other than 0.
func (r RangeRead) IsContinuation() bool { return r.read.amount != 0 }

// HasCursorOutside reports whether the command is a SCAN that continues at a slot outside slots.
func (r RangeRead) HasCursorOutside(slots SlotRange) bool {
	slot := cursor(r.read.amount).getSlot()
	return r.IsContinuation() && (slot < slots.First || slot >= slots.End)
}

// FindTagSlot returns the slot of the hash tag in the pattern of a SCAN, if the tag precedes every special character.
func (r RangeRead) FindTagSlot() (slot uint16, hasTag bool) {
	prefix := r.read.operand
	if index := bytes.IndexAny(prefix, `*?[\`); index >= 0 {
		prefix = prefix[:index]
	}
	_, rest, _ := bytes.Cut(prefix, []byte("{"))
	return GetSlot(prefix), bytes.IndexByte(rest, '}') > 0
}

// CompileForSlots returns the operation that reads slots, whose reply must pass through ConvertReply. If nothing
// remains to be read, it returns emptyReply instead.
func (r RangeRead) CompileForSlots(slots SlotRange) (operation Operation, emptyReply []byte) {
	read := r.read
	switch {
	case read.opcode == opcodeScan:
		read.options |= optionLowerBound
		read.amount, read.lowerBound = max(read.amount, int64(slots.First)<<32), int64(slots.End)<<32
		if read.amount >= read.lowerBound {
			return Operation{}, append(encodePagePrefix(0), "*0\r\n"...)
		}
	case slots.First == slots.End:
		return Operation{}, []byte(":0\r\n")
	default:
		read.options, read.operand = optionPattern, slotmap.Table{{First: slots.First, Last: slots.End - 1, Version: 1}}.AppendEncoding(nil)
	}
	compiled := program{instructions: []instruction{read}}
	return compiled.buildOperation(KindPartitionRead, cursor(read.amount).getSlot(), nil), nil
}

// ConvertReply replaces a SCAN cursor at the end of the range by 0, and returns any other reply unchanged.
func (s SlotRange) ConvertReply(reply []byte) []byte {
	if keys, isLastPage := bytes.CutPrefix(reply, encodePagePrefix(cursor(s.End)<<32)); isLastPage {
		return slices.Concat(encodePagePrefix(0), keys)
	}
	return reply
}

// encodePagePrefix returns the part of a reply to SCAN that precedes its array of keys.
func encodePagePrefix(next cursor) []byte {
	digits := strconv.FormatUint(uint64(next), 10)
	return fmt.Appendf(nil, "*2\r\n$%d\r\n%s\r\n", len(digits), digits)
}
