package backup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// directoryRecorder records the directories that are opened for a sync, and fails the one with failureIndex.
type directoryRecorder struct {
	vfs.FS
	paths        []string
	failureIndex int
}

var errInjectedSync = errors.New("injected failure of a directory sync")

func (r *directoryRecorder) OpenDir(path string) (vfs.File, error) {
	if r.paths = append(r.paths, path); len(r.paths)-1 == r.failureIndex {
		return nil, errInjectedSync
	}
	return r.FS.OpenDir(path)
}

func TestBackupFilesAreDurablePrivateAndRemovedAfterFailure(t *testing.T) {
	runInParallel(t)
	options, root := startCluster(t, 1).getOptions(0), t.TempDir()
	directory, recorder := filepath.Join(root, "backups", "today"), &directoryRecorder{FS: vfs.Default, failureIndex: -1}
	options.directories = recorder
	_, err := CreateBackup(t.Context(), options, directory)
	testutil.RequireNoError(t, err)
	for _, path := range []string{root, filepath.Dir(directory), directory} {
		if !slices.Contains(recorder.paths, path) {
			t.Errorf("%s is not among the synced directories %q", path, recorder.paths)
		}
	}
	for _, path := range []string{filepath.Join(directory, manifestName), getPartPath(directory, 0)} {
		info, err := os.Stat(path)
		if testutil.RequireNoError(t, err); info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v; expected 0600", path, info.Mode())
		}
	}

	for _, failureIndex := range []int{1, 2} { // before and after the manifest gets its name
		directory, options.directories = t.TempDir(), &directoryRecorder{FS: vfs.Default, failureIndex: failureIndex}
		_, err := CreateBackup(t.Context(), options, directory)
		testutil.RequireError(t, err, errInjectedSync.Error())
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("the failure of sync %d left %v, %v; expected no file", failureIndex, entries, err)
		}
	}
}
