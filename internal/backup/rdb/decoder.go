package rdb

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"slices"
	"strconv"
)

// checksumTable is that of the Jones polynomial, in reversed bit order.
var checksumTable = crc64.MakeTable(0x95ac9329ac4bc9b5)

// allocationStep bounds the memory that a declared length reserves before its bytes have arrived.
const allocationStep = 1 << 20

// decoder reads the primitive values of a snapshot. After the first error, each method returns zeros.
type decoder struct {
	input    *bufio.Reader
	checksum uint64
	isValkey bool
	err      error
	buffer   [16]byte
}

func (d *decoder) failDecoding(err error) { d.err = cmp.Or(d.err, err) }

func (d *decoder) fillBuffer(buffer []byte) {
	if d.err == nil {
		if _, d.err = io.ReadFull(d.input, buffer); errors.Is(d.err, io.EOF) {
			d.err = io.ErrUnexpectedEOF
		}
	}
	if d.err != nil {
		clear(buffer)
	}
	d.checksum = ^crc64.Update(^d.checksum, checksumTable, buffer) // Unlike hash/crc64, Redis inverts neither end.
}

// readFixed returns bytes that are valid until the next read.
func (d *decoder) readFixed(byteCount int) []byte {
	d.fillBuffer(d.buffer[:byteCount])
	return d.buffer[:byteCount]
}

func (d *decoder) readByte() byte { return d.readFixed(1)[0] }

func (d *decoder) readTime() int64 { return int64(binary.LittleEndian.Uint64(d.readFixed(8))) }

func (d *decoder) readBytes(byteCount uint64) (data []byte) {
	for data = []byte{}; uint64(len(data)) < byteCount && d.err == nil; {
		start, step := len(data), int(min(byteCount-uint64(len(data)), allocationStep))
		data = slices.Grow(data, step)[:start+step]
		d.fillBuffer(data[start:])
	}
	return data
}

func (d *decoder) readLength() uint64 { return d.completeLength(d.readByte()) }

func (d *decoder) completeLength(first byte) uint64 {
	switch {
	case first < 0x40:
		return uint64(first)
	case first < 0x80:
		return uint64(first&0x3f)<<8 | uint64(d.readByte())
	case first == 0x80:
		return uint64(binary.BigEndian.Uint32(d.readFixed(4)))
	case first == 0x81:
		return binary.BigEndian.Uint64(d.readFixed(8))
	}
	d.failDecoding(fmt.Errorf("a length starts with the unknown byte %#x", first))
	return 0
}

func (d *decoder) skipLengths(count int) {
	for range count {
		d.readLength()
	}
}

// iterateElements reads a count, and yields that many times, or until an error.
func (d *decoder) iterateElements(yield func() bool) {
	for remaining := d.readLength(); remaining > 0 && d.err == nil && yield(); {
		remaining--
	}
}

func (d *decoder) readString() []byte {
	const firstInteger, compressed = 0xc0, 0xc3
	switch first := d.readByte(); {
	case first == compressed:
		compressedSize, size := d.readLength(), d.readLength()
		data, isValid := decompressLZF(d.readBytes(compressedSize), size)
		if !isValid {
			d.failDecoding(errors.New("a compressed string is malformed"))
		}
		return data
	case first >= firstInteger && first < compressed:
		return formatInteger(decodeSigned(d.readFixed(1 << (first - firstInteger))))
	default:
		return d.readBytes(d.completeLength(first))
	}
}

func (d *decoder) parseInteger(text []byte) int64 {
	value, err := strconv.ParseInt(string(text), 10, 64)
	d.failDecoding(err)
	return value
}

func formatInteger(value int64) []byte { return strconv.AppendInt(nil, value, 10) }

// decodeSigned decodes a little-endian integer of 1 to 8 bytes.
func decodeSigned(data []byte) int64 {
	var padded [8]byte
	copy(padded[len(padded)-len(data):], data)
	return int64(binary.LittleEndian.Uint64(padded[:])) >> (8 * (len(padded) - len(data)))
}

// decompressLZF expands a sequence of literal runs and of references to earlier output.
func decompressLZF(input []byte, size uint64) (output []byte, isValid bool) {
	const extendedLength = 7
	output = make([]byte, 0, min(size, allocationStep))
	for len(input) >= 2 {
		length, low := int(input[0]>>5), int(input[0]&0x1f)
		if input = input[1:]; length == 0 {
			if low >= len(input) {
				return nil, false
			}
			output, input = append(output, input[:low+1]...), input[low+1:]
			continue
		}
		if length == extendedLength {
			length, input = length+int(input[0]), input[1:]
		}
		if len(input) == 0 || low<<8|int(input[0]) >= len(output) {
			return nil, false
		}
		start := len(output) - (low<<8 | int(input[0])) - 1
		for index := range length + 2 { // The reference may overlap its own output.
			output = append(output, output[start+index])
		}
		input = input[1:]
	}
	return output, len(input) == 0 && uint64(len(output)) == size
}
