// Package codec is the binary encoding of Onetrip's wire and log formats. One function that takes a
// *Coder describes a structure for both directions, so an encoder and its decoder cannot diverge.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Coder appends values to a buffer, or consumes them from one. After a decoding error it yields
// zero values, so callers check once, with Finish.
type Coder struct {
	buffer []byte
	// offset is the bytes of buffer that a decoder has consumed.
	offset     int
	isDecoding bool
	// ClusterVersion is the one that introduced the format version of the coded structure. It selects optional fields.
	ClusterVersion uint8
	err            error
}

// NewEncoder returns a Coder that appends to buffer.
func NewEncoder(buffer []byte) *Coder { return &Coder{buffer: buffer} }

// NewDecoder returns a Coder that consumes input. Decoded byte slices alias input.
func NewDecoder(input []byte) *Coder { return &Coder{buffer: input, isDecoding: true} }

// IsDecoding reports whether the Coder assigns to the values passed to it.
func (c *Coder) IsDecoding() bool { return c.isDecoding }

// GetBytes returns an encoder's output, or a decoder's remaining input.
func (c *Coder) GetBytes() []byte { return c.buffer[c.offset:] }

// GetOffset returns the number of bytes that a decoder has consumed.
func (c *Coder) GetOffset() int { return c.offset }

func (c *Coder) countRemaining() int { return len(c.buffer) - c.offset }

// Fail records a decoding error, unless one is recorded already.
func (c *Coder) Fail(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	c.buffer, c.offset = nil, 0
}

// Finish returns a decoder's first error. Unconsumed input is an error.
func (c *Coder) Finish() error {
	if c.countRemaining() > 0 {
		c.Fail("%d trailing bytes", c.countRemaining())
	}
	return c.err
}

// Unsigned codes value as a varint.
func Unsigned[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, value *T) {
	switch {
	case !c.isDecoding:
		c.appendVarint(uint64(*value))
	case uint(c.offset) < uint(len(c.buffer)) && c.buffer[c.offset] < 0x80:
		*value = T(c.buffer[c.offset])
		c.offset++
	default:
		*value = T(c.readVarint(uint64(^T(0))))
	}
}

func (c *Coder) appendVarint(value uint64) {
	if value < 0x80 {
		c.buffer = append(c.buffer, byte(value))
	} else {
		c.appendLongVarint(value)
	}
}

// appendLongVarint is binary.AppendUvarint, without a loop for the four to eight bytes of a time or an incarnation.
func (c *Coder) appendLongVarint(value uint64) {
	start, size := len(c.buffer), (bits.Len64(value)+6)/7
	if size < 4 || size > 8 || start+size > cap(c.buffer) {
		c.buffer = binary.AppendUvarint(c.buffer, value)
		return
	}
	value = value&0x0fffffff | value<<4&0x0fffffff00000000
	value = value&0x00003fff00003fff | value<<2&0x3fff00003fff0000
	value = value&0x007f007f007f007f | value<<1&0x7f007f007f007f00
	value |= continuationBits >> (8 * (9 - size) & 63)
	c.buffer = c.buffer[:start+size]
	binary.LittleEndian.PutUint32(c.buffer[start:], uint32(value))
	binary.LittleEndian.PutUint32(c.buffer[start+size-4:], uint32(value>>(8*(size-4)&63)))
}

// readVarint fails, and returns 0, for a value above limit.
func (c *Coder) readVarint(limit uint64) uint64 {
	value, size := decodeVarint(c.GetBytes())
	if size <= 0 || value > limit {
		c.Fail("truncated or oversized varint")
		return 0
	}
	c.offset += size
	return value
}

const continuationBits uint64 = 0x8080808080808080

// decodeVarint is binary.Uvarint, without a branch on the length of up to eight bytes.
func decodeVarint(input []byte) (value uint64, size int) {
	if len(input) < 8 {
		return binary.Uvarint(input)
	}
	value = binary.LittleEndian.Uint64(input)
	endBits := ^value & continuationBits
	if endBits == 0 {
		return binary.Uvarint(input)
	}
	value &= endBits ^ (endBits - 1)
	value = value&0x007f007f007f007f | value>>1&0x3f803f803f803f80
	value = value&0x00003fff00003fff | value>>2&0x0fffc0000fffc000
	return value&0x0fffffff | value>>4&0x00fffffff0000000, bits.TrailingZeros64(endBits)/8 + 1
}

