package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// Under version 1 of STATE, which the releases up to 482090b wrote, a generation is a Pebble database. Each of its keys is
// pebbleRowPrefix and the key of a row, except for pebbleHeaderKey. The value of that is a batch count and the header.
const pebbleRowPrefix, pebbleHeaderKey = 'r', 's'

// migrateFromPebble copies the database of g to one layer, and returns the state that names that. It changes no file of the database.
func (g *generation) migrateFromPebble(flushedBatchCount uint64) (state directoryState, err error) {
	database, header, err := g.openPebble(flushedBatchCount)
	if err != nil {
		return state, err
	}
	files := &sortedrun.Directory{FileSystem: g.files.FileSystem, Path: g.files.Path, OnUnused: func(path string, _ int64) {
		if err != nil {
			_ = g.files.FileSystem.Remove(path) // This only frees the space. The next attempt overwrites the file.
		}
	}}
	writer := files.NewWriter(false)
	defer writer.Close()
	if err := errors.Join(visitPebbleRows(database, writer.AddRow), database.Close()); err != nil {
		return state, g.store.recordDamage(err)
	}
	layer, err := writer.GetLayer()
	if err != nil {
		return state, err
	}
	return newDirectoryState(g.number, header, []*sortedrun.Layer{layer}), nil
}

func visitPebbleRows(database *pebble.DB, visit func(*sortedrun.Row) error) error {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{pebbleRowPrefix}, UpperBound: []byte{pebbleHeaderKey}})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		row := sortedrun.Row{Key: iterator.Key()[1:]}
		if row.Value, err = iterator.ValueAndErr(); err == nil {
			err = visit(&row)
		}
	}
	return errors.Join(classifyPebbleError(err), classifyPebbleError(iterator.Close()))
}

func classifyPebbleError(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", sortedrun.ErrCorrupted, err)
	}
	return err
}

// openPebble opens the database read-only. Every error is damage, except one from the operating system about a file that
// exists. Pebble takes a corrupted or truncated MANIFEST for a torn one, and opens an older state; flushedBatchCount exposes that.
func (g *generation) openPebble(flushedBatchCount uint64) (database *pebble.DB, header []byte, err error) {
	marker, _ := atomicfs.ReadMarker(g.files.FileSystem, g.files.Path, "format-version") // pebble.Open reports any other defect.
	if version, _ := strconv.ParseUint(marker, 10, 64); version > uint64(pebble.FormatNewest) {
		return nil, nil, fmt.Errorf("%w: %s has Pebble format version %d; this binary reads up to version %d", ErrVersion, g.files.Path, version, uint64(pebble.FormatNewest))
	}
	database, err = pebble.Open(g.files.Path, &pebble.Options{
		FS: g.files.FileSystem, ReadOnly: true, DisableWAL: true, DisableTableStats: true, Logger: fatalLogger{g.store},
		MaxOpenFiles: 1, // Pebble raises it to its minimum.
		// The operation that found a corruption fails too.
		EventListener: &pebble.EventListener{BackgroundError: g.store.stopOnError, DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err == nil {
		if header, err = readPebbleHeader(database, flushedBatchCount); err != nil {
			err = errors.Join(err, database.Close())
		}
	}
	var errno syscall.Errno
	if err != nil && (!errors.As(err, &errno) || errors.Is(errno, fs.ErrNotExist)) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return database, header, err
}

func readPebbleHeader(database *pebble.DB, flushedBatchCount uint64) ([]byte, error) {
	value, closer, err := database.Get([]byte{pebbleHeaderKey})
	if err == nil {
		value = bytes.Clone(value)
		err = closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return nil, err
	}
	batchCount, size := binary.Uvarint(value)
	if batchCount < flushedBatchCount {
		return nil, fmt.Errorf("the database holds %d batches, but %d were flushed", batchCount, flushedBatchCount)
	}
	return value[max(size, 0):], nil
}

// fatalLogger is Pebble's logger. Pebble continues after Fatalf if it returns, and reports the
// errors that it logs to the event listener as well.
type fatalLogger struct{ store *fileStore }

func (fatalLogger) Infof(string, ...any)  {}
func (fatalLogger) Errorf(string, ...any) {}

func (l fatalLogger) Fatalf(format string, arguments ...any) {
	for _, argument := range arguments {
		if err, isError := argument.(error); isError {
			l.store.stopOnError(fmt.Errorf("fatal Pebble error: %w", err))
		}
	}
	l.store.stopOnError(fmt.Errorf("fatal Pebble error: %s", fmt.Sprintf(format, arguments...)))
}
