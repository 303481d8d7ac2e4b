package store

import (
	"bytes"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// rowReader reads single rows from the runs and Pebble, as of its first read. It uses an iterator, which unlike
// DB.Get can use the bloom filters of the last level.
type rowReader struct {
	generation *generation
	iterator   *pebble.Iterator
	runs       []*run
	rowKey     []byte
}

// readRow returns a copy of the value of key.
func (r *rowReader) readRow(key string) (value []byte, exists bool) {
	s := r.generation.store
	s.diskReadCount.Add(1)
	var err error
	if r.iterator == nil {
		r.iterator, r.runs, err = r.generation.openIterator(&pebble.IterOptions{UseL6Filters: true})
		s.stopOnError(err)
	}
	r.rowKey = appendRowKey(r.rowKey[:0], key)
	value, exists, isInRuns := findInRuns(r.runs, r.rowKey)
	if !isInRuns && r.iterator.SeekPrefixGE(r.rowKey) { // the default comparer's prefix is the whole key
		value, err = r.iterator.ValueAndErr()
		s.stopOnError(err)
		value, exists = bytes.Clone(value), true
	}
	s.stopOnError(r.iterator.Error())
	return value, exists
}

func (r *rowReader) hasRow(key string) bool {
	_, exists := r.readRow(key)
	return exists
}

func (r *rowReader) closeIterator() {
	if r.iterator != nil {
		r.generation.store.stopOnError(r.iterator.Close())
	}
}

func (s *pebbleStore) Get(key string) (value []byte, exists bool) {
	if value, exists, isKnown := s.GetResident(nil, []byte(key)); isKnown {
		return value, exists
	}
	g := s.acquireCurrent()
	defer g.releaseReference()
	reader := rowReader{generation: g}
	defer reader.closeIterator()
	return reader.readRow(key)
}

func (s *pebbleStore) GetMany(keys []string, visit func(index int, value []byte, exists bool) bool) {
	clearCount := s.clearCount.Load()
	g := s.acquireCurrent()
	defer g.releaseReference()
	fill := tableFill{clearCount: clearCount, batchCount: g.batchCount.Load(), rows: make([]Write, 0, len(keys))}
	reader, fillBytes := rowReader{generation: g}, 0
	for index, key := range keys {
		value, exists := reader.readRow(key)
		if fillBytes += len(value); exists && fillBytes <= maxFillBytes && !isIndexKey(s, key) {
			fill.rows = append(fill.rows, Write{Key: strings.Clone(key), Value: bytes.Clone(value)})
		}
		if !visit(index, value, exists) {
			break
		}
	}
	reader.closeIterator()
	s.submitFill(fill)
}
