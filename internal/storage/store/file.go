package store

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferSize is the size of the writes to a table. Pebble would issue two unaligned ones for each block.
const tableBufferSize = 256 << 10

// bufferedFile buffers the appends to a new file until it is synced or closed.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newBufferedFile(file vfs.File) vfs.File {
	return bufferedFile{file, bufio.NewWriterSize(file, tableBufferSize)}
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f bufferedFile) Sync() error                    { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error                { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error                   { return errors.Join(f.buffer.Flush(), f.File.Close()) }

// SyncTo starts the writeback of what has left the buffer, so it never reports a full sync.
func (f bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f pacedFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err == nil && strings.HasSuffix(path, tableSuffix) {
		file = newBufferedFile(file)
	}
	return file, err
}

// failStopFileSystem stops the store when the sync of a directory fails. Pebble would panic for that of a marker file.
type failStopFileSystem struct {
	vfs.FS
	store *pebbleStore
}

func (f failStopFileSystem) Unwrap() vfs.FS { return f.FS }

func (f failStopFileSystem) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return failStopDirectory{directory, f.store}, nil
}

type failStopDirectory struct {
	vfs.File
	store *pebbleStore
}

func (d failStopDirectory) Sync() error {
	d.store.stopOnError(d.File.Sync())
	return nil
}
