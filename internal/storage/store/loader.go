package store

import (
	"errors"

	"github.com/vurelia/onetrip/internal/storage/rowtable"
)

// maxLayerBytes bounds the changes that a loader writes at a time, since the transfer waits meanwhile.
const maxLayerBytes = 24 << 20

// pebbleLoader writes sorted tables and ingests them into a new generation.
type pebbleLoader struct {
	generation *generation // nil after Install or Discard
	isFinished bool
	writer     tableWriter
	rowKey     []byte
	filter     *rowtable.Filter // answers for absent keys from Install until the warm-up ends

	// Changes wait in runs, and then in layers that are ingested after the tables of writer.
	runs                        []*run
	runBytes, longestValueBytes int
	changes                     changeLayers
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
	filter := s.table.NewFilter(s.options.Cache.getTableLimit() / 2)
	return &pebbleLoader{generation: g, writer: tableWriter{generation: g}, changes: changeLayers{generation: g}, filter: filter}, nil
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
	l.runs, l.runBytes, l.longestValueBytes = append(l.runs, r), l.runBytes+len(r.data), max(l.longestValueBytes, r.longestValueBytes)
	limitBytes := min(l.generation.store.options.Cache.getRunLimit(l.longestValueBytes)/2, maxLayerBytes)
	if len(l.runs) < maxRunCount && int64(l.runBytes) < limitBytes {
		return nil
	}
	return l.writeRuns()
}

func (l *pebbleLoader) writeRuns() error {
	runs := l.runs
	l.runs, l.runBytes, l.longestValueBytes = nil, 0, 0
	return l.changes.addRuns(runs)
}

func (l *pebbleLoader) Finish(header []byte) error {
	l.generation.batchCount.Store(1)
	headerValue := encodeHeaderValue(1, header)
	err := l.writer.addRow(headerKey, headerValue, true)
	if err == nil && len(l.runs)+len(l.changes.tiers) > 0 {
		l.runs = append(l.runs, newRun(nil, headerValue))
		err = l.writeRuns()
	}
	layers, mergeErr := l.changes.stopMerges()
	err = errors.Join(err, mergeErr)
	for _, writer := range append([]*tableWriter{&l.writer}, layers...) {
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
		// The tables are deleted whether or not they are complete.
		_ = l.writer.closeTable()
		_, _ = l.changes.stopMerges()
		l.filter.Clear()
		g.isObsolete.Store(true)
		g.releaseReference()
		l.generation = nil
	}
}
