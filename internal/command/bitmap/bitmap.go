// Package bitmap has the commands that treat a string as an array of bits. Bit 0 is the highest bit of the first byte.
package bitmap

import (
	"errors"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	maxBitCount = 8 * rowformat.MaxValueBytes
	// redisBitCount is the offset from which Redis itself refuses.
	redisBitCount = 1 << 32
)

var (
	errOffset = registry.Refuse(errors.New("ERR bit offset is not an integer or out of range"))
	errBit    = registry.Refuse(errors.New("ERR bit is not an integer or out of range"))
)

// Family registers the commands.
var Family = registry.Family{Commands: []*registry.Spec{
	newRewritingSpec("setbit", 4, runSetBit, estimateSetBitLength),
	newRewritingSpec("bitfield", -2, runBitField, estimateBitFieldLength),
	registry.NewSpec("bitop", -4, "write denyoom", registry.KeyRange{FirstKey: 2, LastKey: -1, KeyStep: 1}, runOperation),
	registry.NewSpec("getbit", 3, "readonly fast", registry.OneKey, runGetBit),
	registry.NewSpec("bitfield_ro", -2, "readonly fast", registry.OneKey, runReadOnlyBitField),
	registry.NewSpec("bitcount", -2, "readonly", registry.OneKey, runCount),
	registry.NewSpec("bitpos", -3, "readonly", registry.OneKey, runPosition),
}}

func newRewritingSpec(name string, arity int, run registry.RunFunction, estimateLength func([][]byte) int) *registry.Spec {
	spec := registry.NewSpec(name, arity, "write denyoom", registry.OneKey, run)
	spec.Traits, spec.EstimateLength = registry.TraitRewritesValue, estimateLength
	return spec
}

// field is an integer of width bits that starts at a bit offset.
type field struct {
	offset, width int
	isSigned      bool
}

// parseOffset returns the bit offset for an argument that counts units of scale bits.
func parseOffset(argument []byte, scale int) (int, error) {
	value, isInteger := integer.ParseCanonical(argument)
	if !isInteger || value < 0 || int(value) > (redisBitCount-1)/scale {
		return 0, errOffset
	}
	return int(value) * scale, nil
}

// getEndByte returns the least length of a value that contains the field.
func (f field) getEndByte() int { return (f.offset + f.width + 7) / 8 }

// readField takes the bits beyond value as 0.
func (f field) readField(value []byte) int64 {
	var content int64
	for offset := f.offset; offset < f.offset+f.width; offset++ {
		if content <<= 1; offset/8 < len(value) {
			content |= int64(value[offset/8] >> (7 - offset%8) & 1)
		}
	}
	return f.wrapInteger(content)
}

func (f field) writeField(value []byte, content int64) {
	for offset := f.offset + f.width - 1; offset >= f.offset; offset, content = offset-1, content>>1 {
		shift := 7 - offset%8
		value[offset/8] = value[offset/8]&^(1<<shift) | byte(content&1)<<shift
	}
}

// wrapInteger returns the field's value for the low bits of content.
func (f field) wrapInteger(content int64) int64 {
	if unusedCount := 64 - f.width; f.isSigned {
		return content << unusedCount >> unusedCount
	}
	return content & (1<<f.width - 1)
}

// copyValue returns a copy of the key's value, padded with zero bytes to minLength.
func copyValue(key registry.Key, minLength int) []byte {
	value := make([]byte, max(key.GetLength(), minLength))
	copy(value, key.LoadValue())
	return value
}

// runSetBit runs SETBIT key offset 0|1.
func runSetBit(tx registry.Transaction, arguments [][]byte) error {
	offset, err := parseOffset(arguments[2], 1)
	bit, isInteger := integer.ParseCanonical(arguments[3])
	switch {
	case err != nil:
		return err
	case !isInteger || bit&^1 != 0:
		return errBit
	case offset >= maxBitCount:
		return registry.ErrValueTooLarge
	}
	key, err := registry.LoadString(tx, arguments[1])
	if err != nil {
		return err
	}
	target := field{offset: offset, width: 1}
	value := copyValue(key, target.getEndByte())
	previous := target.readField(value)
	if previous != bit || len(value) > key.GetLength() {
		target.writeField(value, bit)
		key.UpdateValue(value)
		key.ReportEvent(feed.ClassString, "setbit")
	}
	tx.GetReply().WriteInteger(previous)
	return nil
}

func estimateSetBitLength(arguments [][]byte) int {
	if offset, err := parseOffset(arguments[2], 1); err == nil && offset < maxBitCount {
		return offset/8 + 1
	}
	return 0
}

// runGetBit runs GETBIT key offset.
func runGetBit(tx registry.Transaction, arguments [][]byte) error {
	offset, err := parseOffset(arguments[2], 1)
	if err != nil {
		return err
	}
	key, err := registry.LoadString(tx, arguments[1])
	if err == nil {
		tx.GetReply().WriteInteger(field{offset: offset, width: 1}.readField(key.LoadValue()))
	}
	return err
}
