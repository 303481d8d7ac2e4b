package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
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
	defer g.release()
	value, closer, err := g.database.Get(appendRowKey(make([]byte, 0, 1+len(key)), key))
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
	defer g.release()
	iterator, err := g.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	s.stopOnError(err)
	var rowKey []byte
	for index, key := range keys {
		rowKey = appendRowKey(rowKey[:0], key)
		var value []byte
		exists := iterator.SeekPrefixGE(rowKey) // the default comparer's prefix is the whole key
		s.stopOnError(iterator.Error())
		if exists {
			value, err = iterator.ValueAndErr()
			s.stopOnError(err)
			value = bytes.Clone(value)
			found = append(found, Write{Key: key, Value: value})
		}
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
	defer g.release()
	return scanRows(g.database, from, to, visit)
}

func scanRows(reader pebble.Reader, from, to []byte, visit func(key, value []byte) bool) error {
	bounds := pebble.IterOptions{LowerBound: appendRowKey(nil, from), UpperBound: headerKey}
	if to != nil {
		if bytes.Compare(from, to) >= 0 {
			return nil
		}
		bounds.UpperBound = appendRowKey(nil, to)
	}
	iterator, err := reader.NewIter(&bounds)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key()[1:], value) {
			break
		}
	}
	return cmp.Or(err, iterator.Close())
}

func (s *pebbleStore) Apply(writes []Write, header []byte) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	g := s.acquireCurrent()
	defer g.release()
	s.stopOnError(g.applyBatch(writes, header))
	s.table.Apply(writes)
	s.changeCount.Add(1)
}

// applyBatch commits one Pebble batch. Pebble never splits a batch between memtables, and flushes
// memtables oldest first with one MANIFEST edit, so a crash leaves a prefix of the batches.
func (g *generation) applyBatch(writes []Write, header []byte) error {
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
	batchCount := g.batchCount.Load() + 1
	if err == nil {
		err = batch.Set(headerKey, append(binary.AppendUvarint(nil, batchCount), header...), nil)
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		g.batchCount.Store(batchCount)
	}
	return errors.Join(err, batch.Close())
}

type pebbleSnapshot struct {
	generation *generation
	snapshot   *pebble.Snapshot
}

func (s *pebbleStore) NewSnapshot() Snapshot {
	g := s.acquireCurrent()
	return &pebbleSnapshot{g, g.database.NewSnapshot()}
}

func (s *pebbleSnapshot) Scan(from, to []byte, visit func(key, value []byte) bool) {
	s.generation.store.stopOnError(scanRows(s.snapshot, from, to, visit))
}

func (s *pebbleSnapshot) Close() {
	s.generation.store.stopOnError(s.snapshot.Close())
	s.generation.release()
}
