package disktest

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CloneableMemory is a vfs.MemFS whose CrashClone may run concurrently with any operation. In Pebble 2.1.7, Link,
// ReuseForWrite and Lock acquire a read lock recursively, which deadlocks while CrashClone waits for the write lock.
type CloneableMemory struct {
	*vfs.MemFS
	cloneMutex sync.RWMutex
}

// CrashClone waits for the operations below.
func (m *CloneableMemory) CrashClone(options vfs.CrashCloneCfg) *vfs.MemFS {
	m.cloneMutex.Lock()
	defer m.cloneMutex.Unlock()
	return m.MemFS.CrashClone(options)
}

// Link implements vfs.FS.
func (m *CloneableMemory) Link(oldPath, newPath string) error {
	m.cloneMutex.RLock()
	defer m.cloneMutex.RUnlock()
	return m.MemFS.Link(oldPath, newPath)
}

// ReuseForWrite implements vfs.FS.
func (m *CloneableMemory) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	m.cloneMutex.RLock()
	defer m.cloneMutex.RUnlock()
	return m.MemFS.ReuseForWrite(oldPath, newPath, category)
}

// Lock implements vfs.FS.
func (m *CloneableMemory) Lock(path string) (io.Closer, error) {
	m.cloneMutex.RLock()
	defer m.cloneMutex.RUnlock()
	return m.MemFS.Lock(path)
}
