package command

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/slotmap"
)

// crcTable drives CRC-16/XMODEM, the checksum of the Redis Cluster specification.
var crcTable = func() (table [256]uint16) {
	const polynomial = 0x1021
	for index := range table {
		remainder := uint16(index) << 8
		for range 8 {
			remainder = remainder<<1 ^ (remainder>>15)*polynomial
		}
		table[index] = remainder
	}
	return table
}()

// GetSlot returns the hash slot of key. If key has a non-empty {tag}, only the tag is hashed.
func GetSlot(key []byte) uint16 {
	if start := bytes.IndexByte(key, '{') + 1; start > 0 {
		if length := bytes.IndexByte(key[start:], '}'); length > 0 {
			key = key[start : start+length]
		}
	}
	var checksum uint16
	for _, character := range key {
		checksum = checksum<<8 ^ crcTable[byte(checksum>>8)^character]
	}
	return checksum % slotmap.SlotCount
}
