package changestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// A segment is a file of consecutive blocks. Each block is a blockHeader, a CRC-32C of that, and a payload compressed with S2:
// a slotmap.Table and a sequence of keychange.Proposal in execution order.

const (
	// segmentNameFormat has the format version, and the fields of a segment.
	segmentNameFormat = "v1-%016x-%x-%x-%t.changes"
	headerBytes       = 4 + 4 + 4*(8+8)
)

var errInvalidBlock = errors.New("the block is truncated or has an invalid checksum")

// segment describes a file. A *run* is a sequence of segments without a missing execution.
type segment struct {
	// firstNumber is that of its first block. The blocks of a log are numbered consecutively.
	firstNumber uint64
	// The earlier segments of its run have no change above after.
	after      order.Position
	isRunStart bool
	writeTime  time.Time
}

func (s *segment) formatName() string {
	return fmt.Sprintf(segmentNameFormat, s.firstNumber, s.after.Epoch, s.after.Timestamp, s.isRunStart)
}

func parseSegmentName(name string) (s segment, isValid bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &s.firstNumber, &s.after.Epoch, &s.after.Timestamp, &s.isRunStart)
	return s, err == nil
}

// extent describes the positions of a block.
type extent struct {
	// lowest and highest bound the positions of its proposals. They are zero without any.
	lowest, highest order.Position
	// This block and the earlier ones of its run have every proposal that the replica executed before checkpoint,
	// and so every one at or below complete.
	checkpoint, complete order.Position
}

type blockHeader struct {
	length, checksum uint32
	extent
	// offset is that of the payload. It is not encoded.
	offset int64
}

func (h *blockHeader) listPositions() [4]*order.Position {
	return [...]*order.Position{&h.lowest, &h.highest, &h.checkpoint, &h.complete}
}

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, diskfile.ChecksumTable) }

// encodeInto overwrites the first headerBytes+crc32.Size bytes of block.
func (h *blockHeader) encodeInto(block []byte) {
	encoded := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(block[:0], h.length), h.checksum)
	for _, position := range h.listPositions() {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, uint64(position.Epoch)), uint64(position.Timestamp))
	}
	binary.BigEndian.PutUint32(block[headerBytes:], computeChecksum(encoded))
}

// readHeaders returns the valid headers at the start of file.
func readHeaders(file io.ReaderAt) (headers []blockHeader, _ error) {
	encoded := make([]byte, headerBytes+crc32.Size)
	for offset := int64(0); ; {
		if length, err := file.ReadAt(encoded, offset); length < len(encoded) && !errors.Is(err, io.EOF) {
			return nil, err
		} else if length < len(encoded) || binary.BigEndian.Uint32(encoded[headerBytes:]) != computeChecksum(encoded[:headerBytes]) {
			return headers, nil
		}
		h := blockHeader{length: binary.BigEndian.Uint32(encoded), checksum: binary.BigEndian.Uint32(encoded[4:]), offset: offset + int64(len(encoded))}
		for index, position := range h.listPositions() {
			position.Epoch, position.Timestamp = order.Epoch(binary.BigEndian.Uint64(encoded[8+16*index:])), order.Timestamp(binary.BigEndian.Uint64(encoded[16+16*index:]))
		}
		headers, offset = append(headers, h), h.offset+int64(h.length)
	}
}

// readPayload returns the compressed payload of the block.
func (h *blockHeader) readPayload(file io.ReaderAt) ([]byte, error) {
	payload := make([]byte, h.length)
	if length, err := file.ReadAt(payload, h.offset); length < len(payload) && !errors.Is(err, io.EOF) {
		return nil, err
	} else if length < len(payload) || computeChecksum(payload) != h.checksum {
		return nil, errInvalidBlock
	}
	return payload, nil
}

func selectLater(a, b order.Position) order.Position {
	if a.IsBefore(b) {
		return b
	}
	return a
}
