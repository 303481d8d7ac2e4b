package statemachine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// A snapshot stream is the magic, a version byte, a frame with the header, frames of content and an
// empty frame. A frame is its length, a CRC-32C of every payload so far, and its payload.
const (
	streamMagic     = "onetrip-snapshot"
	frameHeaderSize = 8
	targetFrameSize = 256 << 10
	maxFrameSize    = 256 << 20
)

// The first byte of a frame of content is its kind.
const (
	// frameOfRows continues the rows at the stream's header, in key order. Each entry is a keptRows, and a row if that is zero.
	frameOfRows = 1 + iota
	// frameOfChanges is a changeBatch. The batches apply in order, after all the rows.
	frameOfChanges
	// frameOfHashRequest asks for a hashFrame.
	frameOfHashRequest
)

// ErrInvalidSnapshot reports a corrupted snapshot stream. It says nothing about the local disk.
var ErrInvalidSnapshot = errors.New("invalid snapshot stream")

func appendRow(buffer, key, value []byte) []byte {
	encoder := codec.NewEncoder(buffer)
	codec.Bytes(encoder, &key)
	codec.Bytes(encoder, &value)
	return encoder.GetBytes()
}

// frameWriter writes frames until its first error.
type frameWriter struct {
	output    io.Writer
	checksum  uint32
	byteCount uint64
	err       error
}

func (w *frameWriter) writeBytes(data []byte) {
	if w.err == nil {
		_, w.err = w.output.Write(data)
		w.byteCount += uint64(len(data))
	}
}

// writeFrame fills the first frameHeaderSize bytes of frame, writes it and returns it without a payload.
func (w *frameWriter) writeFrame(frame []byte) []byte {
	w.checksum = crc32.Update(w.checksum, diskfile.ChecksumTable, frame[frameHeaderSize:])
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderSize))
	binary.LittleEndian.PutUint32(frame[4:], w.checksum)
	w.writeBytes(frame)
	return frame[:frameHeaderSize]
}

// writeChanges writes the files of queue until it has none, and then its batches in memory. queue may be nil. Once it has overflowed,
// the stream ends at the last written batch. The receiver then continues from the log, which can be far shorter than the changed rows.
func (w *frameWriter) writeChanges(queue *changeQueue) {
	for queue != nil && w.err == nil {
		path, batches, err := queue.takeOldest()
		if errors.Is(err, errTransferTooSlow) {
			queue.failQueue(err)
			return
		}
		if w.err = err; path == "" {
			w.writeBatches(batches)
			return
		}
		fileSystem := queue.spill.fileSystem
		if err := errors.Join(w.copyFrames(fileSystem, path), fileSystem.Remove(path)); err != nil {
			w.err = fmt.Errorf("read unsent changes from %s: %w", path, err)
		}
	}
}

// writeBatches clears each element of batches once it is written.
func (w *frameWriter) writeBatches(batches []changeBatch) {
	for index := range batches {
		encoder := codec.NewEncoder(append(make([]byte, frameHeaderSize), frameOfChanges))
		batches[index].serializeFields(encoder)
		w.writeFrame(encoder.GetBytes())
		batches[index] = changeBatch{}
	}
}

// WriteThrottled writes the snapshot in the format that ReceiveSnapshot reads, and calls throttle with the cost
// of each frame of rows. Changes are not throttled, because the transfer must keep up with them. hashInput is nil, or has
// the output of the receiver's TransferBase. After an error the caller must close it.
func (s *Snapshot) WriteThrottled(output io.Writer, hashInput io.Reader, throttle func(byteCount int)) error {
	writer := frameWriter{output: output}
	writer.writeBytes(append([]byte(streamMagic), formats.SnapshotStream.SelectVersion(formats.MinCluster)))
	frame := writer.writeFrame(append(make([]byte, frameHeaderSize), s.header.encodeFields()...))
	base, keptBytes, encoded := newBaseMatcher(hashInput), 0, []byte(nil)
	frame = append(frame, frameOfRows)
	writeRows := func() {
		if frame, keptBytes = base.appendReference(frame), 0; len(frame) > frameHeaderSize+1 {
			frame = append(writer.writeFrame(frame), frameOfRows)
		}
	}
	s.Scan(nil, nil, func(key, value []byte) bool {
		for base.needsFrame(key) {
			if base.requestFrames(&writer); writer.err != nil {
				return false
			}
			writer.err = base.takeFrame()
		}
		var isKept bool
		encoded = appendRow(encoded[:0], key, value)
		if frame, isKept = base.appendEntry(frame, encoded); isKept {
			keptBytes += len(encoded)
		}
		if cost := len(frame) + keptBytes/keptBytesPerThrottledByte; cost >= targetFrameSize {
			throttle(cost)
			writeRows()
			writer.writeChanges(s.changes)
		}
		return writer.err == nil
	})
	for writeRows(); base.requestedCount > 0 && writer.err == nil; { // Unread input would make the closing reset the connection.
		writer.err = base.takeFrame()
	}
	writer.writeChanges(s.changes)
	writer.writeFrame(frame[:frameHeaderSize])
	return writer.err
}

