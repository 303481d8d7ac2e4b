// Package rowstream is the format in which rows are sent between nodes and tools, and stored in a backup.
//
// A stream is the magic, a version byte, a Header, rows, an end marker and a CRC-32C of
// everything before it. A row is the varint lengths of its storage key and value, then their bytes.
package rowstream

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	magic   = "onetrip-rows"
	version = 2
	// No storage key is as short as the markers, which replace its length.
	markerEnd       = 0
	markerKeepAlive = 1
	// MaxRowBytes exceeds the size of the largest row, a token with the largest reply.
	MaxRowBytes = 2 * registry.MaxReplyBytes
	bufferSize  = 64 << 10
)

// SlotRange is a range of hash slots, both ends included.
type SlotRange struct {
	FirstSlot uint16 `json:"first_slot"`
	LastSlot  uint16 `json:"last_slot"`
}

// AllSlots is the range of every hash slot.
var AllSlots = SlotRange{LastSlot: slotmap.SlotCount - 1}

// Header precedes the rows of a stream.
type Header struct {
	SlotRange
	// ClockMilliseconds is a time, on the clock of the keys' deadlines, that had passed at the start of the stream.
	// It is zero if unknown.
	ClockMilliseconds int64 `json:"clock_ms"`
	// LegacyDelayMilliseconds bounds how late that clock was. It is zero except in a backup of release 358d835.
	LegacyDelayMilliseconds int64 `json:"max_clock_lag_ms"`
}

// Writer encodes a stream. After an error of its output, every method returns that error.
type Writer struct {
	output   io.Writer
	buffer   []byte
	checksum uint32
	err      error
}

// NewWriter starts a stream of rows that lie in the slots of header.
func NewWriter(output io.Writer, header Header) *Writer {
	buffer, err := binary.Append(append([]byte(magic), version), binary.BigEndian, header)
	return &Writer{output: output, buffer: buffer, err: err}
}

// WriteRow appends a row, and does not retain it.
func (w *Writer) WriteRow(row rowformat.Row) error {
	w.buffer = binary.AppendUvarint(binary.AppendUvarint(w.buffer, uint64(len(row.StorageKey))), uint64(len(row.Value)))
	if w.buffer = append(append(w.buffer, row.StorageKey...), row.Value...); len(w.buffer) >= bufferSize {
		w.flushBuffer()
	}
	return w.err
}

// SendKeepAlive writes at least one byte to the output, so that a reader's idle timeout starts again.
func (w *Writer) SendKeepAlive() error {
	w.buffer = append(w.buffer, markerKeepAlive)
	w.flushBuffer()
	return w.err
}

// Close ends the stream. It does not close the output.
func (w *Writer) Close() error {
	w.buffer = append(w.buffer, markerEnd)
	w.buffer = binary.BigEndian.AppendUint32(w.buffer, crc32.Update(w.checksum, diskfile.ChecksumTable, w.buffer))
	w.flushBuffer()
	return w.err
}

func (w *Writer) flushBuffer() {
	if w.err == nil {
		w.checksum = crc32.Update(w.checksum, diskfile.ChecksumTable, w.buffer)
		_, w.err = w.output.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

// Read passes each row of a stream to visit, and returns the stream's header. A row has passed
// Row.Validate, and is valid only during its visit. The rows are complete and intact only if Read
// returns no error.
func Read(input io.Reader, visit func(rowformat.Row) error) (Header, error) {
	r := reader{input: bufio.NewReaderSize(input, bufferSize)}
	header, err := r.readHeader()
	if err == nil {
		err = r.readRows(header.SlotRange, visit)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("the row stream is truncated: %w", io.ErrUnexpectedEOF)
	}
	return header, err
}

type reader struct {
	input *bufio.Reader
	// consumed holds the bytes that were read but are not yet part of checksum.
	consumed []byte
	checksum uint32
}

// ReadByte implements io.ByteReader.
func (r *reader) ReadByte() (byte, error) {
	value, err := r.input.ReadByte()
	r.consumed = append(r.consumed, value)
	return value, err
}

func (r *reader) readBytes(size int) ([]byte, error) {
	r.consumed = append(r.consumed, make([]byte, size)...)
	content := r.consumed[len(r.consumed)-size:]
	_, err := io.ReadFull(r.input, content)
	return content, err
}

func (r *reader) updateChecksum() {
	r.checksum, r.consumed = crc32.Update(r.checksum, diskfile.ChecksumTable, r.consumed), r.consumed[:0]
}

func (r *reader) readHeader() (header Header, err error) {
	prefix, err := r.readBytes(len(magic) + 1)
	switch {
	case err != nil:
		return header, err
	case string(prefix[:len(magic)]) != magic:
		return header, fmt.Errorf("the row stream does not start with %q", magic)
	case prefix[len(magic)] != version:
		return header, fmt.Errorf("%w: the row stream has version %d; this binary reads version %d", diskfile.ErrVersion, prefix[len(magic)], version)
	}
	encoded, err := r.readBytes(binary.Size(header))
	if err == nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &header)
	}
	return header, err
}

func (r *reader) readRows(slots SlotRange, visit func(rowformat.Row) error) error {
	for {
		if len(r.consumed) >= bufferSize {
			r.updateChecksum()
		}
		keySize, err := binary.ReadUvarint(r)
		switch {
		case err != nil:
			return err
		case keySize == markerEnd:
			return r.readTrailer()
		case keySize == markerKeepAlive:
			continue
		}
		row, err := r.readRow(keySize)
		if err != nil {
			return err
		}
		if slot := row.GetSlot(); slot < slots.FirstSlot || slot > slots.LastSlot {
			return fmt.Errorf("a row of slot %d is in a stream of slots %d to %d", slot, slots.FirstSlot, slots.LastSlot)
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}

func (r *reader) readRow(keySize uint64) (rowformat.Row, error) {
	valueSize, err := binary.ReadUvarint(r)
	if err != nil {
		return rowformat.Row{}, err
	}
	if max(keySize, valueSize) > MaxRowBytes {
		return rowformat.Row{}, fmt.Errorf("a row has a key of %d bytes and a value of %d; the limit is %d", keySize, valueSize, MaxRowBytes)
	}
	content, err := r.readBytes(int(keySize + valueSize))
	if err != nil {
		return rowformat.Row{}, err
	}
	row := rowformat.Row{StorageKey: content[:keySize:keySize], Value: content[keySize:]}
	return row, row.Validate()
}

func (r *reader) readTrailer() error {
	r.updateChecksum()
	trailer, err := r.readBytes(crc32.Size)
	if err != nil {
		return err
	}
	if binary.BigEndian.Uint32(trailer) != r.checksum {
		return errors.New("the row stream has an invalid checksum")
	}
	if _, err = r.input.ReadByte(); err == nil {
		return errors.New("the row stream has bytes after its end")
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}
