// Package crashfs is the in-memory file system of the tests that simulate a power loss.
package crashfs

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Memory is a vfs.MemFS whose CrashClone may run concurrently with any operation. In Pebble 2.1.7, Link,
// ReuseForWrite and Lock acquire a read lock recursively, which deadlocks while CrashClone waits for the write lock.
type Memory struct {
	*vfs.MemFS
	cloneMutex sync.RWMutex
}

// CrashClone waits for the operations below.
func (m *Memory) CrashClone(options vfs.CrashCloneCfg) *vfs.MemFS {
	m.cloneMutex.Lock()
	defer m.cloneMutex.Unlock()
	return m.MemFS.CrashClone(options)
}

// Link implements vfs.FS.
func (m *Memory) Link(oldPath, newPath string) error {
	m.cloneMutex.RLock()
	defer m.cloneMutex.RUnlock()
	return m.MemFS.Link(oldPath, newPath)
}

// ReuseForWrite implements vfs.FS.
func (m *Memory) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	m.cloneMutex.RLock()
	defer m.cloneMutex.RUnlock()
	return m.MemFS.ReuseForWrite(oldPath, newPath, category)
}

// Lock implements vfs.FS.
func (m *Memory) Lock(path string) (io.Closer, error) {
	m.cloneMutex.RLock()
	defer m.cloneMutex.RUnlock()
	return m.MemFS.Lock(path)
}
