package diskfile_test

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// unreadableRoot is a file system whose root has the mode 0711 and another owner.
type unreadableRoot struct{ vfs.FS }

func (u unreadableRoot) OpenDir(path string) (vfs.File, error) {
	if path == "/" {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.EACCES}
	}
	return u.FS.OpenDir(path)
}

func TestUnreadableParentAllowsOnlyExistingDirectory(t *testing.T) {
	fileSystem := unreadableRoot{vfs.NewMem()}
	for attempt := range 2 {
		if _, err := diskfile.LockDirectory(fileSystem, "/data"); !errors.Is(err, fs.ErrPermission) {
			t.Fatalf("attempt %d on a missing directory returned %v, expected %v", attempt, err, fs.ErrPermission)
		}
	}
	testutil.RequireNoError(t, fileSystem.MkdirAll("/data", 0o700))
	lock, err := diskfile.LockDirectory(fileSystem, "/data")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, lock.Close())
}
