package rowformat

import (
	"cmp"
	"fmt"
	"slices"
)

// LongValueBytes is the length from which a value stays in the store until a command reads it.
const LongValueBytes = 4 << 10

// LargeValue is a long value apart from its record, so that a command that does not read the value never copies it.
// The value is the first StoredLength bytes of the value in the store's row, followed by Suffix. Successive
// versions of a key share the array of Suffix: only the latest version appends to it.
type LargeValue struct {
	StoredLength int
	Suffix       []byte
}

// GetLength returns the length of the value, or 0 if b is nil.
func (b *LargeValue) GetLength() int {
	if b == nil {
		return 0
	}
	return b.StoredLength + len(b.Suffix)
}

// SplitRow returns the head and the LargeValue of a row of the store, neither of which aliases encoded.
// It returns encoded and nil unless the row is a record whose string has LongValueBytes.
func SplitRow(storageKey string, encoded []byte) ([]byte, *LargeValue) {
	var stored Record
	if len(encoded) < LongValueBytes || storageKey[0] != RowRecord || stored.DecodeRecord(encoded) != nil || len(stored.Value) < LongValueBytes || stored.Type != TypeString {
		return encoded, nil
	}
	largeValue := &LargeValue{StoredLength: len(stored.Value)}
	stored.Value = nil
	return stored.AppendTo(nil), largeValue
}

// JoinRow returns the whole row of head and b. storedRow is ignored if b.StoredLength is 0.
func (b *LargeValue) JoinRow(head, storedRow []byte) ([]byte, error) {
	var joined Record
	prefix, err := DecodeValuePrefix(storedRow, b.StoredLength)
	if err = cmp.Or(err, joined.DecodeRecord(head)); err != nil {
		return nil, err
	}
	joined.Value = ConcatenateBytes(prefix, b.Suffix)
	return joined.AppendTo(nil), nil
}

// ConcatenateBytes copies only if both arguments have content.
func ConcatenateBytes(prefix, suffix []byte) []byte {
	if len(prefix) == 0 {
		return suffix
	}
	return append(slices.Clip(prefix), suffix...)
}

// DecodeValuePrefix returns the first length bytes of the value in storedRow.
func DecodeValuePrefix(storedRow []byte, length int) ([]byte, error) {
	if length == 0 {
		return nil, nil
	}
	var stored Record
	if err := stored.DecodeRecord(storedRow); err != nil {
		return nil, err
	}
	if len(stored.Value) < length {
		return nil, fmt.Errorf("the stored value has %d bytes, expected at least %d", len(stored.Value), length)
	}
	return stored.Value[:length], nil
}
