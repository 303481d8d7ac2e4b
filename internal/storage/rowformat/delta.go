package rowformat

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// A delta builds a row's value from an earlier one, its base. It has the hash of the value, and then deltaSegments.

const (
	// deltaBlockBytes is the shortest match that EncodeDelta finds.
	deltaBlockBytes = 8
	// maxDeltaResultBytes exceeds the longest row. It bounds the memory that a malformed delta takes.
	maxDeltaResultBytes = 4 * MaxValueBytes
)

// ErrDeltaMismatch means that a delta is malformed, or was encoded for another base.
var ErrDeltaMismatch = errors.New("the delta does not match the stored row")

// deltaSegment appends literal, and then length bytes from offset of the base.
type deltaSegment struct {
	literal        []byte
	offset, length uint32
}

func serializeDeltaSegment(c *codec.Coder, s *deltaSegment) {
	codec.Bytes(c, &s.literal)
	codec.Unsigned(c, &s.offset)
	codec.Unsigned(c, &s.length)
}

// EncodeDelta returns the delta from base to value, in linear time. It can be longer than value.
func EncodeDelta(base, value []byte) []byte {
	encoder, blocks := codec.NewEncoder(nil), newBlockIndex(base)
	codec.Fixed(encoder, new(xxhash.Sum64(value)))
	literalStart, baseEnd := 0, 0
	for start := 0; start+deltaBlockBytes <= len(value); {
		// Most changes overwrite bytes in place, and the index has only one of several equal blocks.
		offset := baseEnd + start - literalStart
		length := countCommonPrefix(base[min(offset, len(base)):], value[start:])
		if length < deltaBlockBytes {
			offset = int(*blocks.findEntry(value[start:]))
			length = countCommonPrefix(base[offset:], value[start:])
		}
		if length < deltaBlockBytes {
			start++
			continue
		}
		for start > literalStart && offset > 0 && base[offset-1] == value[start-1] {
			start, offset, length = start-1, offset-1, length+1
		}
		serializeDeltaSegment(encoder, &deltaSegment{value[literalStart:start], uint32(offset), uint32(length)})
		start += length
		literalStart, baseEnd = start, offset+length
	}
	if literalStart < len(value) {
		serializeDeltaSegment(encoder, &deltaSegment{literal: value[literalStart:]})
	}
	return encoder.GetBytes()
}

// ApplyDelta returns the value that delta was encoded for, in a new buffer, or ErrDeltaMismatch.
func ApplyDelta(base, delta []byte) (value []byte, err error) {
	var expectedHash uint64
	decoder := codec.NewDecoder(delta)
	for codec.Fixed(decoder, &expectedHash); len(decoder.GetBytes()) > 0; {
		var segment deltaSegment
		serializeDeltaSegment(decoder, &segment)
		end := int(segment.offset) + int(segment.length)
		if end > len(base) || len(value) > maxDeltaResultBytes || len(segment.literal)+int(segment.length) == 0 {
			return nil, ErrDeltaMismatch
		}
		value = append(append(value, segment.literal...), base[segment.offset:end]...)
	}
	if decoder.Finish() != nil || xxhash.Sum64(value) != expectedHash {
		return nil, ErrDeltaMismatch
	}
	return value, nil
}

// blockIndex maps the hash of deltaBlockBytes to the first aligned offset with that hash, or to 0. Its length is a power of two.
type blockIndex []uint32

func newBlockIndex(base []byte) blockIndex {
	index := make(blockIndex, 2<<bits.Len(uint(len(base)/deltaBlockBytes)))
	for offset := (len(base)/deltaBlockBytes - 1) * deltaBlockBytes; offset >= 0; offset -= deltaBlockBytes {
		*index.findEntry(base[offset:]) = uint32(offset)
	}
	return index
}

func (b blockIndex) findEntry(block []byte) *uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &b[binary.LittleEndian.Uint64(block)*goldenRatio>>bits.LeadingZeros64(uint64(len(b)-1))]
}

func countCommonPrefix(a, b []byte) (count int) {
	for count < len(a) && count < len(b) && a[count] == b[count] {
		count++
	}
	return count
}

// AcceptsDelta reports whether a slot migration may send the row's value as a delta.
func (r Row) AcceptsDelta() bool {
	return len(r.Value) > 0 && (r.StorageKey[0] == RowRecord || r.StorageKey[0] == RowPage)
}

// GetDeltaBase returns the part of a record or a page that each copy has unchanged. A copy may encode the rest of a record anew.
func (r Row) GetDeltaBase() []byte {
	var stored Record
	if r.StorageKey[0] != RowRecord || stored.DecodeRecord(r.Value) != nil {
		return r.Value
	}
	return stored.Value
}
