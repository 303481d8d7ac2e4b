package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/fingerprint"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// maxLoadedChangeBytes bounds the changes that a loader flushes at a time, since the transfer waits meanwhile.
const maxLoadedChangeBytes = 24 << 20

// fileLoader builds a new generation. The changes are its batches, and the rows become its oldest layer.
type fileLoader struct {
	generation *generation // nil after Install or Discard
	writer     *sortedrun.FileWriter
	filter     *fingerprint.Filter // answers for absent keys from Install until the warm-up ends
	isFinished bool
	header     []byte
}

func (s *fileStore) NewLoader() (Loader, error) {
	s.mutex.Lock()
	if s.current == nil {
		s.mutex.Unlock()
		return nil, errClosed
	}
	s.lastGeneration++
	s.generationCount++
	g := s.newGeneration(s.lastGeneration)
	s.mutex.Unlock()

	if err := diskfile.CreateDirectory(s.options.FileSystem, g.files.Path); err != nil {
		return nil, errors.Join(err, s.options.FileSystem.RemoveAll(g.files.Path), s.uncountGeneration())
	}
	// The placeholder keeps a merge of changes from dropping their tombstones.
	placeholder := []*sortedrun.Layer{sortedrun.NewEmptyLayer()}
	g.view = newView(placeholder, 1)
	g.merges.replaceReservation(nil, placeholder)
	return &fileLoader{generation: g, writer: g.files.NewWriter(false), filter: fingerprint.NewFilter(s.options.Cache.getTableLimit() / 2)}, nil
}

func (l *fileLoader) addFilterKey(key []byte) {
	if !isIndexKey(l.generation.store, key) {
		l.filter.AddKey(key)
	}
}

func (l *fileLoader) Add(key, value []byte) error {
	l.addFilterKey(key)
	return l.writer.AddRow(&sortedrun.Row{Key: key, Value: value})
}

func (l *fileLoader) AddChanges(writes []Write) error {
	for index := range writes {
		write := &writes[index]
		// The size is only an estimate here, so it must not drop a tombstone.
		if write.ReplacedSize = max(write.ReplacedSize, 1); !write.IsDeleted {
			l.addFilterKey(write.GetKey())
		}
	}
	g := l.generation
	g.appendBatch(getSortedWrites(writes), nil)
	if batchCount, byteCount := g.measureUnflushedBatches(); batchCount < maxUnflushedCount && byteCount < min(g.store.options.Cache.getUnflushedLimit()/2, maxLoadedChangeBytes) {
		return nil
	}
	return l.flushChanges()
}

// flushChanges also returns the error of an earlier merge.
func (l *fileLoader) flushChanges() error {
	g := l.generation
	err := g.flushBatches()
	g.store.stateMutex.Lock()
	defer g.store.stateMutex.Unlock()
	return errors.Join(err, g.merges.err)
}

func (l *fileLoader) Finish(header []byte) error {
	defer l.writer.Close()
	if err := l.flushChanges(); err != nil {
		return err
	}
	rows, err := l.writer.GetLayer()
	if err != nil {
		return err
	}
	defer rows.ReleaseReference()
	g := l.generation
	g.store.stateMutex.Lock()
	defer g.store.stateMutex.Unlock()
	layers := slices.Clone(g.getView().getFileLayers())
	g.merges.replaceReservation(layers[:1], nil)
	layers[0] = rows
	g.commitLayersLocked(slices.DeleteFunc(layers, (*sortedrun.Layer).IsEmpty), 0, nil)
	l.isFinished, l.header = true, bytes.Clone(header)
	return nil
}

func (l *fileLoader) Install() error {
	g := l.generation
	if g == nil || !l.isFinished {
		return errors.New("loader is unfinished, installed or discarded")
	}
	s := g.store
	defer s.chargeFileIndexes(g)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if g.merges.err != nil {
		return g.merges.err
	}
	// After an error the state file may name either generation, so the store cannot continue.
	s.stopOnError(s.writeState(newDirectoryState(g.number, l.header, g.getView().getFileLayers())))
	previous := s.replaceCurrent(g)
	s.clearTableLocked()
	s.table.SetFilter(l.filter)
	s.startWarmUp(time.Time{}, s.stopOnError)
	g.startMergesLocked()
	previous.isObsolete.Store(true)
	previous.stopWorkers()
	s.background.Go(previous.releaseReference)
	l.generation = nil
	return nil
}

func (l *fileLoader) Discard() {
	if g := l.generation; g != nil {
		l.writer.Close()
		l.filter.Clear()
		g.isObsolete.Store(true)
		g.releaseReference()
		l.generation = nil
	}
}
