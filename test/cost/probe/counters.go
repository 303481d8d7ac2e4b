package main

import (
	"bytes"
	"encoding/binary"
	"runtime/coverage"
)

// countBlocks returns how often the instrumented basic blocks have run since coverage.ClearCounters.
// The toolchain has no public reader of this format, which internal/coverage/defs.go describes.
func countBlocks() (blockCount uint64) {
	var file bytes.Buffer
	requireNoError(coverage.WriteCounters(&file))
	var header struct {
		_                                 [32]byte
		FunctionCount                     uint64
		StringTableLength, ArgumentLength uint32
	}
	requireNoError(binary.Read(&file, binary.LittleEndian, &header))
	file.Next(int(header.StringTableLength + header.ArgumentLength))
	readNumber := func() uint64 {
		number, err := binary.ReadUvarint(&file)
		requireNoError(err)
		return number
	}
	for range header.FunctionCount {
		counterCount, _, _ := readNumber(), readNumber(), readNumber() // The others identify the function.
		for range counterCount {
			blockCount += readNumber()
		}
	}
	return blockCount
}
