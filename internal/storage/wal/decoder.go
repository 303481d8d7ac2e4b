package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// decodeGroup returns the payload and the end of the group at start in a segment's content. A group
// with an unwritten sector was never synced, and yields end == start. A group with an invalid sector
// and no unwritten one was written completely and corrupted later.
func decodeGroup(content []byte, start int, number segmentNumber, buffer []byte) (payload []byte, end int, err error) {
	payload, end = buffer[:0], start+blockSize
	var expected groupID
	for position := start; position < end; position += sectorSize {
		state, group := decodeSector(content, position, number)
		if state == sectorUnwritten {
			return nil, start, nil
		}
		if state == sectorWritten && expected.blockCount == 0 && group.getStart() == start {
			expected, end = group, group.getEnd()
		}
		if (state == sectorInvalid || group != expected) && err == nil {
			err = fmt.Errorf("invalid sector at byte %d", position)
		}
		payload = append(payload, content[position+sectorHeaderSize:position+sectorSize]...)
	}
	return payload, end, err
}

// findTornEnd returns the end of the sectors that a torn group at start left, or start if there are
// none. The writer syncs a group before it writes the next, so a sector of a later group proves that
// the group at start was synced, and is damaged rather than torn.
func findTornEnd(content []byte, start int, number segmentNumber) (end int, err error) {
	end = start
	for position := start; position < len(content); position += sectorSize {
		if state, group := decodeSector(content, position, number); state == sectorWritten {
			if group.getStart() != start {
				return 0, fmt.Errorf("the group at byte %d is incomplete, but a later one at byte %d exists", start, group.getStart())
			}
			end = max(end, group.getEnd())
		}
	}
	return end, nil
}

// decodeFragments returns the fragments in a group's payload. Their data aliases payload.
func decodeFragments(payload []byte) ([]fragment, error) {
	size := uint64(binary.LittleEndian.Uint32(payload))
	if payload = payload[groupHeaderSize:]; size > uint64(len(payload)) {
		return nil, fmt.Errorf("group length %d exceeds its %d bytes", size, len(payload))
	}
	var fragments []fragment
	decoder := codec.NewDecoder(payload[:size])
	for len(decoder.GetBytes()) > 0 {
		var f fragment
		serializeFragment(decoder, &f)
		fragments = append(fragments, f)
	}
	return fragments, decoder.Finish()
}

// assembler joins fragments into records.
type assembler struct {
	// last is the latest fragment's record, as far as it was read. Its start is above 0 if the
	// beginning of the record was in a reclaimed segment.
	last fragment
}

// addFragment reports whether f completes a record, which is then in a.last. A record that a crash
// left incomplete is dropped when the next one starts.
func (a *assembler) addFragment(f fragment) (isComplete bool, err error) {
	end := uint64(f.start) + uint64(len(f.data))
	switch {
	case end > uint64(f.recordSize):
		return false, fmt.Errorf("record %d has a fragment that ends at byte %d of %d", f.offset, end, f.recordSize)
	case f.offset > a.last.offset && (f.start == 0 || a.last.offset == 0):
		a.last = f
		a.last.data = append([]byte{}, f.data...)
	case f.offset == a.last.offset && f.recordSize == a.last.recordSize && f.start < f.recordSize &&
		f.start == a.last.start+uint32(len(a.last.data)):
		a.last.data = append(a.last.data, f.data...)
	default:
		return false, fmt.Errorf("record %d, from byte %d, does not follow record %d", f.offset, f.start, a.last.offset)
	}
	return a.last.start == 0 && end == uint64(f.recordSize), nil
}
