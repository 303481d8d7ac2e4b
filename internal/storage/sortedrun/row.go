// Package sortedrun implements immutable sequences of rows in key order, in memory and in files, and merges them.
//
// A layer is the difference between two states of a store. A stack of layers, oldest first, is a state: the newest
// version of each key counts. Consecutive layers merge into one without regard to the others.
package sortedrun

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrCorrupted reports that a file has other content than was written.
var ErrCorrupted = errors.New("corrupted row file")

// Row is one version of a key. A deleted row is a tombstone, and has no value.
type Row struct {
	Key, Value []byte
	// ReplacedSize estimates the bytes of the version that the older layers yield. It may be 0 only if they yield none.
	ReplacedSize uint32
	IsDeleted    bool
	// isExternal means that Value is the encoded extent of the value in the row's file.
	isExternal bool
}

// UnknownSize is the size of a row that may exist. A caller replaces it by an estimate before it writes the Row.
const UnknownSize uint32 = math.MaxUint32

// MeasureRow returns about the bytes of a row on disk, which is not 0.
func MeasureRow(keySize, valueSize int) uint32 {
	const headerSize = 3
	return uint32(headerSize + keySize + valueSize)
}

// HasEffect is false for a tombstone that hides nothing.
func (r *Row) HasEffect() bool { return !r.IsDeleted || r.ReplacedSize > 0 }

// A row is three varints, its key and its value. The varints are the key's size, a value code and ReplacedSize.
const (
	deletedCode = iota
	externalCode
	// firstSizeCode is added to the size of any other value.
	firstSizeCode

	maxRowHeaderSize = 3 * binary.MaxVarintLen32
)

// ComputeMaxSize bounds the encoding of a row.
func ComputeMaxSize(keySize, valueSize int) int { return maxRowHeaderSize + keySize + valueSize }

func appendRow(buffer []byte, row *Row) []byte {
	value, code := row.Value, uint64(firstSizeCode+len(row.Value))
	if row.IsDeleted {
		value, code = nil, deletedCode
	} else if row.isExternal {
		code = externalCode
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(row.Key)))
	buffer = binary.AppendUvarint(buffer, code)
	buffer = binary.AppendUvarint(buffer, uint64(row.ReplacedSize))
	return append(append(buffer, row.Key...), value...)
}

// blockReader iterates over the rows of a block. Advancing writes no pointer, so it needs no write barrier.
type blockReader struct {
	block                      []byte
	keyStart, keyEnd, valueEnd int
	valueCode, replacedSize    uint32
}

func (r *blockReader) hasNext() bool { return r.valueEnd < len(r.block) }

// readNext reports false at the end of the block, and for a malformed row.
func (r *blockReader) readNext() bool {
	var fields [3]uint32
	offset := r.valueEnd
	if rest := r.block[offset:]; len(rest) >= len(fields) && rest[0]|rest[1]|rest[2] < 0x80 {
		fields, offset = [...]uint32{uint32(rest[0]), uint32(rest[1]), uint32(rest[2])}, offset+len(fields)
	} else {
		for index := range fields {
			field, size := binary.Uvarint(r.block[offset:])
			if size <= 0 || field > math.MaxUint32 {
				return false
			}
			fields[index], offset = uint32(field), offset+size
		}
	}
	valueSize := max(int(fields[1])-firstSizeCode, 0)
	if fields[1] == externalCode {
		valueSize = encodedExtentSize
	}
	keyEnd := offset + int(fields[0])
	if keyEnd+valueSize > len(r.block) {
		return false
	}
	r.keyStart, r.keyEnd, r.valueEnd, r.valueCode, r.replacedSize = offset, keyEnd, keyEnd+valueSize, fields[1], fields[2]
	return true
}

func (r *blockReader) getKey() []byte { return r.block[r.keyStart:r.keyEnd:r.keyEnd] }

func (r *blockReader) loadRow(row *Row) {
	row.Key, row.Value = r.getKey(), r.block[r.keyEnd:r.valueEnd:r.valueEnd]
	row.ReplacedSize, row.IsDeleted, row.isExternal = r.replacedSize, r.valueCode == deletedCode, r.valueCode == externalCode
}
