package wal

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// ReadRecords returns the synced records that partition has not released, in append order. The caller must not
// call Release for partition meanwhile.
func (l *Log) ReadRecords(partition uint16) (records [][]byte, err error) {
	segments, released := l.copyRetainedSegments(partition)
	state := recovery{replay: func(owner uint16, offset Offset, record []byte) error {
		if owner == partition && offset >= released {
			records = append(records, record)
		}
		return nil
	}}
	for _, s := range segments {
		if s.file, err = openSegmentFile(l.options.FileSystem, l.getPath(s.getName())); err != nil {
			return nil, err
		}
		enableDirectIO(s.file) // The writer bypasses the page cache.
		state.content = allocateBlocks(int(s.size))
		if err := errors.Join(state.replaySegment(s), s.closeFile()); err != nil {
			return nil, diskfile.ClassifyReadError(err)
		}
	}
	return records, nil
}

// copyRetainedSegments returns the segments from the first that partition needs, each cut to its synced size.
func (l *Log) copyRetainedSegments(partition uint16) (copies []*segment, released Offset) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	released = max(l.released[partition], 1)
	for _, s := range l.segments {
		if s.usedSize > 0 && (len(copies) > 0 || s.lastOffsets[partition] >= released) {
			copies = append(copies, newSegment(s.number, segmentFile{s.id, s.usedSize}, nil))
		}
	}
	return copies, released
}

// ScanIntactRecords visits each record of a damaged log that lies within one intact group, in no particular order.
// That includes released records. A record is valid only during the call of visit.
func ScanIntactRecords(fileSystem vfs.FS, directory string, visit func(partition uint16, record []byte)) error {
	names, err := fileSystem.List(directory)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, segmentSuffix) {
			err = errors.Join(err, scanIntactGroups(fileSystem, fileSystem.PathJoin(directory, name), visit))
		}
	}
	return err
}

func scanIntactGroups(fileSystem vfs.FS, path string, visit func(partition uint16, record []byte)) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	content, readErr := io.ReadAll(io.LimitReader(file, maxSegmentSize))
	for start := 0; start+blockSize <= len(content); start += blockSize {
		number := segmentNumber(binary.LittleEndian.Uint64(content[start+4:])) // The manifest may be damaged too.
		if state, group := decodeSector(content, start, number); state != sectorWritten || group.getStart() != start {
			continue
		}
		payload, end, err := decodeGroup(content, start, number, nil)
		if err != nil || end == start {
			continue
		}
		fragments, err := decodeFragments(payload)
		if err != nil {
			continue
		}
		for _, f := range fragments {
			if len(f.data) == int(f.recordSize) {
				visit(f.partition, f.data)
			}
		}
	}
	return errors.Join(readErr, file.Close())
}
