package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// record has a field for each function of the package.
type record struct {
	Small    uint8
	Time     int64
	Hash     uint64
	IsSet    bool
	Payload  []byte
	Name     string
	Counts   []uint64
	Optional *uint64
}

func serializeRecord(c *Coder, r *record) {
	Version(c, "record", 2)
	Unsigned(c, &r.Small)
	Signed(c, &r.Time, 1000)
	Fixed(c, &r.Hash)
	Bool(c, &r.IsSet)
	Bytes(c, &r.Payload)
	String(c, &r.Name)
	Slice(c, &r.Counts, Unsigned[uint64])
	Optional(c, &r.Optional, Unsigned[uint64])
}

func encodeRecord(r record) []byte {
	encoder := NewEncoder(nil)
	serializeRecord(encoder, &r)
	return encoder.GetBytes()
}

func decodeRecord(input []byte) (record, error) {
	var r record
	decoder := NewDecoder(input)
	serializeRecord(decoder, &r)
	return r, decoder.Finish()
}

var (
	sampleRecord   = record{200, 998, 0x0102, true, []byte("xy"), "n", []uint64{1, 300}, new(uint64(7))}
	sampleEncoding = []byte{2, 0xC8, 1, 3, 2, 1, 0, 0, 0, 0, 0, 0, 1, 2, 'x', 'y', 1, 'n', 2, 1, 0xAC, 2, 1, 7}
)

func TestEncodingIsStable(t *testing.T) {
	if actual := encodeRecord(sampleRecord); !bytes.Equal(actual, sampleEncoding) {
		t.Errorf("encoding = %v, expected %v", actual, sampleEncoding)
	}
}

func TestDecodeInvertsEncode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.Make[record]().Draw(t, "record")
		// An empty byte slice decodes as non-nil, and any other empty slice as nil.
		expected.Payload, expected.Counts = append([]byte{}, expected.Payload...), append([]uint64(nil), expected.Counts...)
		if actual, err := decodeRecord(encodeRecord(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

func TestDecodeRejectsEveryTruncation(t *testing.T) {
	for length := range sampleEncoding {
		if _, err := decodeRecord(sampleEncoding[:length]); !errors.Is(err, ErrMalformed) {
			t.Errorf("length %d: error = %v, expected ErrMalformed", length, err)
		}
	}
}

func TestDecodeNamesFirstError(t *testing.T) {
	for expected, input := range map[string][]byte{
		"record has format version 3; this binary reads version 2": {3},
		"oversized varint":         {2, 0x80, 2},
		"truncated 8-byte integer": {2, 0, 0, 1},
		"length 4294967295":        append(bytes.Clone(sampleEncoding[:18]), 0xFF, 0xFF, 0xFF, 0xFF, 0x0F),
		"1 trailing bytes":         append(bytes.Clone(sampleEncoding), 0),
	} {
		if _, err := decodeRecord(input); !errors.Is(err, ErrMalformed) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

func TestAppendToDecodedBytesPreservesInput(t *testing.T) {
	input := bytes.Clone(sampleEncoding)
	decoded, err := decodeRecord(input)
	decoded.Payload = append(decoded.Payload, 'z')
	if err != nil || string(decoded.Payload) != "xyz" || !bytes.Equal(input, sampleEncoding) {
		t.Errorf("payload %q, error %v, input %v; expected xyz and unchanged input", decoded.Payload, err, input)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sampleEncoding)
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := decodeRecord(input)
		if errors.Is(err, ErrMalformed) {
			return
		}
		if again, err := decodeRecord(encodeRecord(decoded)); err != nil || !reflect.DeepEqual(again, decoded) {
			t.Errorf("decoded %+v, %v; expected %+v", again, err, decoded)
		}
	})
}

func TestDecodeVarintEqualsTheLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		suffix := rapid.SliceOfN(rapid.Byte(), 0, 12).Draw(t, "suffix")
		inputs := [][]byte{suffix}
		for value := rapid.Uint64().Draw(t, "value")*0x9e3779b97f4a7c15 | 1<<63; value > 0; value >>= 1 {
			inputs = append(inputs, append(binary.AppendUvarint(nil, value), suffix...))
		}
		for _, input := range inputs {
			expected, expectedSize := binary.Uvarint(input)
			if value, size := decodeVarint(input); value != expected || size != expectedSize {
				t.Fatalf("%x decodes to %d in %d bytes; expected %d in %d", input, value, size, expected, expectedSize)
			}
		}
	})
}

func TestVarintEncodingMatchesTheLibraryAndKeepsSpareCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for value := rapid.Uint64().Draw(t, "value")*0x9e3779b97f4a7c15 | 1<<63; value > 0; value >>= 1 {
			actual, expected := bytes.Repeat([]byte{0xaa}, 16), bytes.Repeat([]byte{0xaa}, 16)
			encoder := NewEncoder(actual[:1])
			if Unsigned(encoder, &value); len(encoder.GetBytes()) != len(binary.AppendUvarint(expected[:1], value)) || !bytes.Equal(actual, expected) {
				t.Fatalf("%d leaves the buffer %x, expected %x", value, actual, expected)
			}
		}
	})
}
