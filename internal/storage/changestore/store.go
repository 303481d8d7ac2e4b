// Package changestore keeps the change feed of a node's replicas on disk, for change_retention.
//
// A Writer appends what one replica executes, and never blocks it. The files outlive the replica. They can lack a range of
// positions, as after a snapshot, which a reader then takes from another node (rule F1).
package changestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	partitionFormat = "partition-%d.%x"
	// Segments are deleted early while the disk has less free space than reservedBytes and a tenth of its size.
	reservedBytes = 2 << 30
)

// Options configure a Store.
type Options struct {
	FileSystem vfs.FS
	Directory  string
	Retention  time.Duration
	Logger     *slog.Logger
	// DecodeSlots returns the slot table in the metadata of a checkpoint, or nil.
	DecodeSlots func(metadata []byte) slotmap.Table
}

// getSegmentDuration returns the time after which a segment ends, and so the precision of the retention.
func (o *Options) getSegmentDuration() time.Duration { return min(o.Retention/8, time.Minute) }

// Store is safe for concurrent use.
type Store struct {
	options Options
	cancel  context.CancelFunc
	expiry  sync.WaitGroup

	// mutex is not held during I/O.
	mutex sync.Mutex
	logs  map[logKey]*partitionLog
}

// logKey identifies a log. origin is zero, except in a copy from another node.
type logKey struct {
	partition slotmap.PartitionID
	origin    uint64
}

// partitionLog is guarded by Store.mutex. Only a Writer appends to its slices, and none modifies a copy that a reader has.
type partitionLog struct {
	segments []segment
	// openHeaders, unless nil, are those of the last segment, to which a Writer appends.
	openHeaders []blockHeader
	hasWriter   bool
}

// Open lists the files in options.Directory, and starts to delete the expired ones.
func Open(options Options) (*Store, error) {
	s := &Store{options: options, logs: map[logKey]*partitionLog{}}
	names, err := options.FileSystem.List(options.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		var key logKey
		if _, err := fmt.Sscanf(name, partitionFormat, &key.partition, &key.origin); err != nil {
			continue
		}
		if err := s.listSegments(key); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.expiry.Go(func() {
		for err := error(nil); err == nil; err = timer.SleepFor(ctx, min(options.getSegmentDuration(), time.Second)) {
			s.deleteOldSegments()
		}
	})
	return s, nil
}

// Close follows the closing of all writers.
func (s *Store) Close() {
	s.cancel()
	s.expiry.Wait()
}

// GetRetention returns zero if s is nil.
func (s *Store) GetRetention() time.Duration {
	if s == nil {
		return 0
	}
	return s.options.Retention
}

func (s *Store) getDirectory(key logKey) string {
	return s.options.FileSystem.PathJoin(s.options.Directory, fmt.Sprintf(partitionFormat, key.partition, key.origin))
}

func (s *Store) getPath(key logKey, listed segment) string {
	return s.options.FileSystem.PathJoin(s.getDirectory(key), listed.formatName())
}

func (s *Store) listSegments(key logKey) error {
	names, err := s.options.FileSystem.List(s.getDirectory(key))
	log := new(partitionLog)
	for _, name := range names {
		if listed, isValid := parseSegmentName(name); isValid {
			info, err := s.options.FileSystem.Stat(s.getPath(key, listed))
			if err != nil {
				return err
			}
			listed.writeTime = info.ModTime()
			log.segments = append(log.segments, listed)
		}
	}
	slices.SortFunc(log.segments, func(a, b segment) int { return cmp.Compare(a.firstNumber, b.firstNumber) })
	s.updateLog(key, func(stored *partitionLog) { stored.segments = log.segments })
	return err
}

// updateLog calls update under the mutex.
func (s *Store) updateLog(key logKey, update func(*partitionLog)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.logs[key] == nil {
		s.logs[key] = new(partitionLog)
	}
	update(s.logs[key])
}

func (s *Store) copyLog(key logKey) partitionLog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *cmp.Or(s.logs[key], new(partitionLog))
}

// listKeys returns the node's own log of a partition before the copies.
func (s *Store) listKeys() []logKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(s.logs), func(a, b logKey) int {
		return cmp.Or(cmp.Compare(a.partition, b.partition), cmp.Compare(a.origin, b.origin))
	})
}

func (s *Store) isDiskFull() bool {
	usage, err := s.options.FileSystem.GetDiskUsage(s.options.Directory)
	return err == nil && usage.AvailBytes < min(reservedBytes, usage.TotalBytes/10)
}

// deleteOldSegments keeps the last segment of a Writer.
func (s *Store) deleteOldSegments() {
	for _, key := range s.listKeys() {
		for {
			isDiskFull, isExpired := s.isDiskFull(), false
			var deleted *segment
			s.updateLog(key, func(log *partitionLog) {
				if len(log.segments) == 0 || len(log.segments) == 1 && log.hasWriter {
					return
				}
				if isExpired = time.Since(log.segments[0].writeTime) > s.options.Retention; isExpired || isDiskFull {
					deleted, log.segments = &log.segments[0], log.segments[1:]
				}
			})
			if deleted == nil {
				break
			}
			if !isExpired {
				s.options.Logger.Warn("deleting changes before the end of change_retention, because the disk is almost full", "partition", key.partition, "written_at", deleted.writeTime)
			}
			if err := s.options.FileSystem.Remove(s.getPath(key, *deleted)); err != nil {
				s.options.Logger.Warn("cannot delete a file of the change feed", "error", err)
			}
		}
	}
}
