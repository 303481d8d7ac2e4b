package store

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// rowPrefix starts the Pebble key of every row. The header sorts after the rows.
const rowPrefix = 'r'

var headerKey = []byte{rowPrefix + 1}

func appendRowKey[Key string | []byte](buffer []byte, key Key) []byte {
	return append(append(buffer, rowPrefix), key...)
}

func (s *pebbleStore) Get(key string) (value []byte, exists bool) {
	if value, exists, isKnown := s.table.Get(nil, []byte(key)); isKnown {
		return value, exists
	}
	g := s.acquireCurrent()
	defer g.releaseReference()
	rowKey := appendRowKey(make([]byte, 0, 1+len(key)), key)
	if value, exists, isFound := findInRuns(g.getRuns(nil), rowKey); isFound {
		return value, exists
	}
	value, closer, err := g.database.Get(rowKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	s.stopOnError(err)
	value = bytes.Clone(value)
	s.stopOnError(closer.Close())
	return value, true
}

// GetMany uses one iterator, which unlike DB.Get can use the bloom filters of the last level.
func (s *pebbleStore) GetMany(keys []string, visit func(index int, value []byte, exists bool) bool) {
	changeCount, found := s.changeCount.Load(), make([]Write, 0, len(keys))
	g := s.acquireCurrent()
	defer g.releaseReference()
	iterator, runs, err := g.openIterator(&pebble.IterOptions{UseL6Filters: true})
	s.stopOnError(err)
	var rowKey []byte
	for index, key := range keys {
		rowKey = appendRowKey(rowKey[:0], key)
		value, exists, isInRuns := findInRuns(runs, rowKey)
		if !isInRuns && iterator.SeekPrefixGE(rowKey) { // the default comparer's prefix is the whole key
			value, err = iterator.ValueAndErr()
			s.stopOnError(err)
			value, exists = bytes.Clone(value), true
			found = append(found, Write{Key: key, Value: value})
		}
		s.stopOnError(iterator.Error())
		if !visit(index, value, exists) {
			break
		}
	}
	s.stopOnError(iterator.Close())
	s.fillTable(found, changeCount)
}

func (s *pebbleStore) Scan(from, to []byte, visit func(key, value []byte) bool) {
	s.stopOnError(s.scanCurrent(from, to, visit))
}

func (s *pebbleStore) scanCurrent(from, to []byte, visit func(key, value []byte) bool) error {
	g := s.acquireCurrent()
	defer g.releaseReference()
	return scanRows(g.openIterator, from, to, visit)
}

func (g *generation) openIterator(options *pebble.IterOptions) (iterator *pebble.Iterator, runs []*run, err error) {
	runs = g.getRuns(func() { iterator, err = g.database.NewIter(options) })
	return iterator, runs, err
}

// scanRows merges the rows of an iterator with the runs that override them.
func scanRows(openIterator func(*pebble.IterOptions) (*pebble.Iterator, []*run, error), from, to []byte, visit func(key, value []byte) bool) error {
	bounds := pebble.IterOptions{LowerBound: appendRowKey(nil, from), UpperBound: headerKey}
	if to != nil {
		if bytes.Compare(from, to) >= 0 {
			return nil
		}
		bounds.UpperBound = appendRowKey(nil, to)
	}
	iterator, runs, err := openIterator(&bounds)
	if err != nil {
		return err
	}
	merger := newRunMerger(runs, bounds.LowerBound)
	for isValid, shouldContinue := iterator.First(), true; shouldContinue && iterator.Error() == nil; {
		if isValid && (len(merger) == 0 || bytes.Compare(iterator.Key(), merger[0].key) < 0) {
			var value []byte
			if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key()[1:], value) {
				break
			}
			isValid = iterator.Next()
			continue
		}
		if !merger.hasKeyBelow(bounds.UpperBound) {
			break
		}
		key, value, exists := merger.popRow()
		if shouldContinue = !exists || visit(key[1:], value); isValid && bytes.Equal(iterator.Key(), key) {
			isValid = iterator.Next()
		}
	}
	return cmp.Or(err, iterator.Close())
}

func (s *pebbleStore) Apply(writes []Write, header []byte) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	g := s.acquireCurrent()
	defer g.releaseReference()
	batchCount := g.batchCount.Load() + 1
	if headerValue := encodeHeaderValue(batchCount, header); s.table.HasEvicted() {
		s.options.Cache.growBlockCache()
		s.stopOnError(g.commitBatch(writes, headerValue))
	} else {
		s.stopOnError(g.appendRun(newRun(writes, headerValue)))
	}
	g.batchCount.Store(batchCount)
	s.table.Apply(writes)
	s.changeCount.Add(1)
}

// commitBatch commits one Pebble batch. Pebble never splits a batch between memtables, and flushes
// memtables oldest first with one MANIFEST edit, so a crash leaves a prefix of the batches.
func (g *generation) commitBatch(writes []Write, headerValue []byte) error {
	if !g.hasUsedMemTable.Swap(true) {
		if err := g.ingestRuns(); err != nil {
			return err
		}
	}
	batch := g.database.NewBatch()
	var rowKey []byte
	var err error
	for index := 0; index < len(writes) && err == nil; index++ {
		write := &writes[index]
		if rowKey = appendRowKey(rowKey[:0], write.Key); write.IsDeleted {
			err = batch.Delete(rowKey, nil)
		} else {
			err = batch.Set(rowKey, write.Value, nil)
		}
	}
	if err == nil {
		err = batch.Set(headerKey, headerValue, nil)
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}

type pebbleSnapshot struct {
	generation *generation
	snapshot   *pebble.Snapshot
	runs       []*run
}

func (s *pebbleStore) NewSnapshot() Snapshot {
	g := s.acquireCurrent()
	snapshot := &pebbleSnapshot{generation: g}
	snapshot.runs = g.getRuns(func() { snapshot.snapshot = g.database.NewSnapshot() })
	return snapshot
}

func (s *pebbleSnapshot) openIterator(options *pebble.IterOptions) (*pebble.Iterator, []*run, error) {
	iterator, err := s.snapshot.NewIter(options)
	return iterator, s.runs, err
}

func (s *pebbleSnapshot) Scan(from, to []byte, visit func(key, value []byte) bool) {
	s.generation.store.stopOnError(scanRows(s.openIterator, from, to, visit))
}

func (s *pebbleSnapshot) Close() {
	s.generation.store.stopOnError(s.snapshot.Close())
	s.generation.releaseReference()
}
