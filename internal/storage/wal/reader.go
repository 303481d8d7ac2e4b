package wal

import (
	"errors"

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
