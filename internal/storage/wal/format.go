package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

const (

	// sectorSize is the unit that a disk writes atomically. Each sector has its own checksum, so a
	// torn write, which leaves whole old sectors, differs from corruption, which leaves invalid ones.
	sectorSize        = 512
	sectorHeaderSize  = 16
	sectorPayloadSize = sectorSize - sectorHeaderSize
	// blockSize aligns groups, so that no write touches a page that holds synced data.
	blockSize        = 4096
	blockPayloadSize = blockSize / sectorSize * sectorPayloadSize

	// groupHeaderSize covers the byte length of a group's fragments.
	groupHeaderSize       = 4
	maxFragmentHeaderSize = 3 + 10 + 5 + 5 + 5
	maxGroupSize          = 1 << 20
)

// groupID locates a group, the unit of one write and one fdatasync. Each of its sectors repeats it.
type groupID struct {
	segment                segmentNumber
	firstBlock, blockCount uint16
}

func (g groupID) getStart() int { return int(g.firstBlock) * blockSize }
func (g groupID) getEnd() int   { return g.getStart() + int(g.blockCount)*blockSize }

// fragment is a whole record, or the part of one that fits a group.
type fragment struct {
	partition         uint16
	offset            Offset
	recordSize, start uint32
	data              []byte
}

func serializeFragment(c *codec.Coder, f *fragment) {
	codec.Unsigned(c, &f.partition)
	codec.Unsigned(c, &f.offset)
	codec.Unsigned(c, &f.recordSize)
	codec.Unsigned(c, &f.start)
	codec.Bytes(c, &f.data)
}

// computeChecksum covers the sector's position in its file, so a misdirected write is invalid.
func computeChecksum(sector []byte, position int) uint32 {
	return crc32.Update(uint32(position), diskfile.ChecksumTable, sector[4:sectorSize])
}

// encodeGroup splits payload over the sectors of output, whose length is that of the group.
func encodeGroup(output []byte, group groupID, payload []byte) {
	for index := 0; index < len(output); index += sectorSize {
		sector := output[index : index+sectorSize]
		binary.LittleEndian.PutUint64(sector[4:], uint64(group.segment))
		binary.LittleEndian.PutUint16(sector[12:], group.firstBlock)
		binary.LittleEndian.PutUint16(sector[14:], group.blockCount)
		copied := copy(sector[sectorHeaderSize:], payload)
		clear(sector[sectorHeaderSize+copied:])
		payload = payload[copied:]
		binary.LittleEndian.PutUint32(sector, computeChecksum(sector, group.getStart()+index))
	}
}

type sectorState uint8

const (
	sectorUnwritten sectorState = iota // zeros, or valid data from before the file was recycled
	sectorWritten
	sectorInvalid
)

var zeroSector [sectorSize]byte

// decodeSector classifies the sector at position in the content of segment number.
func decodeSector(content []byte, position int, number segmentNumber) (sectorState, groupID) {
	sector := content[position : position+sectorSize]
	if bytes.Equal(sector, zeroSector[:]) {
		return sectorUnwritten, groupID{}
	}
	group := groupID{
		segment:    segmentNumber(binary.LittleEndian.Uint64(sector[4:])),
		firstBlock: binary.LittleEndian.Uint16(sector[12:]),
		blockCount: binary.LittleEndian.Uint16(sector[14:]),
	}
	switch {
	case binary.LittleEndian.Uint32(sector) != computeChecksum(sector, position), group.segment > number,
		position < group.getStart(), position >= group.getEnd(), group.getEnd() > len(content):
		return sectorInvalid, groupID{}
	case group.segment < number:
		return sectorUnwritten, groupID{}
	default:
		return sectorWritten, group
	}
}
