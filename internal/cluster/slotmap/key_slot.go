package slotmap

import "bytes"

// crcTables drive CRC-16/XMODEM, the checksum of the Redis Cluster specification. Table n has the checksum of each
// byte that n zero bytes follow, so that the lookups for four bytes do not wait for each other.
var crcTables = func() (tables [4][256]uint16) {
	const polynomial = 0x1021
	for index := range 256 {
		remainder := uint16(index) << 8
		for zeroCount := range tables {
			for range 8 {
				remainder = remainder<<1 ^ (remainder>>15)*polynomial
			}
			tables[zeroCount][index] = remainder
		}
	}
	return tables
}()

// GetSlot returns the hash slot of key. If key has a non-empty {tag}, only the tag is hashed.
func GetSlot(key []byte) uint16 {
	key = GetHashTag(key)
	var checksum uint16
	for ; len(key) >= 4; key = key[4:] {
		checksum = crcTables[3][byte(checksum>>8)^key[0]] ^ crcTables[2][byte(checksum)^key[1]] ^ crcTables[1][key[2]] ^ crcTables[0][key[3]]
	}
	for _, character := range key {
		checksum = checksum<<8 ^ crcTables[0][byte(checksum>>8)^character]
	}
	return checksum % SlotCount
}

// GetHashTag returns the part of key that determines its slot, which is all of a key without a hash tag.
func GetHashTag(key []byte) []byte {
	if start := bytes.IndexByte(key, '{') + 1; start > 0 {
		if length := bytes.IndexByte(key[start:], '}'); length > 0 {
			return key[start : start+length]
		}
	}
	return key
}
