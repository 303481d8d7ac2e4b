// Package disktest is an in-memory disk for tests, with power loss, I/O errors and corruption.
package disktest

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/testing/crashfs"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Disk is a file system that calls a hook before every operation that modifies it.
type Disk struct {
	vfs.FS
	memory *crashfs.Memory

	mutex  sync.Mutex
	hook   func(errorfs.Op) error
	random *rand.Rand
	// isUnreadable selects the reads that fail. It may be nil.
	isUnreadable func(errorfs.Op) bool
}

// New returns an empty Disk whose power losses depend on seed.
func New(seed uint64) *Disk { return wrapMemory(vfs.NewCrashableMem(), seed) }

func wrapMemory(memory *vfs.MemFS, seed uint64) *Disk {
	d := &Disk{memory: &crashfs.Memory{MemFS: memory}, random: rand.New(rand.NewPCG(seed, 0))}
	d.FS = errorfs.Wrap(d.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		d.mutex.Lock()
		hook, isUnreadable := d.hook, d.isUnreadable
		d.mutex.Unlock()
		if isUnreadable != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsRead && isUnreadable(operation) {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		if hook == nil || operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return hook(operation)
	}))
	return d
}

// SetHook replaces the hook, which may be nil. An error from it fails the operation.
func (d *Disk) SetHook(hook func(errorfs.Op) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hook = hook
}

// SetAvailableBytes sets the free space that GetDiskUsage reports, which fails until then. Writes do not change it.
func (d *Disk) SetAvailableBytes(byteCount uint64) {
	d.memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: byteCount, TotalBytes: byteCount})
}

// FailReads makes the reads that isUnreadable selects fail with EIO. A nil isUnreadable selects none.
func (d *Disk) FailReads(isUnreadable func(errorfs.Op) bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isUnreadable = isUnreadable
}

// Clone returns the disk after a power loss that keeps about unsyncedPercent of the unsynced pages
// and directory entries.
func (d *Disk) Clone(unsyncedPercent int) *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return wrapMemory(d.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: d.random}), d.random.Uint64())
}

// ListFiles returns the sorted paths in directory whose names contain substring.
func (d *Disk) ListFiles(t testing.TB, directory, substring string) []string {
	t.Helper()
	names, err := d.List(directory)
	testutil.RequireNoError(t, err)
	var paths []string
	for _, name := range names {
		if strings.Contains(name, substring) {
			paths = append(paths, d.PathJoin(directory, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// ReadFile returns the content of the file at path.
func (d *Disk) ReadFile(t testing.TB, path string) []byte {
	t.Helper()
	file, err := d.Open(path)
	testutil.RequireNoError(t, err)
	content, err := io.ReadAll(file)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Close())
	return content
}

// EditFile replaces the content of the file at path with the result of edit.
func (d *Disk) EditFile(t testing.TB, path string, edit func(content []byte) []byte) {
	t.Helper()
	content := edit(d.ReadFile(t, path))
	file, err := d.Create(path, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	_, err = file.Write(content)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Close())
}

// FlipBit inverts one bit of the byte at index in the file at path.
func (d *Disk) FlipBit(t testing.TB, path string, index int) {
	t.Helper()
	d.EditFile(t, path, func(content []byte) []byte {
		content[index] ^= 1 << (index % 8)
		return content
	})
}
