package wal

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// synchronousFile is a file with O_DSYNC.
type synchronousFile struct{ *os.File }

func (f synchronousFile) SyncData() error { return unix.Fdatasync(int(f.Fd())) }

// openSegmentFile opens or creates a file. One of the operating system has O_DSYNC, on which asynchronous writes rely:
// a sandboxed kernel may ignore the RWF_DSYNC of a single request.
func openSegmentFile(fileSystem vfs.FS, path string) (segmentHandle, error) {
	if fileSystem != vfs.Default {
		return fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_DSYNC, 0o666)
	return synchronousFile{file}, err
}

// enableDirectIO makes writes to file bypass the page cache, which saves 7 to 27% of a
// commit's CPU time (journal/design/log-layout.md). It reports whether the file system accepts that. Durability comes from the sync.
func enableDirectIO(file segmentHandle) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}
