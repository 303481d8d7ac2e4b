package store

import "github.com/cockroachdb/pebble/v2"

// rowPrefix starts the Pebble key of every row. The header sorts after the rows.
const rowPrefix = 'r'

var headerKey = []byte{rowPrefix + 1}

func appendRowKey[Key string | []byte](buffer []byte, key Key) []byte {
	return append(append(buffer, rowPrefix), key...)
}

func (s *pebbleStore) Apply(writes []Write, header []byte) {
	g := s.acquireCurrent()
	defer g.releaseReference()
	r := newRun(writes, encodeHeaderValue(g.batchCount.Load()+1, header))
	s.writeMutex.Lock()
	s.applyFillsLocked()
	s.updateTableLocked(g, writes) // reads the rows as they are before the run
	fillRatio := g.appendRun(r)
	g.batchCount.Add(1)
	s.writeMutex.Unlock()
	g.boundRuns(fillRatio)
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
	_, err := scanRows(s.openIterator, from, to, noKeyLimit, visit)
	s.generation.store.stopOnError(err)
}

func (s *pebbleSnapshot) Close() {
	s.generation.store.stopOnError(s.snapshot.Close())
	s.generation.scheduler.recheckGarbage()
	s.generation.releaseReference()
}
