package diskproof

import (
	"fmt"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

type ownerContent struct {
	stamp atomic.Uint64
	// path is absolute, and padded with zeros.
	path [unix.PathMax]byte
}

// OwnerFile names the data directory on which a node has last run. The other files are named by a directory's path, as
// release 05be01f4 expects, so those of any other directory do not cover what the node has sent since.
type OwnerFile struct {
	*mappedFile[ownerContent]
	path [unix.PathMax]byte
}

// OpenOwner maps the file of the node nodeName in the cluster with the given bootstrap ID, for a run on dataDirectory.
func (m *Memory) OpenOwner(bootstrap uint64, nodeName, dataDirectory string) (*OwnerFile, error) {
	absolute, err := filepath.Abs(dataDirectory)
	if err != nil {
		return nil, err
	}
	owner := &OwnerFile{}
	copy(owner.path[:], absolute)
	owner.mappedFile, err = openMappedFile[ownerContent](m, fmt.Sprintf("/%016x-%x", bootstrap, nodeName), "owner")
	return owner, err
}

// LoadOtherDirectory returns the path of the last StoreDirectory since the machine booted, or "" unless that was another directory.
func (f *OwnerFile) LoadOtherDirectory() string {
	defer runtime.KeepAlive(f)
	if f.content.stamp.Load() != f.stamp || f.content.path == f.path {
		return ""
	}
	return unix.ByteSliceToString(f.content.path[:])
}

// StoreDirectory precedes every message that depends on the directory's content.
func (f *OwnerFile) StoreDirectory() {
	defer runtime.KeepAlive(f)
	if f.content.path != f.path {
		f.content.path = f.path
	}
	f.content.stamp.Store(f.stamp)
}

// VoidVote makes the next OpenVote for dataDirectory start a new lineage.
func (m *Memory) VoidVote(dataDirectory string) error {
	file, err := openMappedFile[voteContent](m, dataDirectory, voteExtension)
	if err == nil {
		defer runtime.KeepAlive(file)
		file.content.stamp.Store(0)
	}
	return err
}
