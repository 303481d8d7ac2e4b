package diskproof

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var testProof = replica.DiskProof{Incarnation: 1, Boot: 2, Version: 3}

func useDirectoryOnDisk(t *testing.T) string {
	directory := useTemporaryDirectory(t)
	if isInMemory(directory) {
		t.Skipf("%s is in memory; set TMPDIR to a directory on a disk", directory)
	}
	return directory
}

func TestRestoredRuntimeDirectoryRestoresNoProof(t *testing.T) {
	directory, snapshot := useDirectoryOnDisk(t), t.TempDir()
	openTestFile(t).StoreProof(testProof)
	testutil.RequireNoError(t, os.CopyFS(snapshot, os.DirFS(directory)))
	latest := testProof
	latest.Version++
	openTestFile(t).StoreProof(latest)

	entries, err := os.ReadDir(snapshot)
	testutil.RequireNoError(t, err)
	for _, entry := range entries {
		testutil.RequireNoError(t, os.Rename(filepath.Join(snapshot, entry.Name()), filepath.Join(directory, entry.Name())))
	}
	if proof := openTestFile(t).LoadProof(); proof != latest {
		t.Errorf("the proof is %+v; expected %+v", proof, latest)
	}
}

func TestReplacedRuntimeDirectoryHasNoProof(t *testing.T) {
	directory := useDirectoryOnDisk(t)
	testutil.SkipWithoutBirthTimes(t)
	openTestFile(t).StoreProof(testProof)
	testutil.RequireNoError(t, os.Rename(directory, directory+".previous"))
	if proof := openTestFile(t).LoadProof(); proof != (replica.DiskProof{}) {
		t.Errorf("the proof is %+v; expected none", proof)
	}
}

func TestRemoveDirectoryDeletesItsFilesInMemory(t *testing.T) {
	directory := useDirectoryOnDisk(t)
	openTestFile(t)
	found, err := findLocation()
	testutil.RequireNoError(t, err)
	for _, expectedCount := range []int{1, 0} {
		if paths, _ := filepath.Glob(found.pathPrefix + "*"); len(paths) != expectedCount {
			t.Errorf("the files are %q; expected %d", paths, expectedCount)
		}
		testutil.RequireNoError(t, RemoveDirectory(directory))
	}
}

func TestNoFileOpensWithoutFileSystemInMemory(t *testing.T) {
	defer func(original string) { defaultDirectory = original }(defaultDirectory)
	defaultDirectory = useDirectoryOnDisk(t)
	if _, err := Open("store"); !errors.Is(err, ErrNoMemoryFileSystem) || !errors.Is(CheckDirectory(), ErrNoMemoryFileSystem) {
		t.Errorf("Open returned %v and CheckDirectory %v; expected ErrNoMemoryFileSystem", err, CheckDirectory())
	}
}
