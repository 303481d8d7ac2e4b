package backup

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// followerProcess is a running onetrip backup --follow.
type followerProcess struct {
	*exec.Cmd
	t           *testing.T
	directory   string
	output      *bufio.Reader
	errorOutput bytes.Buffer
}

func startFollowerProcess(c *testCluster) *followerProcess {
	f := &followerProcess{t: c.t, directory: c.t.TempDir()}
	f.Cmd = exec.CommandContext(c.t.Context(), c.executable, "backup", "--follow", "--address", c.getOptions(0).Client.Address, "--output", f.directory)
	output, err := f.StdoutPipe()
	testutil.RequireNoError(c.t, err)
	f.Stderr, f.output = &f.errorOutput, bufio.NewReader(output)
	testutil.RequireNoError(c.t, f.Start())
	if line, _ := f.output.ReadString('\n'); !strings.HasPrefix(line, "following") {
		c.t.Fatalf("the first line is %q, and the remaining output %q", line, f.waitForExit(1))
	}
	return f
}

// waitForExit returns the remaining output.
func (f *followerProcess) waitForExit(expectedStatus int) string {
	f.t.Helper()
	defer time.AfterFunc(waitTimeout, func() { _ = f.Process.Kill() }).Stop()
	output, _ := io.ReadAll(f.output)
	if err := f.Wait(); f.ProcessState.ExitCode() != expectedStatus {
		f.t.Fatalf("backup --follow: %v, expected status %d\n%s%s", err, expectedStatus, output, &f.errorOutput)
	}
	return string(output) + f.errorOutput.String()
}

func (f *followerProcess) waitForCoverage(end time.Time) {
	f.t.Helper()
	waitUntil(f.t, func() error {
		manifest, err := CheckBackup(f.t.Context(), f.directory, io.Discard)
		if testutil.RequireNoError(f.t, err); manifest.Coverage.End.Before(end) {
			return fmt.Errorf("the backup covers %v, expected %v", manifest.Coverage, end)
		}
		return nil
	})
}

// waitForBarrier returns the time of a barrier that has every earlier write, and no later one.
func (f *followerProcess) waitForBarrier() time.Time {
	f.t.Helper()
	// A barrier is dated at most the duration of its request after its instant.
	f.waitForCoverage(time.Now().Add(3 * time.Second))
	manifest, err := CheckBackup(f.t.Context(), f.directory, io.Discard)
	testutil.RequireNoError(f.t, err)
	return manifest.Coverage.End
}

// This follows "Undo a mistaken write" in docs/backup.md.
func TestRestoreUntilUndoesAMistakenDelete(t *testing.T) {
	runInParallel(t)
	source := startCluster(t, 2)
	source.runCommands(append(buildSetCommands("key", 500), []any{"SET", "{s}stock", 6}, []any{"SET", "{s}notes", strings.Repeat("n", 9000)})...)
	load := startLedgerLoad(source)
	follower := startFollowerProcess(source)
	source.runCommands([]any{"SET", "{s}sold", "ada"}, []any{"DEL", "key7"}, []any{"ONCE", "note", "APPEND", "{s}notes", "!"})
	source.ApplyFault("kill", "site0")
	source.runCommands([]any{"SET", "{s}hold", "bob", "PXAT", int64(4e12)})
	source.runCommands([]any{"ONCE", "refund", "ONEXPIRE", "{s}hold", "{s}stock", 4},
		[]any{"ONCE", "order-1", "INCRBY", "{s}orders", 7}, []any{"XADD", "{s}sales", "*", "seat", "A1"})
	var members [][]any
	for index := range 400 {
		members = append(members, []any{"ZADD", "{s}queue", index, fmt.Sprintf("%050d", index)})
	}
	source.runCommands(members...)
	expected, counts := slices.Concat(source.exportLines("key"), source.exportLines("{s}")), load.getCounts(t)
	until := follower.waitForBarrier().Format(time.RFC3339Nano)
	source.runCommands([]any{"DEL", "{s}sold", "{s}queue", "{s}sales", "{s}hold", "key1"}, []any{"ONCE", "order-2", "INCRBY", "{s}orders", 100})
	follower.waitForCoverage(time.Now())
	testutil.RequireNoError(t, follower.Process.Signal(syscall.SIGTERM))
	requireContains(t, follower.waitForExit(0), "wrote the backup", "it covers 20", "changes saved through", "continue at another node")
	load.stopLoad()
	testutil.RequireNoError(t, source.Stop())

	target := startCluster(t, 1)
	for _, uncovered := range []string{"2020-01-01T00:00:00Z", "2200-01-01 02:00:00+02:00"} {
		requireContains(t, target.runExecutable(1, "restore", "--input", follower.directory, "--until", uncovered), "does not cover", "it covers 20")
	}
	requireContains(t, target.runExecutable(1, "restore", "--input", follower.directory, "--until", "2027-01-09T14:30:00"), "RFC 3339 time with a zone")
	requireContains(t, target.runExecutable(0, "restore", "--input", follower.directory, "--until", until), "apply changes [", "restored the backup")
	lines := target.exportLines("")
	checkLedger(t, lines, counts)
	requireEqualLines(t, slices.DeleteFunc(lines, func(line string) bool { return strings.Contains(line, "count:") }), expected)
	target.expectReply("7", "ONCE", "order-1", "INCRBY", "{s}orders", 7)
	target.expectReply("8", "ONCE", "order-2", "INCR", "{s}orders")
	target.runCommands([]any{"EXPIRE", "{s}hold", 0})
	target.expectReply("10", "GET", "{s}stock")
}

func TestKilledFollowerLeavesARestorableBackupAndAnotherOutlastsAResize(t *testing.T) {
	runInParallel(t)
	source := startCluster(t, 1)
	killed, resized := startFollowerProcess(source), startFollowerProcess(source)
	source.runCommands(buildSetCommands("key", 500)...)
	until, expected := killed.waitForBarrier(), source.exportLines("")
	testutil.RequireNoError(t, killed.Process.Kill())
	killed.waitForExit(-1)
	resized.waitForCoverage(until)
	source.ApplyFault("resize", "2")
	source.runCommands(buildSetCommands("later", 100)...)
	resized.waitForBarrier()
	testutil.RequireNoError(t, resized.Process.Signal(syscall.SIGTERM))
	resized.waitForExit(0)
	testutil.RequireNoError(t, source.Stop())

	target := startCluster(t, 1)
	target.interruptTransfer(func() bool {
		keyCount, _ := target.getOptions(0).Client.CountKeys(t.Context())
		return keyCount > 0
	}, func(ctx context.Context, options Options) error {
		_, err := RestoreBackupUntil(ctx, options, killed.directory, &until)
		return err
	})
	untilText := until.UTC().Format(time.RFC3339Nano)
	_, err := RestoreBackupUntil(t.Context(), target.getOptions(0), killed.directory, new(until.Add(-time.Millisecond)))
	testutil.RequireError(t, err, "resume it with --until "+untilText)
	requireContains(t, target.runExecutable(0, "restore", "--input", killed.directory, "--until", untilText), "resuming", "500 keys")
	requireEqualLines(t, target.exportLines(""), expected)
	if manifest, err := CheckBackup(t.Context(), resized.directory, io.Discard); err != nil || manifest.KeyCount != 600 {
		t.Errorf("the backup of the resize has the manifest %+v, %v; expected 600 keys", manifest, err)
	}
}
