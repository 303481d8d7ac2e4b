package store

import (
	"bytes"
	"errors"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// rowReader reads single rows from the runs and Pebble, as of its first read or later. It uses an iterator, which unlike
// DB.Get can use the bloom filters of the last level.
type rowReader struct {
	generation *generation
	iterator   *pebble.Iterator
	runs       []*run
	rowKey     []byte
}

// openForKeys lets the reader skip the runs and tables that have none of keys. It may then read no other key.
func (r *rowReader) openForKeys(keys ...string) {
	g, probes := r.generation, make([]filterProbe, len(keys))
	for index, key := range keys {
		if isIndexKey(g.store, key) {
			return
		}
		probes[index] = newFilterProbe(maphash.String(filterSeed, key))
	}
	options := pebble.IterOptions{UseL6Filters: true}
	if skipped := g.findSkippedIngestions(probes); len(skipped) > 0 {
		options.PointKeyFilters = append(make([]pebble.BlockPropertyFilter, 0, 2), skipped) // Pebble appends one.
	}
	iterator, runs, err := g.openIterator(&options)
	g.store.stopOnError(err)
	r.iterator, r.runs = iterator, slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return r.filter.excludesAll(probes...) })
}

// readRow returns a copy of the value of key.
func (r *rowReader) readRow(key string) (value []byte, exists bool) {
	exists = r.visitRow(key, func(stored []byte) { value = bytes.Clone(stored) })
	return value, exists
}

func (r *rowReader) hasRow(key string) bool { return r.visitRow(key, func([]byte) {}) }

// visitRow passes the value of key, if it exists, to visit, which must not retain it.
func (r *rowReader) visitRow(key string, visit func(value []byte)) (exists bool) {
	s := r.generation.store
	s.diskReadCount.Add(1)
	r.rowKey = appendRowKey(r.rowKey[:0], key)
	if s.options.Cache.lengths.GetRowLength(r.rowKey[1:]) > 0 {
		return r.generation.visitLongRow(r.rowKey, visit)
	}
	var err error
	if r.iterator == nil {
		r.iterator, r.runs, err = r.generation.openIterator(&pebble.IterOptions{UseL6Filters: true})
		s.stopOnError(err)
	}
	value, exists, isInRuns := findInRuns(r.runs, r.rowKey)
	if !isInRuns && r.iterator.SeekPrefixGE(r.rowKey) { // the default comparer's prefix is the whole key
		value, err = r.iterator.ValueAndErr()
		s.stopOnError(err)
		exists = true
	}
	if s.stopOnError(r.iterator.Error()); exists {
		visit(value)
	}
	return exists
}

// visitLongRow is visitRow for the latest version of a long row. DB.Get stops at that version,
// while an iterator would read the block of every older one, and retain it until its next seek in that sublevel.
func (g *generation) visitLongRow(rowKey []byte, visit func(value []byte)) (exists bool) {
	value, exists, isInRuns := findInRuns(g.getRuns(nil), rowKey)
	if !isInRuns {
		stored, closer, err := g.database.Get(rowKey)
		if errors.Is(err, pebble.ErrNotFound) {
			return false
		}
		g.store.stopOnError(err)
		defer func() { g.store.stopOnError(closer.Close()) }()
		value, exists = stored, true
	}
	if exists {
		visit(value)
	}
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
	reader.openForKeys(key)
	return reader.readRow(key)
}

func (s *pebbleStore) GetMany(keys []string, visit func(index int, value []byte, exists bool) bool) {
	clearCount := s.clearCount.Load()
	g := s.acquireCurrent()
	defer g.releaseReference()
	fill := tableFill{clearCount: clearCount, batchCount: g.batchCount.Load(), rows: make([]Write, 0, len(keys))}
	reader, fillBytes := rowReader{generation: g}, 0
	reader.openForKeys(keys...)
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