type frameReader struct {
	input    io.Reader
	checksum uint32
	buffer   bytes.Buffer
}

// readBytes returns a slice that is valid until the next call. The buffer grows only as data arrives.
func (r *frameReader) readBytes(size int64) ([]byte, error) {
	r.buffer.Reset()
	_, err := io.CopyN(&r.buffer, r.input, size)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return r.buffer.Bytes(), err
}

func (r *frameReader) readFrame() ([]byte, error) {
	frameHeader, err := r.readBytes(frameHeaderSize)
	if err != nil {
		return nil, err
	}
	size, expected := binary.LittleEndian.Uint32(frameHeader), binary.LittleEndian.Uint32(frameHeader[4:])
	if size > maxFrameSize {
		return nil, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", ErrInvalidSnapshot, size, maxFrameSize)
	}
	payload, err := r.readBytes(int64(size))
	if err != nil {
		return nil, err
	}
	if r.checksum = crc32.Update(r.checksum, diskfile.ChecksumTable, payload); r.checksum != expected {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrInvalidSnapshot)
	}
	return payload, nil
}

func (r *frameReader) readHeader(options Options) (header, error) {
	prefix, err := r.readBytes(int64(len(streamMagic)) + 1)
	if err != nil {
		return header{}, err
	}
	if !bytes.HasPrefix(prefix, []byte(streamMagic)) {
		return header{}, fmt.Errorf("%w: it does not start with %q", ErrInvalidSnapshot, streamMagic)
	}
	if version := prefix[len(streamMagic)]; !formats.SnapshotStream.IsReadable(version) {
		return header{}, fmt.Errorf("%w: stream has version %d; %s", store.ErrVersion, version, formats.SnapshotStream.DescribeReadable())
	}
	payload, err := r.readFrame()
	if err != nil {
		return header{}, err
	}
	return decodeHeader(bytes.Clone(payload), options)
}

// readContent reads the frames after the header. The arguments of the visitors are valid only during their calls.
func (r *frameReader) readContent(base *TransferBase, visitRow func(key, value []byte) error, visitChanges func(changeBatch) error) error {
	for {
		payload, err := r.readFrame()
		if err != nil || len(payload) == 0 {
			return err
		}
		switch decoder := codec.NewDecoder(payload[1:]); payload[0] {
		case frameOfRows:
			err = decodeRows(decoder, base, visitRow)
		case frameOfHashRequest:
			err = base.sendHashes()
		case frameOfChanges:
			var b changeBatch
			b.serializeFields(decoder)
			if err = finishFrame(decoder); err == nil {
				err = visitChanges(b)
			}
		default:
			err = fmt.Errorf("%w: unknown frame kind %d", ErrInvalidSnapshot, payload[0])
		}
		if err != nil {
			return err
		}
	}
}

func finishFrame(decoder *codec.Coder) error {
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	return nil
}

func decodeRows(decoder *codec.Coder, base *TransferBase, visit func(key, value []byte) error) error {
	for len(decoder.GetBytes()) > 0 {
		var key, value []byte
		var kept keptRows
		if kept.serializeFields(decoder); kept.keptCount == 0 {
			codec.Bytes(decoder, &key)
			codec.Bytes(decoder, &value)
		}
		if len(decoder.GetBytes()) == 0 {
			if err := finishFrame(decoder); err != nil {
				return err
			}
		}
		var err error
		if kept.keptCount == 0 {
			err = visit(key, value)
		} else {
			err = base.visitKeptRows(kept, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
