package clustertest

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// releasedCommit is the latest release whose own cluster version is formats.MinCluster.
const releasedCommit = "06045ccd"

// BuildReleasedExecutable returns the path of a binary that is built from releasedCommit. It skips the test under
// -short, and in a source tree without that commit.
func BuildReleasedExecutable(t testing.TB) string {
	t.Helper()
	testutil.SkipIfShort(t)
	if output, err := exec.Command("git", "cat-file", "-e", releasedCommit).CombinedOutput(); err != nil {
		t.Skipf("needs a git repository with commit %s: %v: %s", releasedCommit, err, output)
	}
	directory := t.TempDir()
	archivePath, sourceDirectory, path := filepath.Join(directory, "source.zip"), filepath.Join(directory, "source"), filepath.Join(directory, executableName)
	runCommand(t, "git", "-C", getModuleDirectory(t), "archive", "-0", "--output", archivePath, releasedCommit)
	testutil.ExtractArchive(t, archivePath, sourceDirectory)
	runCommand(t, "go", "build", "-C", sourceDirectory, "-buildvcs=false", "-o", path, mainPackage)
	return path
}

func runCommand(t testing.TB, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
}

func getModuleDirectory(t testing.TB) string {
	t.Helper()
	modulePath, err := exec.Command("go", "env", "GOMOD").Output()
	testutil.RequireNoError(t, err)
	return filepath.Dir(string(modulePath))
}
