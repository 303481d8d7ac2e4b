// Package wal is a node's write-ahead log, shared by its partitions.
//
// The log is a sequence of preallocated segments, which a manifest lists. A writer fiber packs
// the queued records into a group, and writes and syncs it. A maintenance goroutine creates,
// recycles and deletes segments, so a commit only overwrites blocks that are already allocated.
// docs/storage.md specifies the format.
package wal

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// Offset identifies a record. Offsets start at 1 and rise in append order, across restarts too.
type Offset uint64

// MaxQueuedBytes bounds the records that await their fsync. Overflow fails the log with ErrBacklog.
const MaxQueuedBytes = 1 << 30

var (
	// ErrDamaged reports that synced data is corrupted or missing.
	ErrDamaged = diskfile.ErrDamaged
	// ErrVersion reports an intact log in a format version that this binary does not read.
	ErrVersion = diskfile.ErrVersion
	// ErrBacklog reports that the unsynced records exceeded MaxQueuedBytes.
	ErrBacklog = errors.New("unsynced records exceed the limit of 1 GiB")
)

// Options configures a Log.
type Options struct {
	// OnFailure is called at most once, on a goroutine of its own, after an I/O error. The log then
	// writes nothing more and runs no further callback.
	OnFailure func(error)
	// FileSystem defaults to the operating system's.
	FileSystem vfs.FS

	// minSegmentSize and maxSegmentSize let tests rotate segments with little data.
	minSegmentSize, maxSegmentSize int64
}

// pendingRecord is a record that is not yet durable.
type pendingRecord struct {
	fragment // the part that is not yet written
	onSynced func()
}

// Log is a write-ahead log. Its methods are safe for concurrent use.
type Log struct {
	directory string
	options   Options
	lock      io.Closer
	writer    *fiber.Fiber
	// asyncWriter is nil unless the kernel can write the files asynchronously.
	asyncWriter *asyncWriter
	maintenance sync.WaitGroup
	identities  identityRecord

	mutex           sync.Mutex
	writerWake      fiber.Cond
	maintenanceWake sync.Cond
	queue           []pendingRecord
	queuedBytes     int
	queuedCount     int
	nextOffset      Offset
	released        map[uint16]Offset
	neededBytes     map[uint16]int64
	// segments holds the full segments, the active one at activeIndex, then the spare ones. Each is
	// listed in the durable manifest. activeIndex equals len(segments) if the spare ones ran out.
	segments        []*segment
	activeIndex     int
	nextNumber      segmentNumber
	targetSize      int64
	rotationTime    time.Time
	syncTimes       telemetry.Histogram
	isClosing       bool
	isWriterStopped bool
	err             error

	needsErasure bool
	erasureDone  sync.Cond
	// erasedOffset is the nextOffset of the last erasure, or of a new log.
	erasedOffset Offset
}

// Open opens or creates the log in directory, and passes every retained record to replay in append
// order. That may include records that were released. replay owns record. A torn tail is dropped,
// and every replayed record is durable when Open returns. If Open fails, the caller must discard
// what it replayed.
func Open(directory string, options Options, replay func(partition uint16, offset Offset, record []byte) error) (*Log, error) {
	isOperatingSystem := options.FileSystem == nil
	if isOperatingSystem {
		options.FileSystem = vfs.Default
	}
	if options.minSegmentSize == 0 {
		options.minSegmentSize, options.maxSegmentSize = minSegmentSize, maxSegmentSize
	}
	lock, err := diskfile.LockDirectory(options.FileSystem, directory)
	if err != nil {
		return nil, fmt.Errorf("open write-ahead log: %w", diskfile.ClassifyReadError(err))
	}
	l := &Log{directory: directory, options: options, lock: lock, released: map[uint16]Offset{}, targetSize: options.minSegmentSize, rotationTime: time.Now()}
	l.writer, l.maintenanceWake.L, l.neededBytes = fiber.NewUrgent(), &l.mutex, map[uint16]int64{}
	l.erasureDone.L, l.erasedOffset = &l.mutex, 1
	if err := l.recoverState(replay); err != nil {
		return nil, fmt.Errorf("open write-ahead log %s: %w", directory, errors.Join(diskfile.ClassifyReadError(err), l.closeFiles()))
	}
	if isOperatingSystem {
		l.asyncWriter = newAsyncWriter(l.writer)
	}
	l.writer.Start(l.runWriter)
	l.maintenance.Go(l.runMaintenance)
	return l, nil
}

// Append queues record and returns without waiting for I/O. Once the record is durable, onSynced,
// which may be nil, runs on the writer fiber, in append order, and should not block.
// The caller must not modify record until then. After a failure or Close, the record is dropped.
func (l *Log) Append(partition uint16, record []byte, onSynced func()) Offset {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset := l.nextOffset
	l.nextOffset++
	if l.queuedBytes+len(record) > MaxQueuedBytes {
		l.failLocked(ErrBacklog)
	}
	if l.err == nil && !l.isClosing {
		l.queuedBytes, l.queuedCount = l.queuedBytes+len(record), l.queuedCount+1
		whole := fragment{partition: partition, offset: offset, recordSize: uint32(len(record)), data: record}
		l.queue = append(l.queue, pendingRecord{whole, onSynced})
		l.writerWake.Signal()
	}
	return offset
}

// Release declares that partition no longer needs its records below offset. Segments are reclaimed
// oldest first, so a partition that releases nothing retains the log from its first record on; see NeedsRewrite.
func (l *Log) Release(partition uint16, offset Offset) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.released[partition] = max(l.released[partition], offset)
	if l.countReleasedLocked() > 0 {
		l.maintenanceWake.Signal()
	}
}

// GetSize returns the bytes of the full segments and of the written part of the active one.
func (l *Log) GetSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var size int64
	for _, s := range l.segments {
		size += s.usedSize
	}
	return size
}

// GetSyncTimes returns the distribution of the time to write and sync a group, in milliseconds.
func (l *Log) GetSyncTimes() telemetry.Histogram {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.syncTimes
}

// Close syncs the queued records, runs their callbacks and closes the log. It returns the log's
// failure, if any. It must not be called from a callback of Append.
func (l *Log) Close() error {
	l.mutex.Lock()
	wasClosing := l.isClosing
	l.isClosing = true
	l.writerWake.Signal()
	l.mutex.Unlock()
	if wasClosing {
		return nil
	}
	l.writer.Wait()
	l.maintenance.Wait()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return errors.Join(l.err, l.closeFiles())
}

func (l *Log) closeFiles() error {
	var err error
	if l.asyncWriter != nil {
		err = l.asyncWriter.close()
	}
	return errors.Join(err, closeSegmentFiles(l.segments), l.lock.Close())
}

// failLocked stops the log for good. A failed fsync cannot be retried, because the kernel may have
// marked the pages clean without writing them.
func (l *Log) failLocked(cause error) {
	if l.err != nil {
		return
	}
	l.err = fmt.Errorf("write-ahead log %s: %w", l.directory, cause)
	l.queue = nil
	l.writerWake.Signal()
	l.maintenanceWake.Signal()
	if l.options.OnFailure != nil {
		go l.options.OnFailure(l.err)
	}
}
