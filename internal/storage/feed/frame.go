package feed

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

const (
	frameLengthBytes = 4
	inputBufferBytes = 64 << 10
)

// FrameKind selects the fields of a Frame.
type FrameKind uint8

const (
	// FrameExecution has the Events of the proposal at Position.
	FrameExecution FrameKind = iota
	// FrameCheckpoint states that no later frame is at or below Position, and no earlier execution was above HighestPosition.
	FrameCheckpoint
	// FrameSlots has the replica's slot table. No later frame has an event of a slot that Slots gives to another partition.
	FrameSlots
	// FrameNotServing advises the receiver to change to another replica.
	FrameNotServing
	// FrameFilter states that the replica applies the Filter with FilterRevision.
	FrameFilter
)

// Frame is the unit of a feed's stream.
type Frame struct {
	Kind                      FrameKind
	Position, HighestPosition order.Position
	Events                    []Event
	Slots                     slotmap.Table
	FilterRevision            uint64
}

func serializePosition(c *codec.Coder, position *order.Position) {
	codec.Unsigned(c, &position.Epoch)
	codec.Signed(c, &position.Timestamp, 0)
}

func serializeFrameHeader(c *codec.Coder, f *Frame) {
	switch codec.Unsigned(c, &f.Kind); f.Kind {
	case FrameExecution:
		serializePosition(c, &f.Position)
	case FrameCheckpoint:
		serializePosition(c, &f.Position)
		serializePosition(c, &f.HighestPosition)
	case FrameSlots:
		slotmap.SerializeTable(c, &f.Slots)
	case FrameFilter:
		codec.Unsigned(c, &f.FilterRevision)
	case FrameNotServing:
	default:
		c.Fail("unknown frame kind %d", f.Kind)
	}
}

// AppendFrame appends header, whose Events are ignored, and encodedEvents.
func AppendFrame(buffer []byte, header Frame, encodedEvents []byte) []byte {
	start, encoder := len(buffer), codec.NewEncoder(binary.LittleEndian.AppendUint32(buffer, 0))
	serializeFrameHeader(encoder, &header)
	buffer = append(encoder.GetBytes(), encodedEvents...)
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameLengthBytes))
	return buffer
}

// Decoder reads the frames of a stream.
type Decoder struct {
	input  *bufio.Reader
	buffer []byte
	frame  Frame
}

// NewDecoder returns a Decoder that reads ahead in input.
func NewDecoder(input io.Reader) *Decoder {
	return &Decoder{input: bufio.NewReaderSize(input, inputBufferBytes)}
}

// ReadFrame returns the next frame, which is valid until the next call.
func (d *Decoder) ReadFrame() (*Frame, error) {
	prefix, err := d.input.Peek(frameLengthBytes)
	if err != nil {
		return nil, err
	}
	length := frameLengthBytes + int(binary.LittleEndian.Uint32(prefix))
	if length > MaxBacklogBytes {
		return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, MaxBacklogBytes)
	}
	d.buffer = slices.Grow(reuseBuffer(d.buffer), length)[:length]
	if _, err := io.ReadFull(d.input, d.buffer); err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(d.buffer[frameLengthBytes:])
	d.frame = Frame{Events: d.frame.Events[:0]}
	for serializeFrameHeader(decoder, &d.frame); d.frame.Kind == FrameExecution && len(decoder.GetBytes()) > 0; {
		d.frame.Events = append(d.frame.Events, Event{})
		event := &d.frame.Events[len(d.frame.Events)-1]
		if serializeEvent(decoder, event); event.Slot >= slotmap.SlotCount {
			decoder.Fail("event has slot %d, expected less than %d", event.Slot, slotmap.SlotCount)
		}
	}
	return &d.frame, decoder.Finish()
}
