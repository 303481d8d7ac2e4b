package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// defaultRunCost bounds the rows that a spool sorts in memory, as chunkCost does for a chunk.
	defaultRunCost = 96 << 20
	// spoolHeaderBytes precede each row in a spool: the sizes of its storage key and of its value.
	spoolHeaderBytes = 8
	spoolBufferBytes = 32 << 10
)

// spool is an external merge sort of rows by storage key. Of rows with one storage key, it keeps the last.
type spool struct {
	file      *os.File
	byteCount int64
	// runs holds, for each segment, its sections of the file from the oldest to the newest.
	runs             [segmentCount][]*io.SectionReader
	pending          []pendingRow
	cost, maxRunCost int
	// omittedNames has the keys that scanKeys skips.
	omittedNames map[string]bool
}

// pendingRow is a row that is being sorted or merged. Of two with one storage key, the later has the higher index.
type pendingRow struct {
	rowformat.Row
	// sortKey is the start of the storage key, which decides almost every comparison.
	sortKey uint64
	index   int
}

func newPendingRow(row rowformat.Row, index int) pendingRow {
	var prefix [8]byte
	copy(prefix[:], row.StorageKey)
	return pendingRow{Row: row, sortKey: binary.BigEndian.Uint64(prefix[:]), index: index}
}

// comparePendingRows orders by storage key, and then the later row first.
func comparePendingRows(a, b pendingRow) int {
	if a.sortKey != b.sortKey {
		return cmp.Compare(a.sortKey, b.sortKey)
	}
	return cmp.Or(bytes.Compare(a.StorageKey, b.StorageKey), b.index-a.index)
}

// addRow takes ownership of row.
func (s *spool) addRow(row rowformat.Row) error {
	s.pending = append(s.pending, newPendingRow(row, len(s.pending)))
	if s.cost += row.GetSize() + chunkRowCost; s.cost < s.maxRunCost {
		return nil
	}
	return s.flushRun()
}

// flushRun appends the pending rows to the file as one sorted run.
func (s *spool) flushRun() error {
	slices.SortFunc(s.pending, comparePendingRows)
	writer := bufio.NewWriterSize(s.file, spoolBufferBytes) // It keeps its first error for Flush.
	var segmentBytes [segmentCount]int64
	var header [spoolHeaderBytes]byte
	for _, row := range slices.CompactFunc(s.pending, func(a, b pendingRow) bool { return a.sortKey == b.sortKey && bytes.Equal(a.StorageKey, b.StorageKey) }) {
		binary.LittleEndian.PutUint32(header[:], uint32(len(row.StorageKey)))
		binary.LittleEndian.PutUint32(header[4:], uint32(len(row.Value)))
		for _, field := range [...][]byte{header[:], row.StorageKey, row.Value} {
			_, _ = writer.Write(field)
		}
		segmentBytes[row.GetSlot()/segmentSlots] += int64(spoolHeaderBytes + row.GetSize())
	}
	for segment, size := range segmentBytes {
		if size > 0 {
			s.runs[segment] = append(s.runs[segment], io.NewSectionReader(s.file, s.byteCount, size))
			s.byteCount += size
		}
	}
	clear(s.pending)
	s.pending, s.cost = s.pending[:0], 0
	if err := writer.Flush(); err != nil {
		return fmt.Errorf("sort the keys in $TMPDIR, which needs space for all of them: %w", err)
	}
	return nil
}

// scanSegment visits the flushed rows of a segment in order. Calls may be concurrent.
func (s *spool) scanSegment(segment int, visit func(rowformat.Row) error) error {
	readers := make([]*bufio.Reader, len(s.runs[segment]))
	var heads []pendingRow // the next row of each run, sorted
	advanceRun := func(index int) error {
		row, err := readSpooledRow(readers[index])
		if errors.Is(err, io.EOF) {
			return nil
		}
		head := newPendingRow(row, index)
		position, _ := slices.BinarySearchFunc(heads, head, comparePendingRows)
		heads = slices.Insert(heads, position, head)
		return err
	}
	var err error
	for index, run := range s.runs[segment] {
		readers[index] = bufio.NewReaderSize(io.NewSectionReader(run.Outer()), spoolBufferBytes)
		err = cmp.Or(err, advanceRun(index))
	}
	for previousKey := []byte(nil); len(heads) > 0 && err == nil; {
		next := heads[0]
		heads = slices.Delete(heads, 0, 1)
		if err = advanceRun(next.index); err == nil && !bytes.Equal(next.StorageKey, previousKey) {
			previousKey, err = next.StorageKey, visit(next.Row)
		}
	}
	return err
}

func readSpooledRow(reader *bufio.Reader) (rowformat.Row, error) {
	header, err := reader.Peek(spoolHeaderBytes)
	if err != nil {
		return rowformat.Row{}, err
	}
	valueOffset := spoolHeaderBytes + binary.LittleEndian.Uint32(header)
	buffer := make([]byte, valueOffset+binary.LittleEndian.Uint32(header[4:]))
	_, err = io.ReadFull(reader, buffer)
	return rowformat.Row{StorageKey: buffer[spoolHeaderBytes:valueOffset], Value: buffer[valueOffset:]}, err
}

// scanKeys is scanSegment for a spool of client keys.
func (s *spool) scanKeys(segment int, visit func(rowformat.Key, rowformat.Row) error) error {
	return s.scanSegment(segment, func(row rowformat.Row) error {
		key, err := row.DecodeKey()
		if err != nil || s.omittedNames[string(key.Name)] {
			return err
		}
		return visit(key, row)
	})
}
