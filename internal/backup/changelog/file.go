// Package changelog stores the changes that follow the snapshot of a backup, and applies them to it up to a point in time.
//
// The log is a sequence of frames. Each is a frameHeader and one compressed batch or barrier of package changestream.
package changelog

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// FileName is the name of the log in a backup's directory.
const FileName = "changes.log"

const headerBytes = 4 + 4 + 8 + crc32.Size

var errInvalidFrame = errors.New("the frame is truncated or has an invalid checksum")

// frameHeader is followed by its own CRC-32C.
type frameHeader struct {
	length, checksum uint32
	// syncedBytes of the file were durable when the frame was written. That distinguishes corruption from a torn write.
	syncedBytes int64
}

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, diskfile.ChecksumTable) }

func (h frameHeader) encodeInto(buffer []byte) {
	binary.BigEndian.PutUint32(buffer, h.length)
	binary.BigEndian.PutUint32(buffer[4:], h.checksum)
	binary.BigEndian.PutUint64(buffer[8:], uint64(h.syncedBytes))
	binary.BigEndian.PutUint32(buffer[16:], computeChecksum(buffer[:16]))
}

func decodeHeader(encoded []byte) (_ frameHeader, isValid bool) {
	header := frameHeader{binary.BigEndian.Uint32(encoded), binary.BigEndian.Uint32(encoded[4:]), int64(binary.BigEndian.Uint64(encoded[8:]))}
	return header, header.length <= changestream.MaxBatchBytes && binary.BigEndian.Uint32(encoded[16:]) == computeChecksum(encoded[:16])
}

func newCompressor() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
}

// Writer appends to a log. It is safe for concurrent use.
type Writer struct {
	file       *os.File
	compressor *zstd.Encoder

	mutex                  sync.Mutex
	byteCount, syncedBytes int64
	timelines              *timelines
	// err is that of the first failed write or sync, after which the file's content is unknown.
	err error
}

// CreateWriter creates the log of the changes after base in directory. The caller syncs the directory.
func CreateWriter(directory string, base cut.Cut) (*Writer, error) {
	compressor, err := newCompressor()
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, FileName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	return &Writer{file: file, compressor: compressor, timelines: newTimelines(base)}, err
}

// AppendBatch appends batch, whose encoding is encoded. It must start where the previous batch of its partition ended.
func (w *Writer) AppendBatch(batch *changestream.Batch, encoded []byte) error {
	return w.appendFrame(encoded, func() error { return w.timelines.addBatch(batch) })
}

// AppendBarrier appends a barrier that is later than the previous one. In a log with barriers, the first frame is one without
// positions, and the next barrier is the snapshot's.
func (w *Writer) AppendBarrier(barrier changestream.Barrier) error {
	return w.appendFrame(changestream.EncodeBarrier(barrier), func() error {
		w.timelines.addBarrier(&barrier)
		return nil
	})
}

func (w *Writer) appendFrame(encoded []byte, updateTimelines func() error) error {
	frame := w.compressor.EncodeAll(encoded, make([]byte, headerBytes, headerBytes+len(encoded)/2))
	header := frameHeader{length: uint32(len(frame) - headerBytes), checksum: computeChecksum(frame[headerBytes:])}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err = cmp.Or(w.err, updateTimelines()); w.err == nil {
		header.syncedBytes = w.syncedBytes
		header.encodeInto(frame)
		_, w.err = w.file.Write(frame)
		w.byteCount += int64(len(frame))
	}
	return w.err
}

// IsFinished reports whether partition id is retired, and the log needs no further change of it.
func (w *Writer) IsFinished(id slotmap.PartitionID) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.timelines.isFinished(id)
}

// Sync makes the appended batches durable, and returns their coverage and size. Calls must not overlap.
func (w *Writer) Sync() (_ Coverage, byteCount int64, _ error) {
	w.mutex.Lock()
	coverage, byteCount := w.timelines.getCoverage(), w.byteCount
	w.mutex.Unlock()
	err := w.file.Sync()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err = cmp.Or(w.err, err); w.err != nil {
		return Coverage{}, 0, w.err
	}
	w.syncedBytes = byteCount
	return coverage, byteCount, nil
}

// Close closes the file without a sync.
func (w *Writer) Close() error { return w.file.Close() }

func (l *Log) readBatch(offset int64) (*changestream.Batch, error) {
	content, _, err := l.readFrame(offset)
	if err != nil {
		return nil, err
	}
	return changestream.DecodeBatch(content)
}

// readFrame returns the decompressed content of the frame at offset, and the offset of the next one.
func (l *Log) readFrame(offset int64) ([]byte, int64, error) {
	readBytes := func(length int64) ([]byte, error) {
		if offset += length; offset > l.byteCount {
			return nil, errInvalidFrame
		}
		content := make([]byte, length)
		_, err := l.file.ReadAt(content, offset-length)
		return content, err
	}
	content, err := readBytes(headerBytes)
	if err != nil {
		return nil, 0, err
	}
	header, isValid := decodeHeader(content)
	if !isValid {
		return nil, 0, errInvalidFrame
	}
	if content, err = readBytes(int64(header.length)); err != nil || computeChecksum(content) != header.checksum {
		return nil, 0, cmp.Or(err, errInvalidFrame)
	}
	content, err = l.decompressor.DecodeAll(content, nil)
	return content, offset, err
}

// wasSynced reports whether a later frame states that the byte at offset was durable.
func (l *Log) wasSynced(offset int64) (bool, error) {
	input := bufio.NewReader(io.NewSectionReader(l.file, offset, l.byteCount-offset))
	for {
		encoded, err := input.Peek(headerBytes)
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		if header, isValid := decodeHeader(encoded); isValid && header.syncedBytes > offset && header.syncedBytes <= l.byteCount {
			return true, nil
		}
		_, _ = input.Discard(1) // The byte is buffered.
	}
}
