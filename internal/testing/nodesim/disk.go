//go:build linux

package nodesim

import (
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/crashfs"
)

const defaultSyncDuration = 300 * time.Microsecond

// disk is the file system of one process. Only writes to the log take time: other files are synced under
// mutexes, and simulated time stands still while a goroutine waits for a mutex.
type disk struct {
	*crashfs.Memory
	syncDuration atomic.Int64
	// openDuration delays the first lock of a store.
	openDuration atomic.Int64
	// membershipWrites is locked by a test to block each write of the membership file.
	membershipWrites timer.Mutex
	// stoppedLogWrites does the same for the log of a moving replica.
	stoppedLogWrites timer.Mutex
	// copyCount is the number of times that the files were replaced by copies.
	copyCount uint64

	mutex        sync.Mutex
	openSegments map[*logSegment]bool
}

func newDisk(files *vfs.MemFS) *disk {
	d := &disk{Memory: &crashfs.Memory{MemFS: files}, openSegments: map[*logSegment]bool{}}
	d.syncDuration.Store(int64(defaultSyncDuration))
	return d
}

// ReadIdentity implements wal.IdentityReader.
func (d *disk) ReadIdentity(string) (diskfile.Identity, error) {
	return diskfile.Identity{Inode: 1 + d.copyCount}, nil
}

func (d *disk) Lock(path string) (io.Closer, error) {
	if strings.Contains(path, "/partition-") {
		time.Sleep(time.Duration(d.openDuration.Swap(0)))
	}
	return d.Memory.Lock(path)
}

func (d *disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(path, "/membership") {
		d.membershipWrites.Lock()
		defer d.membershipWrites.Unlock()
	}
	if strings.Contains(path, ".stopped-log") {
		d.stoppedLogWrites.Lock()
		defer d.stoppedLogWrites.Unlock()
	}
	return d.MemFS.Create(path, category)
}

func (d *disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.OpenReadWrite(path, category, options...)
	if err != nil || !strings.Contains(path, "/wal/") {
		return file, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	opened := &logSegment{file, d}
	d.openSegments[opened] = true
	return opened, nil
}

// cloneAfterCrash returns a disk with the synced data, and about unsyncedPercent of the other pages and directory entries.
func (d *disk) cloneAfterCrash(unsyncedPercent int, random *rand.Rand) (_ *disk, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for segment := range d.openSegments {
		err = errors.Join(err, segment.Sync())
	}
	clone := newDisk(d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: random}))
	clone.copyCount = d.copyCount
	return clone, err
}

// logSegment behaves as a file with O_DSYNC. A sync of vfs.MemFS copies the whole file, so that is deferred
// until a crash or Close.
type logSegment struct {
	vfs.File
	disk *disk
}

func (s *logSegment) WriteAt(data []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(s.disk.syncDuration.Load()))
	return s.File.WriteAt(data, offset)
}

func (s *logSegment) SyncData() error { return nil }

func (s *logSegment) Close() error {
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	delete(s.disk.openSegments, s)
	return errors.Join(s.Sync(), s.File.Close())
}
