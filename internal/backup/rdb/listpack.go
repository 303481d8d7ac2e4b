package rdb

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
)

// readListpack reads a string that holds a listpack, and returns its elements, with each integer in decimal.
func (d *decoder) readListpack() (elements [][]byte) {
	const headerBytes, terminator = 6, 0xff
	data := d.readString()
	for data = data[min(headerBytes, len(data)):]; len(data) > 1; {
		element, size := decodeListpackElement(data)
		if size += countBackwardLengthBytes(data, size); element == nil || size >= len(data) {
			break
		}
		elements, data = append(elements, element), data[size:]
	}
	if len(data) != 1 || data[0] != terminator {
		d.failDecoding(errors.New("a listpack is malformed"))
	}
	return elements
}

// countBackwardLengthBytes returns the size of the number, of 7 bits a byte, that follows an element of elementSize bytes
// at the start of data. Earlier versions of Redis put a zero before the highest number of each size above one byte.
func countBackwardLengthBytes(data []byte, elementSize int) int {
	byteCount := (bits.Len(uint(elementSize)) + 6) / 7
	if elementSize < len(data) && data[elementSize] == 0 {
		byteCount++
	}
	return byteCount
}

// decodeListpackElement returns nil if data, which has at least two bytes, does not start with an element.
func decodeListpackElement(data []byte) (element []byte, size int) {
	var start int
	switch first := data[0]; {
	case first < 0x80:
		return formatInteger(int64(first)), 1
	case first < 0xc0:
		start, size = 1, 1+int(first&0x3f)
	case first < 0xe0:
		return formatInteger(int64(int16(binary.BigEndian.Uint16(data)<<3) >> 3)), 2
	case first < 0xf0:
		start, size = 2, 2+int(binary.BigEndian.Uint16(data)&0xfff)
	case first == 0xf0 && len(data) > 5:
		start, size = 5, 5+int(binary.LittleEndian.Uint32(data[1:]))
	case first > 0xf0 && first <= 0xf4:
		if size = 1 + [...]int{2, 3, 4, 8}[first-0xf1]; size <= len(data) {
			return formatInteger(decodeSigned(data[1:size])), size
		}
	}
	if start == 0 || size > len(data) {
		return nil, 0
	}
	return data[start:size], size
}

// readIntegerSet reads a string that holds integers of one width, and returns them in decimal.
func (d *decoder) readIntegerSet() (elements [][]byte) {
	const headerBytes = 8
	data := d.readString()
	if len(data) < headerBytes || !slices.Contains([]byte{2, 4, 8}, data[0]) || len(data) != headerBytes+int(data[0])*int(binary.LittleEndian.Uint32(data[4:])) {
		d.failDecoding(errors.New("a set of integers is malformed"))
		return nil
	}
	for encoded := range slices.Chunk(data[headerBytes:], int(data[0])) {
		elements = append(elements, formatInteger(decodeSigned(encoded)))
	}
	return elements
}
