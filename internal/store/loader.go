package store

import (
	"errors"

	"github.com/vurelia/onetrip/internal/rowtable"
)

// pebbleLoader writes sorted tables and ingests them into a new generation.
type pebbleLoader struct {
	generation *generation // nil after Install or Discard
	isFinished bool
	writer     tableWriter
	rowKey     []byte
	filter     *rowtable.Filter // answers for absent keys from Install until the warm-up ends

	// Changes wait in runs, and then in tables that are ingested after those of writer.
	runs          []*run
	runBytes      int
	changeWriters []*tableWriter
}

func (s *pebbleStore) NewLoader() (Loader, error) {
	s.mutex.Lock()
	if s.current == nil {
		s.mutex.Unlock()
		return nil, errClosed
	}
	s.lastGeneration++
	s.generationCount++
	number := s.lastGeneration
	s.mutex.Unlock()

	g, err := s.openGeneration(number)
	if err != nil {
		return nil, errors.Join(err, s.options.FileSystem.RemoveAll(s.getPath(number.getName())), s.uncountGeneration())
	}
	return &pebbleLoader{generation: g, writer: tableWriter{generation: g}, filter: s.table.NewFilter(s.options.Cache.getTableLimit() / 2)}, nil
}

func (l *pebbleLoader) addFilterKey(key []byte) {
	if !isIndexKey(l.generation.store, key) {
		l.filter.AddKey(key)
	}
}

func (l *pebbleLoader) Add(key, value []byte) error {
	l.addFilterKey(key)
	l.rowKey = appendRowKey(l.rowKey[:0], key)
	return l.writer.addRow(l.rowKey, value, true)
}

func (l *pebbleLoader) AddChanges(writes []Write) error {
	for index := range writes {
		if write := &writes[index]; !write.IsDeleted {
			l.addFilterKey([]byte(write.Key))
		}
	}
	r := newRun(writes, nil) // Finish overwrites the header
	l.runs, l.runBytes = append(l.runs, r), l.runBytes+len(r.data)
	// These tables cross the spans. Pebble merges many of them in one compaction only if each is small.
	if len(l.runs) < maxRunCount && l.runBytes < l.generation.store.getMemTableSize()*3/4 {
		return nil
	}
	return l.writeRuns()
}

func (l *pebbleLoader) writeRuns() error {
	writer := &tableWriter{generation: l.generation, batchNumber: 1 + len(l.changeWriters)}
	err := errors.Join(writer.addRuns(l.runs), writer.closeTable())
	l.runs, l.runBytes, l.changeWriters = nil, 0, append(l.changeWriters, writer)
	return err
}

func (l *pebbleLoader) Finish(header []byte) error {
	l.generation.batchCount.Store(1)
	headerValue := encodeHeaderValue(1, header)
	err := l.writer.addRow(headerKey, headerValue, true)
	if err == nil && len(l.runs)+len(l.changeWriters) > 0 {
		l.runs = append(l.runs, newRun(nil, headerValue))
		err = l.writeRuns()
	}
	for _, writer := range append([]*tableWriter{&l.writer}, l.changeWriters...) {
		if err == nil {
			err = writer.ingestTables()
		}
	}
	l.isFinished = err == nil
	return err
}

func (l *pebbleLoader) Install() error {
	g := l.generation
	if g == nil || !l.isFinished {
		return errors.New("loader is unfinished, installed or discarded")
	}
	s := g.store
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	// After an error the state file may name either generation, so the store cannot continue.
	s.stopOnError(s.writeState(directoryState{g.number, g.batchCount.Load()}))
	previous := s.replaceCurrent(g)
	s.clearTableLocked()
	s.table.SetFilter(l.filter)
	s.startWarmUp(s.stopOnError)
	previous.isObsolete.Store(true)
	s.background.Go(previous.releaseReference)
	l.generation = nil
	return nil
}

func (l *pebbleLoader) Discard() {
	if g := l.generation; g != nil {
		_ = l.writer.closeTable() // the table is deleted whether or not it is complete
		l.filter.Clear()
		g.isObsolete.Store(true)
		g.releaseReference()
		l.generation = nil
	}
}
