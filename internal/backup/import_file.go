package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// maxLineBytes exceeds the line of the largest string, with every byte escaped.
	maxLineBytes = 8 << 20
	// maxCollectionLineBytes replaces maxLineBytes for a line whose members start within that limit.
	maxCollectionLineBytes = 1 << 30
	// maxLeadingRejections is the number of lines that are listed of a file without any valid line.
	maxLeadingRejections = 10
)

// fileSource reads JSON Lines.
type fileSource struct {
	*os.File
	description sourceDescription
	// openedInfo is the file's state before the first read.
	openedInfo os.FileInfo
	readBytes  int64
	bar        *progress.Bar
}

// OpenFileSource returns the JSON Lines at path, or on standard input if path is "-".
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
	source := &fileSource{File: file, openedInfo: info, description: sourceDescription{totalAmount: info.Size() >> 10, unit: "KiB"}}
	if info.Mode().IsRegular() && path != "-" {
		source.description.location, _ = filepath.Abs(path) // It fails only without a working directory.
	}
	return source, nil
}

func (s *fileSource) describeSource() sourceDescription { return s.description }

func (s *fileSource) Read(buffer []byte) (int, error) {
	size, err := s.File.Read(buffer)
	s.bar.AddDone((s.readBytes+int64(size))>>10 - s.readBytes>>10)
	s.readBytes += int64(size)
	return size, err
}

func (s *fileSource) checkUnchanged(context.Context, *cluster, *spool) error {
	if !s.openedInfo.Mode().IsRegular() {
		return nil
	}
	info, err := s.Stat()
	if s.description.location != "" { // Another file may have replaced it.
		info, err = os.Stat(s.description.location)
	}
	if err == nil && (!os.SameFile(info, s.openedInfo) || info.Size() != s.openedInfo.Size() || !info.ModTime().Equal(s.openedInfo.ModTime())) {
		return fmt.Errorf("%s was modified during the import", s.Name())
	}
	return err
}

// readEntries lists the invalid lines at the end, when it is known whether the file is JSON Lines at all.
func (s *fileSource) readEntries(ctx context.Context, c *cluster, sink *importSink) error {
	deferred, err := createTemporaryFile(0)
	if err != nil {
		return err
	}
	defer func() { _ = deferred.Close() }()
	output, deferredOutput := sink.rejections, bufio.NewWriter(deferred)
	s.bar = sink.bar
	reader := bufio.NewReaderSize(decodeText(s), maxLineBytes)
	for lineNumber := 1; err == nil; lineNumber++ {
		if sink.RejectedCount == maxLeadingRejections {
			sink.rejections = deferredOutput
		}
		if err = ctx.Err(); err == nil {
			err = importLine(reader, lineNumber, sink)
		}
	}
	sink.rejections = output
	switch {
	case !errors.Is(err, io.EOF):
		return err
	case s.readBytes == 0:
		return fmt.Errorf("%s is empty, like the output of an export that was killed; an input without keys needs a blank line", s.Name())
	case sink.RejectedCount > 0 && sink.ImportedCount+sink.ExpiredCount == 0:
		return fmt.Errorf(`none of the %d lines of %s is valid; import reads JSON Lines such as {"key":"a","value":"1"}, so convert CSV and other formats first`, sink.RejectedCount, s.Name())
	}
	if err = deferredOutput.Flush(); err == nil {
		_, err = io.Copy(output, readFromStart(deferred))
	}
	return errors.Join(err, s.checkUnchanged(ctx, c, sink.rows))
}

// readLine returns the next line without its ending, or skips one that exceeds its limit.
func readLine(reader *bufio.Reader) (text []byte, isTooLong bool, err error) {
	text, isTooLong, err = reader.ReadLine()
	hasMore := isTooLong
	if hasMore {
		text, isTooLong = bytes.Clone(text), !bytes.Contains(text, []byte(`"members"`)) && !bytes.Contains(text, []byte(`"stream"`))
	}
	for hasMore && err == nil {
		var rest []byte
		if rest, hasMore, err = reader.ReadLine(); errors.Is(err, io.EOF) {
			return text, isTooLong, nil
		}
		if isTooLong = isTooLong || len(text)+len(rest) > maxCollectionLineBytes; !isTooLong {
			text = append(text, rest...)
		}
	}
	return text, isTooLong, err
}

// importLine passes the next line to sink. Its error wraps io.EOF if there is none.
func importLine(reader *bufio.Reader, lineNumber int, sink *importSink) error {
	text, isTooLong, err := readLine(reader)
	// Concatenated files have a byte-order mark at the start of each.
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	var key rowformat.Key
	var row rowformat.Row
	switch {
	case err != nil:
		return fmt.Errorf("line %d: %w", lineNumber, err)
	case isTooLong:
		err = fmt.Errorf("the line exceeds the limit of %d bytes, or %d for a collection", maxLineBytes, maxCollectionLineBytes)
	case len(bytes.TrimSpace(text)) == 0:
		return nil
	default:
		if key, err = parseLine(text); err == nil {
			row, err = rowformat.EncodeKey(key)
		}
	}
	if err != nil {
		name, isNamed := findLineName(text)
		if isNamed {
			sink.rejectedNames = append(sink.rejectedNames, xxhash.Sum64(name))
		}
		if isTooLong || bytes.ContainsAny(text, `{}"`) {
			sink.hasRejectedObject = true
			// A second object may follow a syntax error, and a wrong checksum may be due to the name.
			if isTooLong || !isNamed || !jsontext.Value(text).IsValid() || errors.Is(err, errChecksumMismatch) {
				sink.hasUnidentifiedLine, sink.laterNames = true, sink.laterNames[:0]
			}
		}
		return sink.rejectEntry(fmt.Sprint("line ", lineNumber), err)
	}
	if sink.hasUnidentifiedLine {
		sink.laterNames = append(sink.laterNames, xxhash.Sum64(key.Name))
	}
	return sink.addKey(key, row)
}
