package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// countRestarts returns the highest number of times that a node has replaced its process.
func (c *testCluster) countRestarts() (restartCount int) {
	for _, node := range c.GetFile().Nodes {
		content, err := os.ReadFile(localcluster.GetLogPath(c.GetDataDirectory(), node.Name))
		testutil.RequireNoError(c.t, err)
		restartCount = max(restartCount, strings.Count(string(content), "msg=restarting"))
	}
	return restartCount
}

func TestSalvageHasOtherKeysIfEveryReplicaLacksAPage(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	c.runExecutable(0, "import", "--input", writeInput(t, buildSetLine("incomplete", "member", pagedMemberCount)))
	c.runCommands([]any{"SET", "intact", "value"})
	c.deleteRows(c.listRowDeletions(rowformat.RowPage))
	client := c.connectClient()
	waitUntil(t, func() error {
		if err := client.SAdd(t.Context(), "incomplete", "new").Err(); c.countRestarts() == 0 {
			return errors.Join(errors.New("no node has restarted after the SADD"), err)
		}
		return nil
	})

	// The salvage can succeed by chance between two restarts, so the nodes must also stay up.
	knownissue.ExpectFailure(t, func() error {
		const maxRestartCount = 3
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			if restartCount := c.countRestarts(); restartCount > maxRestartCount {
				return fmt.Errorf("a node has restarted %d times, so it serves no salvage", restartCount)
			}
		}
		manifest, err := SalvageBackup(t.Context(), SalvageOptions{Options: c.getOptions(0)}, t.TempDir())
		if err == nil && manifest.KeyCount != 2 {
			return fmt.Errorf("the salvage has %d keys; expected 2", manifest.KeyCount)
		}
		return err
	})
}

// countGenerations returns the number of distinct generations in the rows of kind, which is RowPage or RowGarbage.
func (c *testCluster) countGenerations(kind byte) int {
	generations := map[rowformat.Generation]bool{}
	for _, row := range c.listRowDeletions(kind) {
		generations[rowformat.Generation(row.StorageKey[rowformat.SlotPrefixBytes:])] = true
	}
	return len(generations)
}

func TestPagesWrittenAfterTheirStagingRowWasSweptAreFreed(t *testing.T) {
	runInParallel(t)
	c, line := startCluster(t, 1), buildSetLine("seats", "member", pagedMemberCount)
	path := writeInput(t, line)
	c.interruptTransfer(func() bool { return len(c.listRowDeletions(rowformat.RowGarbage)) > 0 }, bindImport(path))
	c.deleteRows(c.listRowDeletions(rowformat.RowGarbage, rowformat.RowPage))
	requireContains(t, c.runExecutable(0, "import", "--input", path), "resuming the import")
	requireEqualLines(t, c.exportLines(""), []string{line})

	knownissue.ExpectFailure(t, func() error {
		// The sweep only lowers both counts, so the garbage rows are counted first.
		garbageCount := c.countGenerations(rowformat.RowGarbage)
		if count := c.countGenerations(rowformat.RowPage); count > 1+garbageCount {
			return fmt.Errorf("the pages have %d generations, for 1 record and %d garbage rows", count, garbageCount)
		}
		return nil
	})
}
