package backup

import (
	"io"
	"math"
	"os"

	"github.com/klauspost/compress/zstd"

	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// compressionWindow is the zstd window of a part, and the largest that a reader accepts.
const compressionWindow = 1 << 20

// part is a compressed row stream of one snapshot: a segment, or the share of one partition in it.
type part struct {
	rowstream.Header
	KeyCount int64 `json:"key_count"`
	// RefundCount is the number of keys that have refunds.
	RefundCount int64 `json:"refund_count"`
}

func (p *part) countRow(row rowformat.Row) {
	if row.IsKey() {
		p.KeyCount++
	}
	if row.HasRefunds() {
		p.RefundCount++
	}
}

// partWriter compresses a row stream into a file.
type partWriter struct {
	file       *os.File
	compressor *zstd.Encoder
}

func (w *partWriter) resetFile() (err error) {
	if err = w.file.Truncate(0); err == nil {
		w.compressor, err = zstd.NewWriter(io.NewOffsetWriter(w.file, 0),
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindow))
	}
	return err
}

func (w *partWriter) Write(data []byte) (int, error) {
	size, err := w.compressor.Write(data)
	if err != nil {
		err = localError{err}
	}
	return size, err
}

// scanPart visits the rows of a part's file, as rowstream.Read does.
func scanPart(file io.ReaderAt, visit func(rowformat.Row) error) (rowstream.Header, error) {
	decompressor, err := zstd.NewReader(readFromStart(file), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressionWindow))
	if err != nil {
		return rowstream.Header{}, err
	}
	defer decompressor.Close()
	return rowstream.Read(decompressor, visit)
}

func readFromStart(file io.ReaderAt) io.Reader { return io.NewSectionReader(file, 0, math.MaxInt64) }
