package backup

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// repairLateClocks gives the cluster a time that is behind by lag, and returns once each node has stored the repair as a pending step.
func (c *testCluster) repairLateClocks(lag time.Duration) {
	c.startLateClocks(lag)
	c.stepClocks(0)
}

func (c *testCluster) startLateClocks(lag time.Duration) {
	sites := []string{"site0", "site1", "site2"}
	c.ApplyFault("power-off", sites...)
	for _, node := range c.GetFile().Nodes {
		testutil.RequireNoError(c.t, os.RemoveAll(filepath.Join(node.DataDirectory, "time-bound")))
	}
	c.ApplyFault("skew-clock", append([]string{fmt.Sprint(-lag.Milliseconds())}, sites...)...)
	c.ApplyFault("start", sites...)
	c.waitForNodeFiles("time-bound")
}

func (c *testCluster) stepClocks(skew time.Duration) {
	c.ApplyFault("skew-clock", fmt.Sprint(skew.Milliseconds()), "site0", "site1", "site2")
	c.waitForNodeFiles("clock-steps")
}

func (c *testCluster) waitForNodeFiles(name string) {
	for _, node := range c.GetFile().Nodes {
		waitUntil(c.t, func() error { _, err := os.Stat(filepath.Join(node.DataDirectory, name)); return err })
	}
}

func TestTransfersDuringAndAfterAClockStepKeepRemainingTimes(t *testing.T) {
	runInParallel(t)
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

// runDuringReads returns options that call action after half of the segments.
func (c *testCluster) runDuringReads(action func()) Options {
	readCount := 0
	return c.suspendBefore(func(request recordedRequest) bool {
		if request.isPostTo("/data/read") {
			readCount++
		}
		return readCount > segmentCount/2
	}, action)
}

func TestTransfersSpanAClockStepButNotItsAcceptance(t *testing.T) {
	runInParallel(t)
	const holdCount, holdDuration = 100, time.Hour
	for _, isExport := range []bool{false, true} {
		t.Run(fmt.Sprint("isExport=", isExport), func(t *testing.T) {
			source, target := startCluster(t, 1), startCluster(t, 1)
			var commands [][]any
			for index := range holdCount {
				commands = append(commands, []any{"SET", fmt.Sprint("hold", index), 1, "EX", holdDuration.Seconds()})
			}
			source.runCommands(commands...)
			runDownload := func(action func()) (uploadArguments []string, err error) {
				if isExport {
					var output strings.Builder
					_, err = Export(t.Context(), source.runDuringReads(action), nil, &output)
					return []string{"import", "--input", writeInput(t, output.String())}, err
				}
				directory := t.TempDir()
				_, err = CreateBackup(t.Context(), source.runDuringReads(action), directory)
				return []string{"restore", "--input", directory}, err
			}
			uploadArguments, err := runDownload(func() { source.stepClocks(2 * holdDuration) })
			testutil.RequireNoError(t, err)
			target.runExecutable(0, uploadArguments...)
			target.expectReply("1", "GET", "hold0")
			client, holdCountsByDelay := target.connectClient(), map[time.Duration]int{}
			for index := range holdCount {
				milliseconds, err := readReply(t, client, "PTTL", fmt.Sprint("hold", index)).Int64()
				testutil.RequireNoError(t, err)
				holdCountsByDelay[(time.Duration(milliseconds)*time.Millisecond-holdDuration).Round(10*time.Minute)]++
			}
			if exactCount, lateCount := holdCountsByDelay[0], holdCountsByDelay[2*holdDuration]; min(exactCount, lateCount) == 0 || exactCount+lateCount != holdCount {
				t.Errorf("the holds have the delays %v; expected none before the step, and the step after it", holdCountsByDelay)
			}
			_, err = runDownload(func() { source.runExecutable(0, "accept-time") })
			testutil.RequireError(t, err, "accept-time changed")
		})
	}
}
