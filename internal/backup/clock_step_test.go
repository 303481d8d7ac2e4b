package backup

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// repairLateClocks gives the cluster a time that is behind by lag, and returns once each node has stored the repair as a pending step.
func (c *testCluster) repairLateClocks(lag time.Duration) {
	sites := []string{"site0", "site1", "site2"}
	c.ApplyFault("power-off", sites...)
	for _, node := range c.GetFile().Nodes {
		testutil.RequireNoError(c.t, os.RemoveAll(filepath.Join(node.DataDirectory, "time-bound")))
	}
	c.ApplyFault("skew-clock", append([]string{fmt.Sprint(-lag.Milliseconds())}, sites...)...)
	c.ApplyFault("start", sites...)
	for _, name := range []string{"time-bound", "clock-steps"} {
		for _, node := range c.GetFile().Nodes {
			waitUntil(c.t, func() error { _, err := os.Stat(filepath.Join(node.DataDirectory, name)); return err })
		}
		c.ApplyFault("skew-clock", append([]string{"0"}, sites...)...)
	}
}

func TestTransfersDuringAndAfterAClockStepKeepRemainingTimes(t *testing.T) {
	for _, isAccepted := range []bool{false, true} {
		t.Run(fmt.Sprint("isAccepted=", isAccepted), func(t *testing.T) {
			source, target, directory := startCluster(t, 1), startCluster(t, 1), t.TempDir()
			source.repairLateClocks(5 * time.Hour)
			source.runCommands([]any{"SET", "hold", 1, "EX", 1800}, []any{"ONCE", "order", "INCR", "orders"})
			if isAccepted {
				source.runExecutable(0, "accept-time")
			}
			source.runExecutable(0, "backup", "--output", directory)
			exportPath := filepath.Join(t.TempDir(), "keys.jsonl")
			testutil.RequireNoError(t, os.WriteFile(exportPath, []byte(source.exportLines("hold")[0]+"\n"), 0o600))

			target.repairLateClocks(48 * time.Hour)
			requireContains(t, target.runExecutable(1, "restore", "--input", directory), "accept-time")
			target.runExecutable(0, "accept-time")
			target.runExecutable(0, "restore", "--input", directory)
			target.expectRemainingTime("hold", 30*time.Minute)
			target.expectReply("1", "ONCE", "order", "INCR", "orders")
			target.runCommands([]any{"DEL", "hold"})
			_, err := importFile(t.Context(), target.getOptions(0), exportPath, io.Discard)
			testutil.RequireNoError(t, err)
			target.expectRemainingTime("hold", 30*time.Minute)
		})
	}
}
