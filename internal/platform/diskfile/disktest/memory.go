package disktest

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cloneableMemory is a vfs.MemFS whose CrashClone may run concurrently with any operation. In Pebble 2.1.7, Link,
// ReuseForWrite and Lock acquire a read lock recursively, which deadlocks while CrashClone waits for the write lock.
type cloneableMemory struct {
	*vfs.MemFS
	cloneMutex sync.RWMutex
}

func (m *cloneableMemory) CrashClone(options vfs.CrashCloneCfg) *vfs.MemFS {
	m.cloneMutex.Lock()
	defer m.cloneMutex.Unlock()
	return m.MemFS.CrashClone(options)
}

func (m *cloneableMemory) Link(oldPath, newPath string) error {
	m.cloneMutex.RLock()
	defer m.cloneMutex.RUnlock()
	return m.MemFS.Link(oldPath, newPath)
}

func (m *cloneableMemory) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	m.cloneMutex.RLock()
	defer m.cloneMutex.RUnlock()
	return m.MemFS.ReuseForWrite(oldPath, newPath, category)
}

func (m *cloneableMemory) Lock(path string) (io.Closer, error) {
	m.cloneMutex.RLock()
	defer m.cloneMutex.RUnlock()
	return m.MemFS.Lock(path)
}
