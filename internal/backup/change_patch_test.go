package backup

import (
	"strings"
	"syscall"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestFollowedOverwritesOfALongStringRestoreWhole(t *testing.T) {
	runInParallel(t)
	source, long := startCluster(t, 1), strings.Repeat("0123456789", 10_000)
	source.runCommands([]any{"SET", "seen", long}, []any{"SET", "replaced", long, "EX", 3600})
	follower := startFollowerProcess(source)
	var commands [][]any
	for index := range 200 {
		commands = append(commands, []any{"SETBIT", "seen", 3989 * index, index % 2})
		if index%50 == 0 {
			commands = append(commands, []any{"APPEND", "seen", "tail"}, []any{"SETRANGE", "seen", len(long) - index, "overwritten"})
		}
	}
	source.runCommands(append(commands, []any{"SET", "replaced", long[10:]}, []any{"DEL", "replaced"}, []any{"SET", "replaced", long + long})...)
	expected := source.exportLines("")
	testutil.RequireNoError(t, follower.Process.Signal(syscall.SIGINT))
	follower.waitForExit(0)
	testutil.RequireNoError(t, source.Stop())

	target := startCluster(t, 1)
	target.runExecutable(0, "restore", "--input", follower.directory)
	requireEqualLines(t, target.exportLines(""), expected)
}
