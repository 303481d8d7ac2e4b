package clustertest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	mainPackage    = "github.com/vurelia/onetrip/cmd/onetrip"
	executableName = "onetrip"
)

// buildOnce returns the content of the binary, so that no file outlives the test that uses it.
var buildOnce = sync.OnceValues(func() (content []byte, err error) {
	if path := os.Getenv("ONETRIP"); path != "" {
		return os.ReadFile(path)
	}
	directory, err := os.MkdirTemp("", "onetrip-build-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	path := filepath.Join(directory, executableName)
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, mainPackage).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("go build %s: %w\n%s", mainPackage, err, output)
	}
	return os.ReadFile(path)
})

// BuildExecutable returns the path of a temporary copy of the onetrip binary, which is built once for
// each test process. The build honors GOFLAGS, so GOFLAGS=-race runs the nodes under the race detector.
// If the environment variable ONETRIP is set, the binary at that path is used instead.
// Under -short it skips the test.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	testutil.SkipIfShort(t)
	content, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), executableName)
	// A concurrent fork would inherit the writable descriptor, and executing the file would fail with ETXTBSY.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if err := os.WriteFile(path, content, 0o755); err != nil {
		t.Fatal(err)
	}
	return path
}
