package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	minMemTableSize = 1 << 20
	maxMemTableSize = 32 << 20
	bloomBitsPerKey = 10
	blockSize       = 8 << 10
	// A store of up to three times the cache, or minTwoLevelBytes, has no level between 0 and the last. Such a level
	// keeps the tombstone of every short-lived row, and each compaction of level 0 rewrites them.
	minTwoLevelBytes = 8 << 30
	tableSuffix      = ".sst"
)

// generationNumber numbers the Pebble databases of a store, from 1.
type generationNumber uint64

func (n generationNumber) getName() string { return fmt.Sprintf("%s%06d", generationPrefix, n) }

// generation is one Pebble database. It stays open while it is current, being loaded or being read.
type generation struct {
	store          *pebbleStore
	number         generationNumber
	database       *pebble.DB
	batchCount     atomic.Uint64
	referenceCount atomic.Int64
	isObsolete     atomic.Bool // its files are deleted when it closes
	scheduler      *compactionScheduler

	ingestMutex       sync.Mutex // is locked before runMutex
	runMutex          sync.Mutex
	runs              []*run // oldest first; its elements never change
	runBytes          int
	longestValueBytes int         // of runs
	ingestions        []ingestion // oldest first; replaced under both mutexes
}

func (s *pebbleStore) getMemTableSize() int {
	return int(min(max(s.options.Cache.blocks.MaxSize()/8, minMemTableSize), maxMemTableSize))
}

func (s *pebbleStore) buildPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                 s.options.FileSystem,
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatTableFormatV6, // the first with a checksum on the table footer
		Cache:              s.options.Cache.blocks,
		FileCache:          s.options.Cache.files,
		MemTableSize:       uint64(s.getMemTableSize()),
		Logger:             fatalLogger{s},
		EventListener: &pebble.EventListener{
			BackgroundError: s.stopOnError,
			// The operation that found the corruption fails too.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
		},
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       2 * eagerSublevels,
		L0StopWritesThreshold:       maxSublevels,
	}
	// Few large tables, each with a single index block, make a lookup touch fewer blocks.
	options.TargetFileSizes[0] = int64(options.MemTableSize / 2)
	options.LBaseMaxBytes = max(3*s.options.Cache.sizeBytes, minTwoLevelBytes)
	// The lower levels inherit these.
	options.Levels[0].BlockSize = blockSize
	options.Levels[0].IndexBlockSize = int(options.MemTableSize / 32)
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ReadSamplingMultiplier = -1 // reads trigger no compaction
	return options
}

func (s *pebbleStore) openGeneration(number generationNumber) (*generation, error) {
	options, scheduler := s.buildPebbleOptions(), newCompactionScheduler(s)
	options.Experimental.CompactionScheduler, options.Experimental.SpanPolicyFunc = scheduler, scheduler.spans.getPolicy
	options.FS = pacedFileSystem{failStopFileSystem{options.FS, s}, &scheduler.deletionPacer}
	database, err := pebble.Open(s.getPath(number.getName()), options)
	if err != nil {
		return nil, err
	}
	g := &generation{store: s, number: number, database: database, scheduler: scheduler}
	g.referenceCount.Store(1)
	scheduler.startWorker(g)
	return g, nil
}

func (g *generation) releaseReference() {
	if g.referenceCount.Add(-1) > 0 {
		return
	}
	s := g.store
	s.stopOnError(g.database.Close())
	if g.isObsolete.Load() {
		s.stopOnError(s.options.FileSystem.RemoveAll(s.getPath(g.number.getName())))
	}
	s.stopOnError(s.uncountGeneration())
}

// verifyGeneration reads the header of the current generation. It opens the database read-only,
// because a writable Pebble deletes the tables that a damaged MANIFEST no longer lists. Every error
// is damage, except one from the operating system about a file that exists.
func (s *pebbleStore) verifyGeneration() (batchCount uint64, header []byte, err error) {
	path := s.getPath(s.state.generation.getName())
	if err := checkPebbleVersion(s.options.FileSystem, path); err != nil {
		return 0, nil, err
	}
	options := s.buildPebbleOptions()
	options.ReadOnly, options.DisableTableStats = true, true
	database, err := pebble.Open(path, options)
	if err == nil {
		if err = s.verifyTableSizes(database, path); err == nil {
			batchCount, header, err = readHeader(database)
		}
		err = errors.Join(err, database.Close())
	}
	if err == nil && batchCount < s.state.flushedBatchCount {
		err = fmt.Errorf("%s holds %d batches, but %d were flushed", path, batchCount, s.state.flushedBatchCount)
	}
	var errno syscall.Errno
	if err != nil && (!errors.As(err, &errno) || errors.Is(errno, fs.ErrNotExist)) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return batchCount, header, err
}

// verifyTableSizes detects missing and truncated tables, which Pebble checks only in the background.
func (s *pebbleStore) verifyTableSizes(database *pebble.DB, path string) error {
	levels, err := database.SSTables()
	if err != nil {
		return err
	}
	for _, tables := range levels {
		for _, table := range tables {
			tablePath := s.options.FileSystem.PathJoin(path, table.BackingSSTNum.String()+tableSuffix)
			information, err := s.options.FileSystem.Stat(tablePath)
			if err != nil {
				return err
			}
			if uint64(information.Size()) != table.Size {
				return fmt.Errorf("%s has %d bytes, expected %d", tablePath, information.Size(), table.Size)
			}
		}
	}
	return nil
}

func encodeHeaderValue(batchCount uint64, header []byte) []byte {
	return append(binary.AppendUvarint(nil, batchCount), header...)
}

func readHeader(database *pebble.DB) (batchCount uint64, header []byte, err error) {
	value, closer, err := database.Get(headerKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil, nil
	}
	if err != nil {
		return 0, nil, err
	}
	batchCount, size := binary.Uvarint(value)
	return batchCount, bytes.Clone(value[max(size, 0):]), closer.Close()
}
