// Package diskproof keeps a replica's proof that its disk is intact in a mapped file on a file system in
// memory. The proof survives a crash of the process, and is void after a reboot. So is a node's
// holdover, which is kept in the same way.
package diskproof

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// formatVersion is part of a file's stamp, so a file of another version proves nothing.
const formatVersion = 1

const proofExtension, voteExtension = "proof", "vote"

// content is the layout of a file.
type content struct {
	// stamp is the location.stamp under which the proof was stored.
	stamp, incarnation, boot, version atomic.Uint64
	// acknowledgementStamp combines stamp with the incarnation of acknowledgements. Release 387382e has neither field.
	acknowledgementStamp atomic.Uint64
	acknowledgements     [len(replica.Acknowledgements{})]atomic.Uint64
	// isTrusted is 1 or 0. Release 482090b lacks it.
	isTrusted atomic.Uint64
}

// mappedFile is unmapped once it is unreachable.
type mappedFile[Content any] struct {
	content *Content
	stamp   uint64
}

// File holds the proof of one replica.
type File mappedFile[content]

// Open maps the file for the replica whose store is in storeDirectory, and creates it if necessary.
func Open(storeDirectory string) (*File, error) { return (*Memory)(nil).Open(storeDirectory) }

// Open is the function Open for a file in m.
func (m *Memory) Open(storeDirectory string) (*File, error) {
	file, err := openMappedFile[content](m, storeDirectory, proofExtension)
	return (*File)(file), err
}

func openMappedFile[Content any](memory *Memory, ownerDirectory, extension string) (*mappedFile[Content], error) {
	size := int(unsafe.Sizeof(*new(Content)))
	if memory != nil {
		return wrapMapping[Content](memory.mapFile(ownerDirectory+"."+extension, size), formatVersion), nil
	}
	absolute, pathErr := filepath.Abs(ownerDirectory)
	found, err := findLocation()
	const remedy = "set " + DirectoryVariable + " to a writable directory in memory"
	if err := errors.Join(pathErr, err); err != nil {
		return nil, fmt.Errorf("%w; %s", err, remedy)
	}
	path := fmt.Sprintf("%s%016x.%s", found.pathPrefix, xxhash.Sum64String(absolute), extension)
	mapping, err := mapFile(path, size)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w; %s", path, err, remedy)
	}
	file := wrapMapping[Content](mapping, found.stamp)
	runtime.AddCleanup(file, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	return file, nil
}

func wrapMapping[Content any](mapping []byte, stamp uint64) *mappedFile[Content] {
	return &mappedFile[Content]{content: (*Content)(unsafe.Pointer(&mapping[0])), stamp: stamp}
}

func mapFile(path string, size int) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return nil, err
	}
	if int(status.Uid) != os.Geteuid() { // The default directory is writable by all.
		return nil, fmt.Errorf("it belongs to user %d", status.Uid)
	}
	if status.Size < int64(size) { // A write allocates the page, so a full file system is an error and not a signal.
		if _, err := file.WriteAt(make([]byte, int64(size)-status.Size), status.Size); err != nil {
			return nil, err
		}
	}
	return unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// LoadProof returns the last stored proof, or the zero proof if none was stored since the machine booted.
func (f *File) LoadProof() replica.DiskProof {
	defer runtime.KeepAlive(f)
	c := f.content
	if c.stamp.Load() != f.stamp {
		return replica.DiskProof{}
	}
	return replica.DiskProof{
		Incarnation: replica.IncarnationID(c.incarnation.Load()), Boot: replica.BootID(c.boot.Load()), Version: replica.DiskVersion(c.version.Load()),
		IsTrusted: c.isTrusted.Load() != 0,
	}
}

// StoreProof replaces the proof. A crash in between leaves the previous version, or no proof.
func (f *File) StoreProof(proof replica.DiskProof) {
	defer runtime.KeepAlive(f)
	c := f.content
	if previous := f.LoadProof(); previous.Incarnation != proof.Incarnation || previous.IsTrusted != proof.IsTrusted || proof.Incarnation == 0 {
		c.stamp.Store(0)
		c.incarnation.Store(uint64(proof.Incarnation))
		if c.isTrusted.Store(0); proof.IsTrusted {
			c.isTrusted.Store(1)
		}
	}
	c.boot.Store(uint64(proof.Boot))
	c.version.Store(uint64(proof.Version))
	c.stamp.Store(f.stamp)
}
