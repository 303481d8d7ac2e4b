package store

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowtable"
)

const (
	stateFileName    = "STATE"
	generationPrefix = "generation-"
)

var errClosed = errors.New("store is closed")

// directoryState is the content of the state file.
type directoryState struct {
	// generation is the current generation, or 0 before the first one is complete.
	generation generationNumber
	// flushedBatchCount exposes a rollback: Pebble takes a corrupted or truncated MANIFEST for a
	// torn one, and opens an older state without an error.
	flushedBatchCount uint64
}

func (s *directoryState) serializeFields(c *codec.Coder) {
	codec.Unsigned(c, &s.generation)
	codec.Unsigned(c, &s.flushedBatchCount)
}

// pebbleStore implements Store as a directory with a state file and one Pebble database for each
// generation. Installing a snapshot points the state file at a new generation.
type pebbleStore struct {
	directory  string
	options    Options
	failure    failure
	background sync.WaitGroup // ingestions, and deletions of replaced generations
	residentRows

	// stateMutex serializes writes of the state file. It is locked before mutex.
	stateMutex sync.Mutex
	state      directoryState
	// flushMutex lets Close wait for a Flush in progress. It is locked before stateMutex.
	flushMutex sync.Mutex

	mutex           sync.Mutex
	current         *generation // nil after Close
	lastGeneration  generationNumber
	generationCount int // the last one to close releases lock
	lock            io.Closer
}

// Open opens or creates the store in directory, and returns it with the header of its last durable
// batch, which is empty for a new store. It verifies metadata and table sizes; a table block is
// verified when it is read. It waits until the row table is loaded, but not beyond 20 s after NewCache.
func Open(directory string, options Options) (Store, []byte, error) {
	if options.FileSystem == nil {
		options.FileSystem = vfs.Default
	}
	if options.Cache == nil {
		options.Cache = NewCache(defaultCacheBytes)
		defer options.Cache.Close()
	}
	lock, err := diskfile.LockDirectory(options.FileSystem, directory)
	if err != nil {
		return nil, nil, fmt.Errorf("open store: %w", diskfile.ClassifyReadError(err))
	}
	s := &pebbleStore{directory: directory, options: options, lock: lock, failure: failure{signal: make(chan struct{})}}
	s.table, s.fills = rowtable.New(0), make(chan tableFill, maxQueuedFills)
	header, err := s.openCurrentGeneration()
	if err != nil {
		return nil, nil, fmt.Errorf("open store %s: %w", directory, errors.Join(diskfile.ClassifyReadError(err), lock.Close()))
	}
	options.Cache.addStore(s)
	s.updateTableLimit()
	if err := s.waitForWarmUp(); err != nil {
		return nil, nil, fmt.Errorf("open store %s: %w", directory, errors.Join(s.recordDamage(err), s.Close()))
	}
	return s, header, nil
}

func (s *pebbleStore) getPath(name string) string {
	return s.options.FileSystem.PathJoin(s.directory, name)
}

func (s *pebbleStore) openCurrentGeneration() (header []byte, err error) {
	if err := s.loadState(); err != nil {
		return nil, err
	}
	if err := s.recheckUnreadableFiles(); err != nil {
		return nil, err
	}
	isNew := s.state.generation == 0
	s.lastGeneration = max(s.state.generation, 1)
	var batchCount uint64
	if !isNew {
		if batchCount, header, err = s.verifyGeneration(); err != nil {
			return nil, err
		}
	}
	if s.current, err = s.openGeneration(s.lastGeneration); err != nil {
		return nil, err
	}
	s.generationCount = 1
	s.current.batchCount.Store(batchCount)
	if opened := (directoryState{s.lastGeneration, batchCount}); opened != s.state {
		if err := s.writeState(opened); err != nil {
			return nil, errors.Join(err, s.current.database.Close())
		}
	}
	return header, nil
}

// loadState reads the state file, or creates it for a new store, and deletes every generation that
// is not the current one.
func (s *pebbleStore) loadState() error {
	fileSystem := s.options.FileSystem
	if err := s.checkDamageFile(); err != nil {
		return err
	}
	exists, err := diskfile.Read(fileSystem, s.getPath(stateFileName), formats.StoreState, s.state.serializeFields)
	if err != nil {
		return err
	}
	names, err := fileSystem.List(s.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, generationPrefix) || name == s.state.generation.getName() {
			continue
		}
		if !exists {
			return fmt.Errorf("%w: %s is missing", ErrDamaged, stateFileName)
		}
		if err := fileSystem.RemoveAll(s.getPath(name)); err != nil {
			return err
		}
	}
	if exists {
		return nil
	}
	return s.writeState(s.state)
}

func (s *pebbleStore) writeState(state directoryState) error {
	err := diskfile.Write(s.options.FileSystem, s.getPath(stateFileName), formats.StoreState, state.serializeFields)
	if err == nil {
		s.state = state
	}
	return err
}

// acquireCurrent returns the current generation, which the caller must release, or nil after Close.
func (s *pebbleStore) acquireCurrent() *generation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != nil {
		s.current.referenceCount.Add(1)
	}
	return s.current
}

// replaceCurrent returns the previous generation, whose reference passes to the caller.
func (s *pebbleStore) replaceCurrent(next *generation) *generation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.current
	s.current = next
	return previous
}

// uncountGeneration records that a generation is closed, and unlocks the directory after the last.
func (s *pebbleStore) uncountGeneration() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.generationCount--; s.generationCount > 0 {
		return nil
	}
	return s.lock.Close()
}

func (s *pebbleStore) Flush() bool {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	g := s.acquireCurrent()
	if g == nil {
		return false
	}
	defer g.releaseReference()
	flushed := directoryState{g.number, g.batchCount.Load()}
	s.stateMutex.Lock()
	isDurable := s.state == flushed
	s.stateMutex.Unlock()
	if isDurable {
		return true
	}
	s.stopOnError(g.ingestRuns())
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.state.generation == g.number {
		s.stopOnError(s.writeState(flushed))
	}
	return true
}

func (s *pebbleStore) Close() error {
	if err := s.failure.getError(); err != nil {
		return err
	}
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		s.options.Cache.removeStore(s)
		s.writeMutex.Lock()
		s.clearTableLocked()
		s.writeMutex.Unlock()
		s.background.Wait()
		s.Flush() // closing drops the runs
		s.flushMutex.Lock()
		defer s.flushMutex.Unlock()
		if previous := s.replaceCurrent(nil); previous != nil {
			previous.releaseReference()
		}
	}()
	select {
	case <-closed:
	case <-s.failure.signal:
	}
	return s.failure.getError()
}
