package wal

import (
	"errors"
	"fmt"
	"io"
	"unsafe"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

const (
	manifestName  = "MANIFEST"
	segmentSuffix = ".segment"
	// zeroingChunkSize limits the dirty data that a commit's fdatasync can queue behind.
	zeroingChunkSize = 256 << 10
)

// segmentNumber is a segment's index in the log. Numbers are consecutive, from 1.
type segmentNumber uint64

// segmentFile names a file by the number of the first segment that it held.
type segmentFile struct {
	id   segmentNumber
	size int64
}

func (f segmentFile) getName() string { return fmt.Sprintf("%012d%s", f.id, segmentSuffix) }

// segmentHandle is an open segment file.
type segmentHandle interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	SyncData() error
	Fd() uintptr
}

// segment is one use of a file. Recycling gives the file a new number and leaves its content.
type segment struct {
	segmentFile
	number segmentNumber
	// file is nil once the segment is full, so that a long log holds few descriptors.
	file        segmentHandle
	hasDirectIO bool

	// The writer modifies these fields, under Log.mutex.
	usedSize    int64
	lastOffsets map[uint16]Offset // by partition
}

func newSegment(number segmentNumber, identity segmentFile, file segmentHandle) *segment {
	return &segment{segmentFile: identity, number: number, file: file, lastOffsets: map[uint16]Offset{}}
}

// allocateBlocks returns size zero bytes at an address that is aligned for direct I/O.
func allocateBlocks(size int) []byte {
	buffer := make([]byte, size+blockSize)
	padding := int(-uintptr(unsafe.Pointer(&buffer[0])) % blockSize)
	return buffer[padding : padding+size : padding+size]
}

func (s *segment) writeAndSync(data []byte, position int64) error {
	if _, err := s.file.WriteAt(data, position); err != nil {
		return fmt.Errorf("write %s: %w", s.getName(), err)
	}
	if err := s.file.SyncData(); err != nil {
		return fmt.Errorf("fdatasync %s: %w", s.getName(), err)
	}
	return nil
}

func (s *segment) closeFile() (err error) {
	if s.file != nil {
		err, s.file = s.file.Close(), nil
	}
	return err
}

func closeSegmentFiles(segments []*segment) (err error) {
	for _, s := range segments {
		err = errors.Join(err, s.closeFile())
	}
	return err
}

func (l *Log) getPath(name string) string { return l.options.FileSystem.PathJoin(l.directory, name) }

func (l *Log) openSegment(number segmentNumber, identity segmentFile) (*segment, error) {
	file, err := openSegmentFile(l.options.FileSystem, l.getPath(identity.getName()))
	if err != nil {
		return nil, err
	}
	return newSegment(number, identity, file), nil
}

// createSegment writes zeros over a new file. fallocate alone would leave unwritten extents, whose
// conversion costs every fdatasync a file system journal commit.
func (l *Log) createSegment(number segmentNumber, size int64) (*segment, error) {
	created, err := l.openSegment(number, segmentFile{number, size})
	if err != nil {
		return nil, err
	}
	created.hasDirectIO = enableDirectIO(created.file)
	zeros := allocateBlocks(int(min(size, zeroingChunkSize)))
	for position := int64(0); position < size && err == nil; position += int64(len(zeros)) {
		err = created.writeAndSync(zeros, position)
	}
	if err == nil {
		err = diskfile.SyncDirectory(l.options.FileSystem, l.directory)
	}
	if err != nil {
		return nil, errors.Join(err, created.file.Close())
	}
	return created, nil
}

// manifest lists the files of consecutive segments. It lists a segment before the writer uses it,
// so a missing segment is detected at either end of the log.
type manifest struct {
	firstNumber segmentNumber
	nextOffset  Offset // above the offsets of the reclaimed segments
	files       []segmentFile
}

func (m *manifest) serializeFields(c *codec.Coder) {
	codec.Unsigned(c, &m.firstNumber)
	codec.Unsigned(c, &m.nextOffset)
	codec.Slice(c, &m.files, func(c *codec.Coder, file *segmentFile) {
		codec.Unsigned(c, &file.id)
		codec.Signed(c, &file.size, 0)
		if file.size <= 0 || file.size > maxSegmentSize || file.size%blockSize != 0 {
			c.Fail("invalid segment size %d", file.size)
		}
	})
}

func (l *Log) writeManifest(m manifest) error {
	return diskfile.Write(l.options.FileSystem, l.getPath(manifestName), formats.LogManifest, m.serializeFields)
}
