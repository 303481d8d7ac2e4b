package disktest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// MakeUnreadable makes every read of a real file fail with EIO, in any process, until restore is called. The file
// becomes a link to the reader's own memory, whose first page is never mapped.
func MakeUnreadable(t testing.TB, path string) (restore func()) {
	t.Helper()
	savedPath := filepath.Join(filepath.Dir(path), "saved-"+filepath.Base(path))
	testutil.RequireNoError(t, os.Rename(path, savedPath))
	testutil.RequireNoError(t, os.Symlink("/proc/self/mem", path))
	return func() { testutil.RequireNoError(t, os.Rename(savedPath, path)) }
}
