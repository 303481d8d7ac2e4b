package transfer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/vurelia/onetrip/internal/command"
)

// maxLineBytes exceeds the line of the largest key, with every byte escaped.
const maxLineBytes = 8 << 20

// fileSource reads JSON Lines. Its offsets are line numbers.
type fileSource struct {
	*os.File
	description sourceDescription
	readBytes   int64
}

// OpenFileSource returns the JSON Lines at path, or on standard input if path is "-". An import of a
// regular file can be resumed while the file keeps its name, size and modification time.
func OpenFileSource(path string) (Source, error) {
	file := os.Stdin
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	info, err := file.Stat()
	if err == nil && info.IsDir() {
		err = fmt.Errorf("%s is a directory; import reads JSON Lines, and 'onetrip restore' reads a backup", path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	source := &fileSource{File: file, description: sourceDescription{identity: rand.Text(), isRepeatable: true, unit: "KiB"}}
	if info.Mode().IsRegular() {
		absolutePath, _ := filepath.Abs(path) // It fails only without a working directory.
		source.description.identity = fmt.Sprintf("file %q %d %d", absolutePath, info.Size(), info.ModTime().UnixNano())
		source.description.totalAmount = info.Size() >> 10
	}
	return source, nil
}

func (s *fileSource) describeSource() sourceDescription { return s.description }

func (s *fileSource) Read(buffer []byte) (int, error) {
	size, err := s.File.Read(buffer)
	s.readBytes += int64(size)
	return size, err
}

// readEntries also reads the lines before start, to list their errors again.
func (s *fileSource) readEntries(ctx context.Context, start sourcePosition, sink *importSink) error {
	reader := bufio.NewReaderSize(decodeText(s), maxLineBytes)
	for lineNumber := uint64(1); ctx.Err() == nil; lineNumber++ {
		text, isTooLong, err := readLine(reader)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		storeKey, reportLine := sink.addKey, sink.rejectEntry
		if lineNumber <= start.Offset {
			storeKey, reportLine = func(key command.Key) error { _, err := command.EncodeKey(key); return err }, sink.listEntry
		}
		if reason := importLine(text, isTooLong, storeKey); reason != nil {
			err = reportLine(fmt.Sprintf("line %d", lineNumber), reason)
		}
		if err == nil && lineNumber > start.Offset {
			err = sink.markPosition(ctx, sourcePosition{Offset: lineNumber}, s.readBytes>>10)
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// readLine returns the next line without its ending, or skips one that exceeds the reader's buffer.
func readLine(reader *bufio.Reader) (text []byte, isTooLong bool, err error) {
	text, isTooLong, err = reader.ReadLine()
	for hasMore := isTooLong; hasMore && err == nil; {
		if _, hasMore, err = reader.ReadLine(); errors.Is(err, io.EOF) {
			return nil, true, nil
		}
	}
	return text, isTooLong, err
}

func importLine(text []byte, isTooLong bool, storeKey func(command.Key) error) error {
	if isTooLong {
		return fmt.Errorf("the line exceeds the limit of %d bytes", maxLineBytes)
	}
	// Concatenated files have a byte-order mark at the start of each.
	if text = bytes.TrimPrefix(text, []byte("\ufeff")); len(bytes.TrimSpace(text)) == 0 {
		return nil
	}
	key, err := parseLine(text)
	if err != nil {
		return err
	}
	return storeKey(key)
}
