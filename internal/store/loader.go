package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	loadedTableSize = 32 << 20
	// loadedBytesPerSync limits the dirty data that the log's fdatasync can queue behind.
	loadedBytesPerSync = 512 << 10
	lastLevel          = 6
)

// pebbleLoader writes sorted tables and ingests them into a new generation.
type pebbleLoader struct {
	generation *generation // nil after Install or Discard
	isFinished bool
	tablePaths []string
	table      *sstable.Writer
	tableSize  int
	rowKey     []byte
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
	return &pebbleLoader{generation: g}, nil
}

func (l *pebbleLoader) Add(key, value []byte) error {
	if l.table == nil {
		if err := l.createTable(); err != nil {
			return err
		}
	}
	l.rowKey = appendRowKey(l.rowKey[:0], key)
	if err := l.table.Set(l.rowKey, value); err != nil {
		return err
	}
	if l.tableSize += len(key) + len(value); l.tableSize >= loadedTableSize {
		return l.closeTable()
	}
	return nil
}

func (l *pebbleLoader) createTable() error {
	s := l.generation.store
	fileSystem := s.options.FileSystem
	path := fileSystem.PathJoin(s.getPath(l.generation.number.getName()), fmt.Sprintf("loaded-%d", len(l.tablePaths)))
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: loadedBytesPerSync})
	options := s.buildPebbleOptions()
	options.EnsureDefaults()
	l.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(lastLevel, l.generation.database.TableFormat()))
	l.tablePaths, l.tableSize = append(l.tablePaths, path), 0
	return nil
}

// closeTable syncs and closes the table being written, if there is one.
func (l *pebbleLoader) closeTable() error {
	table := l.table
	if table == nil {
		return nil
	}
	l.table = nil
	return table.Close()
}

func (l *pebbleLoader) Finish(header []byte) error {
	g := l.generation
	err := l.closeTable()
	if err == nil && len(l.tablePaths) > 0 {
		err = g.database.Ingest(context.Background(), l.tablePaths)
	}
	if err == nil {
		err = g.applyBatch(nil, header)
	}
	if err == nil {
		err = g.database.Flush()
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
	s.clearTable()
	s.startWarmUp(s.stopOnError)
	previous.isObsolete.Store(true)
	s.cleanups.Go(previous.release)
	l.generation = nil
	return nil
}

func (l *pebbleLoader) Discard() {
	if g := l.generation; g != nil {
		_ = l.closeTable() // the table is deleted whether or not it is complete
		g.isObsolete.Store(true)
		g.release()
		l.generation = nil
	}
}
