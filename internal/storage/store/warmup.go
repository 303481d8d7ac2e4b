package store

import (
	"bytes"
	"math"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
)

const (
	// warmUpReaderCount goroutines read key ranges, and one writes the table.
	warmUpReaderCount = 3
	// warmUpStepBytes is the amount of rows that each reader loads before the warm-up lets Apply run.
	warmUpStepBytes = 2 << 20
	// A step also has minWarmUpStepRows, because it starts with a block of each sublevel, which can be a long value.
	minWarmUpStepRows = eagerSublevels
	// warmUpChunkBytes is the amount of rows that a reader passes to the writer at a time.
	warmUpChunkBytes = 256 << 10
	warmUpChunkCount = 4 * warmUpReaderCount
)

// keyRange is [from, to). A nil to is unbounded.
type keyRange struct {
	from, to []byte
	isLoaded bool
}

// warmUp loads the rows of a store into its table. Apply keeps the loaded ones up to date.
type warmUp struct {
	store       *pebbleStore
	clearCount  uint64
	remaining   []keyRange
	emptyChunks chan *rowChunk
}

// rowChunk is a reusable copy of consecutive rows. writes aliases buffer.
type rowChunk struct {
	writes []Write
	buffer []byte
}

func (c *rowChunk) appendRow(key, value []byte) {
	start := len(c.buffer)
	c.buffer = append(append(c.buffer, key...), value...)
	row := c.buffer[start:]
	c.writes = append(c.writes, Write{Key: unsafe.String(unsafe.SliceData(row), len(key)), Value: row[len(key):]})
}

// startWarmUp loads the rows into the table in the background, and calls onFinished when the table has
// every key, has no room for their fingerprints or is cleared, or a read fails. The caller holds writeMutex or is Open.
func (s *pebbleStore) startWarmUp(onFinished func(error)) {
	w := &warmUp{store: s, clearCount: s.clearCount.Load(), remaining: s.splitKeySpace(), emptyChunks: make(chan *rowChunk, warmUpChunkCount)}
	for range warmUpChunkCount {
		w.emptyChunks <- &rowChunk{}
	}
	go func() {
		var err error
		for len(w.remaining) > 0 && err == nil {
			err = w.runStep()
		}
		onFinished(err)
	}()
}

// splitKeySpace returns up to warmUpReaderCount ranges with equally many tables of the last level.
func (s *pebbleStore) splitKeySpace() []keyRange {
	g := s.acquireCurrent()
	defer g.releaseReference()
	levels, err := g.database.SSTables()
	s.stopOnError(err)
	tables, ranges := levels[lastLevel], []keyRange{{}}
	for index := 1; index < warmUpReaderCount && len(tables) >= warmUpReaderCount; index++ {
		// A table that starts with the header yields an empty key, and then ranges overlap harmlessly.
		boundary := bytes.Clone(tables[index*len(tables)/warmUpReaderCount].Smallest.UserKey[1:])
		ranges[index-1].to = boundary
		ranges = append(ranges, keyRange{from: boundary})
	}
	return ranges
}

func (w *warmUp) runStep() error {
	s := w.store
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.table.HasEvicted() {
		s.options.Cache.growBlockCache()
	}
	if s.clearCount.Load() != w.clearCount || s.table.HasDroppedKeys() {
		w.remaining = nil
		return nil
	}
	fullChunks := make(chan *rowChunk, warmUpChunkCount)
	var readers errgroup.Group
	for index := range w.remaining {
		readers.Go(func() error { return w.readChunks(&w.remaining[index], fullChunks) })
	}
	var err error
	go func() {
		err = readers.Wait()
		close(fullChunks)
	}()
	for chunk := range fullChunks {
		s.table.LoadRows(chunk.writes)
		s.options.Cache.recordLengths(chunk.writes)
		chunk.writes, chunk.buffer = chunk.writes[:0], chunk.buffer[:0]
		w.emptyChunks <- chunk
	}
	if err != nil {
		return err
	}
	if w.remaining = slices.DeleteFunc(w.remaining, func(r keyRange) bool { return r.isLoaded }); len(w.remaining) == 0 {
		s.table.MarkComplete()
	}
	return nil
}

// readChunks reads the rows of one step, and removes them from r.
func (w *warmUp) readChunks(r *keyRange, fullChunks chan<- *rowChunk) error {
	chunk, byteCount, rowCount := <-w.emptyChunks, 0, 0
	r.isLoaded = true
	err := w.store.scanCurrent(r.from, r.to, func(key, value []byte) bool {
		if isIndexKey(w.store, key) {
			r.from, r.isLoaded = []byte{key[0] + 1}, key[0] == math.MaxUint8
			return false
		}
		if byteCount >= warmUpStepBytes && rowCount >= minWarmUpStepRows {
			r.from, r.isLoaded = bytes.Clone(key), false
			return false
		}
		if len(chunk.buffer) >= warmUpChunkBytes {
			fullChunks <- chunk
			chunk = <-w.emptyChunks
		}
		chunk.appendRow(key, value)
		byteCount, rowCount = byteCount+len(key)+len(value), rowCount+1
		return true
	})
	fullChunks <- chunk
	return err
}

// waitForWarmUp delays the node's start, because a replica that serves from Pebble alone is slow.
// It returns the error of a read before the deadline. A later one stops the store.
func (s *pebbleStore) waitForWarmUp() error {
	result, isAbandoned := make(chan error), make(chan struct{})
	defer close(isAbandoned)
	s.startWarmUp(func(err error) {
		select {
		case result <- err:
		case <-isAbandoned:
			s.stopOnError(err)
		}
	})
	select {
	case err := <-result:
		return err
	case <-time.After(time.Until(s.options.Cache.warmUpDeadline)):
		return nil
	}
}
