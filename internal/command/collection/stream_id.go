package collection

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// StreamID identifies and orders the entries of a stream.
type StreamID struct{ Milliseconds, Sequence uint64 }

// MaxStreamID is the highest StreamID.
var MaxStreamID = StreamID{math.MaxUint64, math.MaxUint64}

const streamIDBytes = 16

// CompareTo returns -1, 0 or 1, as cmp.Compare does.
func (id StreamID) CompareTo(other StreamID) int {
	return cmp.Or(cmp.Compare(id.Milliseconds, other.Milliseconds), cmp.Compare(id.Sequence, other.Sequence))
}

// IsBefore reports whether id is lower than other.
func (id StreamID) IsBefore(other StreamID) bool { return id.CompareTo(other) < 0 }

// IsZero reports whether id is 0-0, which no entry has.
func (id StreamID) IsZero() bool { return id == StreamID{} }

// GetNext returns the successor of id. That of MaxStreamID is zero.
func (id StreamID) GetNext() StreamID {
	if id.Sequence++; id.Sequence == 0 {
		id.Milliseconds++
	}
	return id
}

// GetPrevious inverts GetNext.
func (id StreamID) GetPrevious() StreamID {
	if id.Sequence--; id.Sequence == math.MaxUint64 {
		id.Milliseconds--
	}
	return id
}

// AppendDecimal appends "milliseconds-sequence".
func (id StreamID) AppendDecimal(buffer []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(buffer, id.Milliseconds, 10), '-'), id.Sequence, 10)
}

func (id StreamID) String() string { return string(id.AppendDecimal(nil)) }

// MarshalText implements encoding.TextMarshaler.
func (id StreamID) MarshalText() ([]byte, error) { return id.AppendDecimal(nil), nil }

// UnmarshalText inverts MarshalText. It accepts none of the short forms of commands.
func (id *StreamID) UnmarshalText(text []byte) error {
	first, second, _ := bytes.Cut(text, []byte("-"))
	milliseconds, firstErr := strconv.ParseUint(string(first), 10, 64)
	sequence, secondErr := strconv.ParseUint(string(second), 10, 64)
	if cmp.Or(firstErr, secondErr) != nil {
		return fmt.Errorf("stream ID %.64q does not have the form milliseconds-sequence", text)
	}
	*id = StreamID{milliseconds, sequence}
	return nil
}

// appendOrdered appends streamIDBytes bytes that sort as the IDs do.
func (id StreamID) appendOrdered(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, id.Milliseconds), id.Sequence)
}

func serializeStreamID(c *codec.Coder, id *StreamID) {
	codec.Unsigned(c, &id.Milliseconds)
	codec.Unsigned(c, &id.Sequence)
}
