package statemachine

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// spillDirectoryName is inside the store's directory. Open deletes it, so its files need not be durable.
	spillDirectoryName = "unsent"
	// spillBytes is the size at which the batches of a changeQueue move from memory to a file.
	spillBytes = 16 << 20
	// minSpillLimitBytes is the lowest changeSpill.limitBytes.
	minSpillLimitBytes = 128 << 20
	// spillBytesPerSync limits the dirty data that the log's fdatasync can queue behind.
	spillBytesPerSync = 512 << 10
)

// spillFile holds frames of changes and an empty frame.
type spillFile struct {
	path      string
	byteCount uint64
}

// changeSpill holds the batches of a changeQueue that precede those in memory.
type changeSpill struct {
	fileSystem vfs.FS
	pathPrefix string
	// limitBytes bounds byteCount. Beyond the size of the store, a new transfer sends less than this one.
	limitBytes, byteCount uint64
	files                 []spillFile // oldest first
	createdCount          int
}

// writeBatches appends a file of up to about byteCount bytes. The files of one transfer take at most half of the space that is free without them.
func (s *changeSpill) writeBatches(batches []changeBatch, byteCount uint64) error {
	directory := s.fileSystem.PathDir(s.pathPrefix)
	if err := s.fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	usage, err := s.fileSystem.GetDiskUsage(directory)
	if err != nil {
		return err
	}
	if limitBytes := min(s.limitBytes, (s.byteCount+usage.AvailBytes)/2); s.byteCount+byteCount > limitBytes {
		return fmt.Errorf("%w: over %d MiB are unsent, and %d MiB of disk space are free", errTransferTooSlow, limitBytes>>20, usage.AvailBytes>>20)
	}
	s.createdCount++
	path := fmt.Sprint(s.pathPrefix, "-", s.createdCount)
	file, err := s.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: spillBytesPerSync, NoSyncOnClose: true})
	writer := frameWriter{output: file}
	writer.writeBatches(batches)
	writer.writeFrame(make([]byte, frameHeaderSize))
	s.files, s.byteCount = append(s.files, spillFile{path, writer.byteCount}), s.byteCount+writer.byteCount
	return errors.Join(writer.err, file.Close())
}

// takeFiles returns the fileCount oldest files, which the caller must delete.
func (s *changeSpill) takeFiles(fileCount int) (taken []spillFile) {
	taken, s.files = s.files[:fileCount], s.files[fileCount:]
	for _, file := range taken {
		s.byteCount -= file.byteCount
	}
	return taken
}

// copyFrames writes the frames of the spillFile at path, after verifying their checksums.
func (w *frameWriter) copyFrames(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	reader, frame := frameReader{input: file}, make([]byte, frameHeaderSize)
	for w.err == nil {
		var payload []byte
		if payload, err = reader.readFrame(); err != nil || len(payload) == 0 {
			break
		}
		frame = w.writeFrame(append(frame, payload...))
	}
	return errors.Join(err, file.Close())
}
