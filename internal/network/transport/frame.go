package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"
)

// MaxPayloadSize is the size of the largest payload of a frame.
const MaxPayloadSize = 32 << 20

// slowFrameDuration is far above the time between the packets of one frame on a link that keeps up.
const slowFrameDuration = 50 * time.Millisecond

// The header of a frame, with little-endian integers. The checksum is the CRC-32C of the rest of
// the header and the payload.
const (
	checksumOffset  = 0
	lengthOffset    = 4
	channelOffset   = 8
	sendTimeOffset  = 9
	bootstrapOffset = 17
	headerSize      = 25
)

var (
	errMalformedFrame = errors.New("malformed frame")
	castagnoliTable   = crc32.MakeTable(crc32.Castagnoli)
)

type frame struct {
	channel Channel
	// sendTime is the machine's clock in Unix nanoseconds if injection is on, and otherwise 0.
	sendTime int64
	// bootstrap is the sender's, when it queued the frame.
	bootstrap BootstrapID
	payload   []byte
}

func (f frame) getSize() int { return headerSize + len(f.payload) }

func appendFrame(buffer []byte, f frame) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(f.payload)))
	buffer = append(buffer, byte(f.channel))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(f.sendTime))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(f.bootstrap))
	buffer = append(buffer, f.payload...)
	checksum := crc32.Checksum(buffer[start+lengthOffset:], castagnoliTable)
	binary.LittleEndian.PutUint32(buffer[start+checksumOffset:], checksum)
	return buffer
}

// frameDecoder reads frames, and no byte past them, from input.
type frameDecoder struct {
	input          io.Reader
	maxPayloadSize uint32
	header         [headerSize]byte
	// notifySlowProgress, unless nil, is called at each read of a payload that has been arriving for over slowFrameDuration.
	notifySlowProgress func(now time.Time)
}

func (d *frameDecoder) readFrame() (frame, error) {
	header := d.header[:]
	if _, err := io.ReadFull(d.input, header); err != nil {
		return frame{}, err
	}
	length, channel := binary.LittleEndian.Uint32(header[lengthOffset:]), Channel(header[channelOffset])
	if length > d.maxPayloadSize {
		return frame{}, fmt.Errorf("%w: payload of %d bytes exceeds the limit of %d", errMalformedFrame, length, d.maxPayloadSize)
	}
	if channel >= channelCount {
		return frame{}, fmt.Errorf("%w: unknown channel %d", errMalformedFrame, channel)
	}
	payload := make([]byte, length)
	if err := d.readPayload(payload); err != nil {
		return frame{}, err
	}
	checksum := crc32.Update(crc32.Checksum(header[lengthOffset:], castagnoliTable), castagnoliTable, payload)
	if expected := binary.LittleEndian.Uint32(header[checksumOffset:]); checksum != expected {
		return frame{}, fmt.Errorf("%w: checksum is %08x; expected %08x", errMalformedFrame, checksum, expected)
	}
	sendTime, bootstrap := binary.LittleEndian.Uint64(header[sendTimeOffset:]), binary.LittleEndian.Uint64(header[bootstrapOffset:])
	return frame{channel: channel, sendTime: int64(sendTime), bootstrap: BootstrapID(bootstrap), payload: payload}, nil
}

func (d *frameDecoder) readPayload(payload []byte) error {
	for start := (time.Time{}); len(payload) > 0; {
		size, err := io.ReadAtLeast(d.input, payload, 1)
		if payload = payload[size:]; err != nil || len(payload) == 0 {
			return err
		}
		if now := time.Now(); start.IsZero() {
			start = now
		} else if now.Sub(start) > slowFrameDuration && d.notifySlowProgress != nil {
			d.notifySlowProgress(now)
		}
	}
	return nil
}
