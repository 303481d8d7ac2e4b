package tokentable

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	filePrefix = "tokens-"
	// A segment's range of deadlines is the retention's next power of two, divided by 1<<segmentFractionBits.
	segmentFractionBits = 5
	// bytesPerSync limits the dirty data that the log's fdatasync can queue behind.
	bytesPerSync = 512 << 10
)

// segment holds the tokens of one range of deadlines, in one append-only file. It is dropped as a whole.
type segment struct {
	segmentState
	number     uint64
	fileSystem vfs.FS
	path       string
	groups     []*group // oldest first
	// readerCount counts the views and lookups that may read the file.
	readerCount atomic.Int64
	// isEstimated means that Open found a manifest of cluster version 1, so summary.MinCreatedAt may be too late.
	isEstimated bool
	// scannedMinCreatedAt is the result of CorrectEstimates.
	scannedMinCreatedAt atomic.Pointer[int64]
}

// group is consecutive runs of a segment that the index does not tell apart: some in the file, and then some in memory.
type group struct {
	number groupNumber
	runs   []*run // oldest first; its elements never change
	// isFrozen is set once the group is full. It then takes no further run.
	isFrozen bool
	// memoryRunCount and memoryBytes measure the last runs, which no spill has selected.
	memoryRunCount, memoryBytes int
}

func (g *group) getStoredSize() (byteCount uint64) {
	for _, r := range g.runs {
		byteCount += r.getStoredSize()
	}
	return byteCount
}

// computeSegmentEnd returns the last deadline of the segment that holds a token.
func computeSegmentEnd(token rowformat.TokenLifetime) int64 {
	return token.Deadline | (1<<max(bits.Len64(uint64(token.Deadline-token.CreatedAt))-segmentFractionBits, 0) - 1)
}

func (t *Table) newSegment(number uint64) *segment {
	return &segment{number: number, fileSystem: t.fileSystem, path: t.fileSystem.PathJoin(t.directory, fmt.Sprintf("%s%d", filePrefix, number))}
}

// getOpenGroup returns the group that takes the next run, or nil.
func (s *segment) getOpenGroup() *group {
	if len(s.groups) == 0 || s.groups[len(s.groups)-1].isFrozen {
		return nil
	}
	return s.groups[len(s.groups)-1]
}

// readFile opens the file for each read, so the table needs no share of the descriptors.
func readFile(fileSystem vfs.FS, path string, buffer []byte, offset uint64) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	if _, err = file.ReadAt(buffer, int64(offset)); err != nil {
		err = fmt.Errorf("read %d bytes of %s at offset %d: %w", len(buffer), path, offset, err)
	}
	return errors.Join(err, file.Close())
}

// appendToFile writes data durably at fileSize, over whatever a crash has left there.
func (s *segment) appendToFile(data []byte) error {
	file, err := s.fileSystem.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	offset := int64(s.fileSize)
	for chunk := range slices.Chunk(data, bytesPerSync) {
		if _, err = file.WriteAt(chunk, offset); err == nil {
			err = file.SyncData()
		}
		if offset += int64(len(chunk)); err != nil {
			break
		}
	}
	if err = errors.Join(err, file.Close()); err != nil || s.fileSize > 0 {
		return err
	}
	return diskfile.SyncDirectory(s.fileSystem, s.fileSystem.PathDir(s.path))
}
