package bitmap

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/vurelia/onetrip/internal/command/registry"
)

var errSearchedBit = registry.Refuse(errors.New("ERR The bit argument must be 1 or 0.")) //nolint:revive,staticcheck // the text of Redis

// bitRange is the inclusive range of BITCOUNT or BITPOS. A negative bound counts from the end.
type bitRange struct {
	start, end, unitBits int64
}

// parseRange parses [start [end [BYTE|BIT]]].
func parseRange(options [][]byte) (parsed bitRange, err error) {
	if len(options) > 3 {
		return parsed, registry.ErrBadOption
	}
	var startErr, unitErr, endErr error
	if parsed = (bitRange{end: -1, unitBits: 8}); len(options) > 0 {
		parsed.start, startErr = registry.ParseInteger(options[0])
	}
	if len(options) > 1 {
		parsed.end, endErr = registry.ParseInteger(options[1])
	}
	if len(options) > 2 && registry.IsKeyword(options[2], "bit") {
		parsed.unitBits = 1
	} else if len(options) > 2 && !registry.IsKeyword(options[2], "byte") {
		unitErr = registry.ErrBadOption
	}
	return parsed, cmp.Or(startErr, unitErr, endErr)
}

// resolveBits returns the offsets of the first and last bit within a value of length bytes. first exceeds last if there is none.
func (r bitRange) resolveBits(length int) (first, last int) {
	unitCount := int64(length) * 8 / r.unitBits
	if r.start < 0 {
		r.start = max(r.start+unitCount, 0)
	}
	if r.end < 0 {
		r.end = max(r.end+unitCount, 0)
	}
	return int(min(r.start, unitCount) * r.unitBits), int((min(r.end, unitCount-1)+1)*r.unitBits - 1)
}

func countOnes(value []byte) (count int) {
	for ; len(value) >= 8; value = value[8:] {
		count += bits.OnesCount64(binary.LittleEndian.Uint64(value))
	}
	for _, content := range value {
		count += bits.OnesCount8(content)
	}
	return count
}

// runCount runs BITCOUNT key [start end [BYTE|BIT]].
func runCount(tx registry.Transaction, arguments [][]byte) error {
	if len(arguments) == 3 || len(arguments) > 5 {
		return registry.ErrBadOption
	}
	_, boundErr := parseRange(arguments[2:min(len(arguments), 4)]) // Unlike BITPOS, it checks end before the unit.
	requested, err := parseRange(arguments[2:])
	if err = cmp.Or(boundErr, err); err != nil {
		return err
	}
	key, err := registry.LoadString(tx, arguments[1])
	if err != nil {
		return err
	}
	count, isReversed := 0, requested.start < 0 && requested.start > requested.end
	if first, last := requested.resolveBits(key.GetLength()); first <= last && !isReversed {
		value := key.LoadValue()[first/8 : last/8+1]
		count = countOnes(value) - bits.OnesCount8(value[0]>>(8-first%8)) - bits.OnesCount8(value[len(value)-1]<<(last%8+1))
	}
	tx.GetReply().WriteInteger(int64(count))
	return nil
}

// findBit returns the first offset from first to last at which value has bit, or -1.
func findBit(value []byte, bit int64, first, last int) int {
	skippedByte := byte(bit - 1)
	for offset := first; offset <= last; offset++ {
		if value[offset/8] == skippedByte {
			offset |= 7
		} else if (field{offset: offset, width: 1}).readField(value) == bit {
			return offset
		}
	}
	return -1
}

// runPosition runs BITPOS key bit [start [end [BYTE|BIT]]].
func runPosition(tx registry.Transaction, arguments [][]byte) error {
	bit, err := registry.ParseInteger(arguments[2])
	if bit&^1 != 0 {
		err = errSearchedBit
	}
	requested, rangeErr := parseRange(arguments[3:])
	key, typeErr := registry.LoadString(tx, arguments[1])
	if err = cmp.Or(err, rangeErr, typeErr); err != nil {
		return err
	}
	first, last := requested.resolveBits(key.GetLength())
	offset := findBit(key.LoadValue(), bit, first, last)
	if isPadded := len(arguments) < 5 && first <= last || !key.Exists(); offset < 0 && bit == 0 && isPadded {
		offset = 8 * key.GetLength()
	}
	tx.GetReply().WriteInteger(int64(offset))
	return nil
}
