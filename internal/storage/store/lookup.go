package store

import (
	"bytes"
	"strings"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// readAheadCount is the queue depth of GetMany. A disk reads five to twenty times as many rows at that depth as at 1.
const readAheadCount = 64

// rowReader reads single rows of a snapshot. It must end with Close.
type rowReader struct {
	sortedrun.Reader
	snapshot fileSnapshot
}

// newRowReader takes ownership of the snapshot.
func (s fileSnapshot) newRowReader() rowReader {
	return rowReader{sortedrun.Reader{Layers: s.layers}, s}
}

func (r *rowReader) Close() {
	r.Reader.Close()
	r.snapshot.Close()
}

// findValue returns a value that is valid until the next call.
func (r *rowReader) findValue(key []byte) (value []byte, exists bool) {
	row, isFound, err := r.FindRow(key)
	if r.snapshot.generation.store.stopOnError(err); !isFound || row.IsDeleted {
		return nil, false
	}
	return row.Value, true
}

// readRow returns a copy of the value of key.
func (r *rowReader) readRow(key string) (value []byte, exists bool) {
	r.snapshot.generation.store.diskReadCount.Add(1)
	value, exists = r.findValue([]byte(key))
	return bytes.Clone(value), exists
}

// prefetchAhead precedes the read of keys[index], and keeps those of the next readAheadCount keys in flight.
func (r *rowReader) prefetchAhead(keys []string, index int) {
	start := index + readAheadCount
	if index == 0 {
		start = 1
	}
	for ahead := start; ahead <= index+readAheadCount && ahead < len(keys); ahead++ {
		if !isCompactToken(keys[ahead]) {
			r.PrefetchRow([]byte(keys[ahead]))
		}
	}
}

// measureRow returns the sortedrun.MeasureRow of key, or 0 if it is absent.
func (r *rowReader) measureRow(key string) uint32 {
	r.snapshot.generation.store.diskReadCount.Add(1)
	value, exists := r.findValue([]byte(key))
	return codec.SelectFlag(exists, sortedrun.MeasureRow(len(key), len(value)))
}

func (s *fileStore) Get(key string) (value []byte, exists bool) {
	if value, exists, isKnown := s.GetResident(nil, []byte(key)); isKnown {
		return value, exists
	}
	reader := s.acquireSnapshot().newRowReader()
	defer reader.Close()
	return reader.readRow(key)
}

func (s *fileStore) GetMany(keys []string, visit func(index int, value []byte, exists bool) bool) {
	clearCount := s.clearCount.Load()
	fill := tableFill{clearCount: clearCount, batchCount: s.batchCount.Load(), rows: make([]Write, 0, len(keys))}
	reader, fillBytes := s.acquireSnapshot().newRowReader(), 0
	defer reader.Close()
	for index, key := range keys {
		reader.prefetchAhead(keys, index)
		value, exists := reader.readRow(key)
		if fillBytes += len(value); exists && fillBytes <= maxFillBytes && !isIndexKey(s, key) {
			fill.rows = append(fill.rows, Write{Key: strings.Clone(key), Value: bytes.Clone(value)})
		}
		if !visit(index, value, exists) {
			break
		}
	}
	s.submitFill(fill)
}
