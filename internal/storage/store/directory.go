package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowtable"
	"github.com/vurelia/onetrip/internal/storage/tokentable"
)

const generationPrefix = "generation-"

var errClosed = errors.New("store is closed")

// fileStore implements Store as a directory with a state file and one subdirectory for each
// generation. Installing a snapshot points the state file at a new generation.
type fileStore struct {
	directory  string
	options    Options
	failure    failure
	background sync.WaitGroup // flushes, and deletions of replaced generations
	residentRows

	// stateMutex is held to write the state file or to change the layers in files. It is locked before mutex.
	stateMutex sync.Mutex
	state      directoryState
	// closeMutex lets Close wait for a Flush in progress. It is locked before stateMutex.
	closeMutex sync.Mutex

	mutex           sync.Mutex
	current         *generation // nil after Close
	lastGeneration  generationNumber
	generationCount int // the last one to close releases lock
	lock            io.Closer
}

// Open opens or creates the store in directory, and returns it with the header of its last durable
// batch, which is empty for a new store. It verifies metadata and the trailers of files; a block is
// verified when it is read. It waits until the row table is loaded, but not beyond 20 s after NewCache.
func Open(directory string, options Options) (Store, []byte, error) {
	return openFileStore(directory, options, func(*fileStore) error { return nil })
}

// openFileStore is Open, and calls openTokens during the warm-up.
func openFileStore(directory string, options Options, openTokens func(*fileStore) error) (Store, []byte, error) {
	if options.FileSystem == nil {
		options.FileSystem = vfs.Default
	}
	if options.Cache == nil {
		options.Cache = NewCache(defaultCacheBytes)
	}
	lock, err := diskfile.LockDirectory(options.FileSystem, directory)
	if err != nil {
		return nil, nil, fmt.Errorf("open store: %w", diskfile.ClassifyReadError(err))
	}
	s := &fileStore{directory: directory, options: options, lock: lock, failure: failure{signal: make(chan struct{})}}
	s.table, s.fills = rowtable.New(0), make(chan tableFill, maxQueuedFills)
	header, err := s.openCurrentGeneration()
	if err != nil {
		return nil, nil, fmt.Errorf("open store %s: %w", directory, errors.Join(diskfile.ClassifyReadError(err), lock.Close()))
	}
	options.Cache.addStore(s)
	s.updateTableLimit()
	s.chargeFileIndexes(s.current)
	if err := s.waitForWarmUp(openTokens); err != nil {
		return nil, nil, fmt.Errorf("open store %s: %w", directory, errors.Join(s.recordDamage(err), s.Close()))
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.current.startMergesLocked()
	return s, header, nil
}

func (s *fileStore) getPath(name string) string {
	return s.options.FileSystem.PathJoin(s.directory, name)
}

func (s *fileStore) openCurrentGeneration() (header []byte, err error) {
	if err := s.loadState(); err != nil {
		return nil, err
	}
	if err := s.recheckUnreadableFiles(); err != nil {
		return nil, err
	}
	s.lastGeneration = max(s.state.generation, 1)
	g := s.newGeneration(s.lastGeneration)
	if err := g.initializeState(); err != nil {
		return nil, err
	}
	if err := g.openLayers(s.state.layers); err != nil {
		return nil, classifyDamage(err)
	}
	s.current, s.generationCount = g, 1
	return bytes.Clone(s.state.header), classifyDamage(g.removeUnlistedFiles())
}

// initializeState writes the state file of a new store, or of one that it migrates.
func (g *generation) initializeState() (err error) {
	state := directoryState{generation: g.number}
	switch previous := g.store.state; {
	case previous.generation == 0:
		err = diskfile.CreateDirectory(g.files.FileSystem, g.files.Path)
	case previous.isPebble:
		state, err = g.migrateFromPebble(previous.pebbleBatchCount)
	default:
		return nil
	}
	if err != nil {
		return err
	}
	return g.store.writeState(state)
}

// removeUnlistedFiles deletes what a crash or a migration has left.
func (g *generation) removeUnlistedFiles() error {
	isListed, fileSystem := map[string]bool{}, g.files.FileSystem
	for _, layer := range g.store.state.layers {
		for _, name := range layer.ListFileNames() {
			isListed[name] = true
		}
	}
	names, err := fileSystem.List(g.files.Path)
	for _, name := range names {
		if err == nil && !isListed[name] && !tokentable.IsTableFile(name) {
			err = fileSystem.Remove(fileSystem.PathJoin(g.files.Path, name))
		}
	}
	return err
}

// loadState reads the state file, or creates it for a new store, and deletes every generation that
// is not the current one.
func (s *fileStore) loadState() error {
	fileSystem := s.options.FileSystem
	if err := s.checkDamageFile(); err != nil {
		return err
	}
	if err := s.consumeMalformedFile(); err != nil {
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

// acquireCurrent returns the current generation, which the caller must release, or nil after Close.
func (s *fileStore) acquireCurrent() *generation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != nil {
		s.current.referenceCount.Add(1)
	}
	return s.current
}

// replaceCurrent returns the previous generation, whose reference passes to the caller.
func (s *fileStore) replaceCurrent(next *generation) *generation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.current
	s.current = next
	return previous
}

// uncountGeneration records that a generation is closed, and unlocks the directory after the last.
func (s *fileStore) uncountGeneration() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.generationCount--; s.generationCount > 0 {
		return nil
	}
	return s.lock.Close()
}

func (s *fileStore) Close() error {
	if err := s.failure.getError(); err != nil {
		return err
	}
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		s.options.Cache.removeStore(s)
		s.clearTable()
		s.background.Wait()
		s.Flush() // closing drops the layers in memory
		s.closeMutex.Lock()
		defer s.closeMutex.Unlock()
		if previous := s.replaceCurrent(nil); previous != nil {
			previous.stopWorkers()
			previous.releaseReference()
		}
	}()
	select {
	case <-closed:
	case <-s.failure.signal:
	}
	return s.failure.getError()
}
