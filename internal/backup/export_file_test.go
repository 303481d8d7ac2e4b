package backup

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestExportToFileIsWholeOrInvalid(t *testing.T) {
	runInParallel(t)
	const lineBytes = 128 // so that every block ends with a line
	c := startCluster(t, 1)
	var commands [][]any
	for index := range 100 {
		name := fmt.Sprintf("{a}%03d", index)
		commands = append(commands, []any{"SET", name, strings.Repeat("v", lineBytes-len(buildLines("", name)))})
	}
	c.runCommands(commands...)
	runScript := func(script string) (path string, err error) {
		path = filepath.Join(t.TempDir(), "keys.jsonl")
		script = strings.ReplaceAll(script, "EXPORT", `"$0" export --address "$1"`)
		return path, exec.CommandContext(t.Context(), "sh", "-c", script, c.executable, c.getOptions(0).Client.Address, path).Run()
	}
	for _, redirection := range []string{">", ">>"} {
		path, err := runScript(`ulimit -f 4; EXPORT ` + redirection + ` "$2"`)
		testutil.RequireError(t, err, "exit status 1")
		c.runExecutable(1, "import", "--input", path)
	}

	path, err := runScript(`EXPORT > "$2" && (EXPORT && EXPORT >> "$2" && echo) >> "$2"`)
	testutil.RequireNoError(t, err)
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	expected := append(slices.Repeat(c.exportLines(""), 3), "\n")
	requireEqualLines(t, slices.Sorted(strings.Lines(string(content))), slices.Sorted(slices.Values(expected)))
}

func TestConcurrentExportsToOneFileKeepEveryLine(t *testing.T) {
	runInParallel(t)
	c, path := startCluster(t, 1), filepath.Join(t.TempDir(), "keys.jsonl")
	c.runCommands([]any{"SET", "a", "free"}, []any{"SET", "b", "free"})
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testutil.RequireNoError(t, err)
	second := exec.CommandContext(t.Context(), "sh", "-c", `exec "$0" export --address "$1" --prefix b >> "$2"`, c.executable, c.getOptions(0).Client.Address, path)
	var secondErr error
	finished := make(chan struct{})
	_, err = Export(t.Context(), c.suspendBefore(func(r recordedRequest) bool { return r.isPostTo("/data/read") }, func() {
		go func() {
			secondErr = second.Run()
			close(finished)
		}()
		select {
		case <-finished:
		case <-time.After(2 * time.Second): // The second export waits for the first. The result must not depend on this delay.
		}
	}), []byte("a"), output)
	testutil.RequireNoError(t, err)
	testutil.ReceiveValue(t, finished)
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, errors.Join(err, secondErr, output.Close()))
	requireEqualLines(t, slices.Sorted(strings.Lines(string(content))), c.exportLines(""))
}
