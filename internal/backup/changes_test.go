package backup

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/changereplay"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// This follows "Keep a copy current" in docs/change-feed.md.
func TestChangesKeepACopyCurrent(t *testing.T) {
	runInParallel(t)
	options := localcluster.Options{NodesPerSite: 1, Topology: clustertest.NewTopology(3, 10*time.Millisecond), Executable: clustertest.BuildExecutable(t), ChangeRetention: time.Hour}
	c := &testCluster{Cluster: clustertest.Start(t, options), t: t, executable: options.Executable}
	var copied changereplay.Copy
	cursorPath := filepath.Join(t.TempDir(), "seats.cursor")
	startChanges := func(nodeIndex int) *exec.Cmd {
		process := exec.CommandContext(t.Context(), c.executable, "changes", "--address", c.getOptions(nodeIndex).Client.Address, "--cursor-file", cursorPath, "--snapshot")
		process.Stdout = &copied
		notices, err := process.StderrPipe()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, process.Start())
		var lines []string
		for scanner := bufio.NewScanner(notices); scanner.Scan(); lines = append(lines, scanner.Text()) {
			if strings.HasPrefix(scanner.Text(), "following") {
				return process
			}
		}
		t.Fatalf("onetrip changes ended with %v after %q", process.Wait(), lines)
		return nil
	}
	waitForEqualExport := func() {
		waitUntil(t, func() error { return copied.CompareWithExport([]byte(strings.Join(c.exportLines(""), ""))) })
	}

	c.runCommands(append(buildSetCommands("key", 500), []any{"SET", "{s7}:stock", 5}, []any{"SET", "{s7}:hold", "ada"})...)
	process := startChanges(0)
	c.runCommands([]any{"DEL", "key1"}, []any{"ONCE", "hold", "ONEXPIRE", "{s7}:hold", "{s7}:stock", 2})
	c.ApplyFault("kill", "site0")
	c.runCommands([]any{"PEXPIRE", "{s7}:hold", 100}, []any{"DEL", "key2"})
	c.expectReply("7", "GET", "{s7}:stock")
	waitForEqualExport()
	testutil.RequireNoError(t, process.Process.Kill())
	testutil.RequireError(t, process.Wait(), "killed")

	c.runCommands(append(buildSetCommands("later", 500), []any{"DEL", "key3"})...)
	process = startChanges(1)
	waitForEqualExport()
	testutil.RequireNoError(t, process.Process.Signal(syscall.SIGTERM))
	testutil.RequireNoError(t, process.Wait())
	var causes []string
	for _, line := range copied.ListLines() {
		causes = append(causes, line.Cause)
	}
	snapshotCount := slices.IndexFunc(causes, func(cause string) bool { return cause != "snapshot" })
	if later := slices.Compact(slices.Sorted(slices.Values(causes[snapshotCount:]))); snapshotCount != 502 || !slices.Equal(later, []string{"expiry", "refund", "write"}) {
		t.Errorf("there are %d lines of the snapshot, and then the causes %q; expected 502, and the three others", snapshotCount, later)
	}
}
