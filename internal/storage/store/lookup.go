package store

import (
	"bytes"
	"strings"

	"github.com/vurelia/onetrip/internal/storage/rowtable"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// visitValue passes the value of key, if it exists, to visit, which must not retain it.
func (s fileSnapshot) visitValue(key []byte, visit func(value []byte)) (exists bool) {
	_, err := sortedrun.VisitRow(s.layers, key, func(row sortedrun.Row) {
		if exists = !row.IsDeleted; exists {
			visit(row.Value)
		}
	})
	s.generation.store.stopOnError(err)
	return exists
}

// readRow returns a copy of the value of key.
func (s fileSnapshot) readRow(key string) (value []byte, exists bool) {
	s.generation.store.diskReadCount.Add(1)
	exists = s.visitValue([]byte(key), func(stored []byte) { value = bytes.Clone(stored) })
	return value, exists
}

// measureRow returns the rowtable.MeasureRow of key, or 0 if it is absent.
func (s fileSnapshot) measureRow(key string) (size uint32) {
	s.generation.store.diskReadCount.Add(1)
	s.visitValue([]byte(key), func(stored []byte) { size = rowtable.MeasureRow(len(key), len(stored)) })
	return size
}

func (s *fileStore) Get(key string) (value []byte, exists bool) {
	if value, exists, isKnown := s.GetResident(nil, []byte(key)); isKnown {
		return value, exists
	}
	snapshot := s.acquireSnapshot()
	defer snapshot.Close()
	return snapshot.readRow(key)
}

func (s *fileStore) GetMany(keys []string, visit func(index int, value []byte, exists bool) bool) {
	clearCount := s.clearCount.Load()
	fill := tableFill{clearCount: clearCount, batchCount: s.batchCount.Load(), rows: make([]Write, 0, len(keys))}
	snapshot, fillBytes := s.acquireSnapshot(), 0
	defer snapshot.Close()
	for index, key := range keys {
		value, exists := snapshot.readRow(key)
		if fillBytes += len(value); exists && fillBytes <= maxFillBytes && !isIndexKey(s, key) {
			fill.rows = append(fill.rows, Write{Key: strings.Clone(key), Value: bytes.Clone(value)})
		}
		if !visit(index, value, exists) {
			break
		}
	}
	s.submitFill(fill)
}
