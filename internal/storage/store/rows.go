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
	writes = getSortedWrites(writes)
	r := newRun(writes, encodeHeaderValue(g.batchCount.Load()+1, header))
	s.writeMutex.Lock()
	s.applyFillsLocked()
	isReplacing := false
	s.updateTableLocked(g, writes, func(records []Write, isStored func(key string) bool) { // reads the rows as they are before the run
		s.table.ApplyDirty(records, isStored, func() {
			if !isReplacing {
				s.replacementMutex.Lock()
				isReplacing = true
			}
		})
	})
	hotIndexes := make([]int, 0, len(writes))
	for index := range writes {
		r.setFlags(index, rowFlags{writes[index].IsDeleted, writes[index].IsInsertion()})
		if !writes[index].IsDirty() {
			hotIndexes = append(hotIndexes, index)
		}
	}
	fillRatio := g.appendRun(r, hotIndexes)
	if g.batchCount.Add(1); isReplacing {
		s.replacementMutex.Unlock()
	}
	s.writeMutex.Unlock()
	g.boundRuns(fillRatio)
}

type pebbleSnapshot struct {
	generation *generation
	snapshot   *pebble.Snapshot
	view       hotView
}

func (s *pebbleStore) NewSnapshot() Snapshot {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	g := s.acquireCurrent()
	snapshot := &pebbleSnapshot{generation: g}
	snapshot.view = g.openHotView(func() { snapshot.snapshot = g.database.NewSnapshot() })
	snapshot.view.dirtyRows = s.table.OpenView()
	return snapshot
}

func (s *pebbleSnapshot) openIterator(options *pebble.IterOptions) (*pebble.Iterator, hotView, error) {
	iterator, err := s.snapshot.NewIter(options)
	return iterator, hotView{bucketDirectory: s.view.bucketDirectory, dirtyRows: s.view.dirtyRows}, err
}

func (s *pebbleSnapshot) Scan(from, to []byte, visit func(key, value []byte) bool) {
	_, err := scanRows(s.openIterator, from, to, noKeyLimit, visit)
	s.generation.store.stopOnError(err)
}

func (s *pebbleSnapshot) Close() {
	s.view.closeView()
	s.generation.store.stopOnError(s.snapshot.Close())
	s.generation.scheduler.recheckGarbage()
	s.generation.releaseReference()
}
