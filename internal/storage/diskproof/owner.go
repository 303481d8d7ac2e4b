package diskproof

import (
	"fmt"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

type ownerContent struct {
	stamp, pathHash atomic.Uint64
}

// OwnerFile names the data directory on which a node has last run. The other files are named by a directory's path, as
// release 05be01f4 expects, so those of any other directory do not cover what the node has sent since.
type OwnerFile struct {
	*mappedFile[ownerContent]
	pathHash uint64
}

// OpenOwner maps the file of the node nodeName in the cluster with the given bootstrap ID, for a run on dataDirectory.
func (m *Memory) OpenOwner(bootstrap uint64, nodeName, dataDirectory string) (*OwnerFile, error) {
	absolute, err := filepath.Abs(dataDirectory)
	if err != nil {
		return nil, err
	}
	file, err := openMappedFile[ownerContent](m, fmt.Sprintf("/%016x-%x", bootstrap, nodeName), "owner")
	return &OwnerFile{file, xxhash.Sum64String(absolute)}, err
}

// HasOtherDirectory reports whether the last StoreDirectory since the machine booted was for another directory.
func (f *OwnerFile) HasOtherDirectory() bool {
	defer runtime.KeepAlive(f)
	return f.content.stamp.Load() == f.stamp && f.content.pathHash.Load() != f.pathHash
}

// StoreDirectory precedes every message that depends on the directory's content.
func (f *OwnerFile) StoreDirectory() {
	defer runtime.KeepAlive(f)
	f.content.pathHash.Store(f.pathHash)
	f.content.stamp.Store(f.stamp)
}

// VoidVote makes the next OpenVote for dataDirectory start a new lineage.
func (m *Memory) VoidVote(dataDirectory string) error {
	file, err := openMappedFile[voteContent](m, dataDirectory, "vote")
	if err == nil {
		defer runtime.KeepAlive(file)
		file.content.stamp.Store(0)
	}
	return err
}