// Signed codes value as a zigzag varint of its difference from base.
func Signed[T ~int64](c *Coder, value *T, base T) {
	var zigzag uint64
	switch {
	case !c.isDecoding:
		difference := int64(*value - base)
		c.appendVarint(uint64(difference<<1) ^ uint64(difference>>63))
		return
	case uint(c.offset) < uint(len(c.buffer)) && c.buffer[c.offset] < 0x80:
		zigzag = uint64(c.buffer[c.offset])
		c.offset++
	default:
		zigzag = c.readVarint(math.MaxUint64)
	}
	*value = base + T(int64(zigzag>>1)^-int64(zigzag&1))
}

// Fixed codes value in eight bytes, which is shorter than a varint for hashes and random identifiers.
func Fixed[T ~uint64](c *Coder, value *T) {
	if !c.isDecoding {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, uint64(*value))
		return
	}
	if c.countRemaining() < 8 {
		c.Fail("truncated 8-byte integer")
		*value = 0
		return
	}
	*value, c.offset = T(binary.LittleEndian.Uint64(c.GetBytes())), c.offset+8
}

// Byte codes value in exactly one byte. Below 128, that is the encoding of Unsigned.
func Byte(c *Coder, value *uint8) {
	switch {
	case !c.isDecoding:
		c.buffer = append(c.buffer, *value)
	case c.countRemaining() == 0:
		c.Fail("truncated byte")
		*value = 0
	default:
		*value, c.offset = c.buffer[c.offset], c.offset+1
	}
}

// Bool codes value in one byte.
func Bool(c *Coder, value *bool) { Flags(c, value) }

// Flags codes up to seven values in one byte, the first in the lowest bit.
func Flags(c *Coder, values ...*bool) {
	var encoded uint8
	for index, value := range values {
		if *value {
			encoded |= 1 << index
		}
	}
	Unsigned(c, &encoded)
	if c.isDecoding {
		for index, value := range values {
			*value = encoded&(1<<index) != 0
		}
	}
}

// Length codes the element count of a sequence whose elements each take at least one byte.
func Length(c *Coder, length int) int {
	count := uint64(length)
	Unsigned(c, &count)
	if c.isDecoding && count > uint64(c.countRemaining()) {
		c.Fail("length %d exceeds the %d remaining bytes", count, c.countRemaining())
		return 0
	}
	return int(count)
}

// Bytes codes value with a length prefix.
func Bytes(c *Coder, value *[]byte) {
	if !c.isDecoding {
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*value))), *value...)
		return
	}
	if start := c.offset + 1; start <= len(c.buffer) && c.buffer[c.offset] < 0x80 {
		if end := start + int(c.buffer[c.offset]); end <= len(c.buffer) {
			*value, c.offset = c.buffer[start:end:end], end
			return
		}
	}
	RawBytes(c, value, Length(c, 0))
}

// RawBytes codes value, whose length the caller has coded. It returns those bytes of the input or output.
func RawBytes(c *Coder, value *[]byte, length int) []byte {
	if !c.isDecoding {
		c.buffer = append(c.buffer, *value...)
		return c.buffer[len(c.buffer)-length:]
	}
	if length > c.countRemaining() {
		c.Fail("truncated string of %d bytes", length)
		length = 0
	}
	c.offset += length
	decoded := c.buffer[c.offset-length : c.offset : c.offset]
	*value = decoded
	return decoded
}

// String codes value with a length prefix.
func String(c *Coder, value *string) {
	encoded := []byte(*value)
	Bytes(c, &encoded)
	if c.isDecoding {
		*value = string(encoded)
	}
}

// Slice codes the length of values, then each element with serializeElement.
func Slice[T any](c *Coder, values *[]T, serializeElement func(*Coder, *T)) {
	length := Length(c, len(*values))
	if c.isDecoding {
		*values = nil
		if length > 0 {
			*values = make([]T, length)
		}
	}
	for index := 0; index < length && c.err == nil; index++ {
		serializeElement(c, &(*values)[index])
	}
}

// Optional codes whether *value is nil and, if it is not, the element with serializeElement.
func Optional[T any](c *Coder, value **T, serializeElement func(*Coder, *T)) {
	isPresent := *value != nil
	Bool(c, &isPresent)
	if !isPresent {
		return
	}
	if c.isDecoding {
		*value = new(T)
	}
	serializeElement(c, *value)
}

// Version codes a format version, and fails a decoder that finds any other than expected.
func Version(c *Coder, formatName string, expected uint8) {
	version := expected
	Unsigned(c, &version)
	if version != expected {
		c.Fail("%s has format version %d; this binary reads version %d", formatName, version, expected)
	}
}
