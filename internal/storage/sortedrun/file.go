package sortedrun

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// FilePrefix starts the name of each file. A file is blocks and external values, then a trailer. Each ends with a checksum.
const FilePrefix = "rows-"

// Directory holds the files of a stack of layers.
type Directory struct {
	FileSystem vfs.FS
	Path       string
	// Descriptors bounds the files that stay open. Each read of another file opens it.
	Descriptors *semaphore.Weighted
	// OnUnused is called, on any goroutine, for each file that no layer has any more. It must not block.
	OnUnused func(path string, size int64)

	lastFileNumber atomic.Uint64
}

type fileDescriptor struct {
	number  uint64
	trailer extent
	// checksumSeed is random, so that no part of another file passes for one of this file.
	checksumSeed uint32
}

func (d fileDescriptor) getName() string { return FilePrefix + strconv.FormatUint(d.number, 10) }

func (d fileDescriptor) computeChecksum(content []byte, offset uint32) uint32 {
	return crc32.Update(d.checksumSeed+offset, diskfile.ChecksumTable, content)
}

// ListFileNames returns the names of the layer's files.
func (d LayerDescriptor) ListFileNames() (names []string) {
	for _, file := range d.files {
		names = append(names, file.getName())
	}
	return names
}

type rowFile struct {
	fileDescriptor
	directory *Directory
	path      string

	mutex  sync.Mutex
	handle vfs.File // nil unless the file stays open
}

func (d *Directory) newFile(descriptor fileDescriptor) *rowFile {
	return &rowFile{fileDescriptor: descriptor, directory: d, path: d.FileSystem.PathJoin(d.Path, descriptor.getName())}
}

// OpenLayer verifies the sizes and the trailers of the layer's files. All calls must precede NewWriter.
func (d *Directory) OpenLayer(descriptor LayerDescriptor) (*Layer, error) {
	runs := make([]*run, len(descriptor.files))
	for index, file := range descriptor.files {
		d.lastFileNumber.Store(max(d.lastFileNumber.Load(), file.number))
		runs[index] = &run{file: d.newFile(file)}
		err := runs[index].loadIndex()
		if runs[index].file.closeHandle(); err != nil {
			return nil, err
		}
	}
	return newLayer(runs, descriptor.from), nil
}

func (r *run) loadIndex() error {
	f := r.file
	encoded, err := f.readVerified(f.trailer, new([]byte))
	if err != nil {
		return err
	}
	decoder := codec.NewDecoder(encoded)
	r.serializeFields(decoder)
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrCorrupted, f.path, err)
	}
	r.fenceKeys, r.lastKey = bytes.Clone(r.fenceKeys), bytes.Clone(r.lastKey)
	r.publishFilter()
	return nil
}

// openHandle returns a handle that the caller must close unless isShared.
func (f *rowFile) openHandle() (handle vfs.File, isShared bool, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.handle == nil {
		if handle, err = f.directory.FileSystem.Open(f.path); err != nil || !f.directory.Descriptors.TryAcquire(1) {
			return handle, false, err
		}
		f.handle = handle
	}
	return f.handle, true, nil
}

// closeHandle must not overlap a read.
func (f *rowFile) closeHandle() {
	if f.handle != nil {
		_ = f.handle.Close() // Nothing was written.
		f.handle = nil
		f.directory.Descriptors.Release(1)
	}
}

func (f *rowFile) releaseFile() {
	f.closeHandle()
	f.directory.OnUnused(f.path, f.trailer.getEnd())
}

// readBytes returns the bytes of e in *buffer, which it enlarges if necessary.
func (f *rowFile) readBytes(e extent, buffer *[]byte) ([]byte, error) {
	if e.getEnd() > f.trailer.getEnd() {
		return nil, f.newCorruptionError("an extent beyond its end", e.offset)
	}
	if cap(*buffer) < int(e.size) {
		*buffer = make([]byte, e.size+e.size/8)
	}
	handle, isShared, err := f.openHandle()
	if err != nil {
		return nil, err
	}
	content := (*buffer)[:e.size]
	if _, err = handle.ReadAt(content, int64(e.offset)); err != nil {
		err = fmt.Errorf("read %d bytes of %s at offset %d: %w", e.size, f.path, e.offset, err)
	}
	if !isShared {
		err = errors.Join(err, handle.Close())
	}
	return content, err
}

// prefetchBytes asks the kernel to read e into its page cache, and does not wait for that. The later read reports any error.
func (f *rowFile) prefetchBytes(e extent) {
	handle, isShared, err := f.openHandle()
	if err != nil {
		return
	}
	if _ = handle.Prefetch(int64(e.offset), int64(e.size)); !isShared {
		_ = handle.Close()
	}
}

// verifyBytes returns content, which was read at offset, without its checksum.
func (f *rowFile) verifyBytes(content []byte, offset uint32) ([]byte, error) {
	size := len(content) - crc32.Size
	if size <= 0 || f.computeChecksum(content[:size], offset) != binary.LittleEndian.Uint32(content[size:]) {
		return nil, f.newCorruptionError("a checksum mismatch", offset)
	}
	return content[:size:size], nil
}

func (f *rowFile) readVerified(e extent, buffer *[]byte) ([]byte, error) {
	content, err := f.readBytes(e, buffer)
	if err != nil {
		return nil, err
	}
	return f.verifyBytes(content, e.offset)
}

// loadValue replaces the extent in an external row by its value, which it reads into *buffer.
func (f *rowFile) loadValue(row *Row, buffer *[]byte) (err error) {
	row.Value, err = f.readVerified(extent{binary.LittleEndian.Uint32(row.Value), binary.LittleEndian.Uint32(row.Value[4:])}, buffer)
	row.isExternal = false
	return err
}

func (f *rowFile) newCorruptionError(defect string, offset uint32) error {
	return fmt.Errorf("%w: %s has %s at offset %d", ErrCorrupted, f.path, defect, offset)
}
