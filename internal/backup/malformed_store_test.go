package backup

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const stoppedReplicaMessage = "the replica stays stopped"

// countLogLines returns the number of nodes whose logs have fragment, and its highest count in one log.
func (c *testCluster) countLogLines(fragment string) (nodeCount, maxLineCount int) {
	for _, node := range c.GetFile().Nodes {
		content, err := os.ReadFile(localcluster.GetLogPath(c.GetDataDirectory(), node.Name))
		testutil.RequireNoError(c.t, err)
		lineCount := strings.Count(string(content), fragment)
		nodeCount, maxLineCount = nodeCount+min(lineCount, 1), max(maxLineCount, lineCount)
	}
	return nodeCount, maxLineCount
}

// Each node has both partitions. The tag {a} is in partition 1, and {b} in partition 0.
func TestSalvageHasOtherKeysIfEveryReplicaLacksAPage(t *testing.T) {
	const maxRestartCount, observationDuration = 3, 4 * time.Second
	runInParallel(t)
	options := localcluster.Options{PartitionCount: 2, Topology: clustertest.NewTopology(3, 10*time.Millisecond), Executable: clustertest.BuildExecutable(t)}
	c := &testCluster{Cluster: clustertest.Start(t, options), t: t, executable: options.Executable}
	c.runExecutable(0, "import", "--input", writeInput(t, buildSetLine("{a}incomplete", "member", pagedMemberCount)))
	c.runCommands([]any{"SET", "{a}intact", "value"})
	c.deleteRows(c.listRowDeletions(rowformat.RowPage))
	c.runCommands([]any{"SET", "{a}recent", "value"})
	time.Sleep(time.Second) // That exceeds the interval of checkpoints, but not that of store flushes.
	client := c.connectClient()
	waitUntil(t, func() error {
		err := client.SAdd(t.Context(), "{a}incomplete", "new").Err()
		if nodeCount, _ := c.countLogLines("msg=restarting"); nodeCount == 0 {
			return errors.Join(errors.New("no node has restarted after the SADD"), err)
		}
		return nil
	})

	// The salvage can succeed by chance between two restarts, so the nodes must also stay up.
	waitUntil(t, func() error {
		if nodeCount, _ := c.countLogLines(stoppedReplicaMessage); nodeCount < 2 {
			return fmt.Errorf("%d nodes run without their replica; expected at least 2", nodeCount)
		}
		return nil
	})
	time.Sleep(observationDuration)
	if _, restartCount := c.countLogLines("msg=restarting"); restartCount > maxRestartCount {
		t.Fatalf("a node has restarted %d times; expected at most %d", restartCount, maxRestartCount)
	}
	c.runCommands([]any{"SET", "{b}later", "value"})
	directory := t.TempDir()
	c.runExecutable(0, "backup", "--salvage", "--output", directory)
	testutil.RequireNoError(t, c.Stop())

	target := startCluster(t, 1)
	requireContains(t, target.runExecutable(1, "restore", "--input", directory), `which a restore omits: ["{a}incomplete"]`)
	target.expectReply("[value value value]", "MGET", "{a}intact", "{a}recent", "{b}later")
}

// The files are those of a store whose replay has failed twice.
func TestMalformedStoreIsReplacedOnceAMajorityReturns(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	c.runCommands([]any{"SET", "seat", "sold"})
	c.ApplyFault("stop", "site0", "site1")
	storeDirectory := filepath.Join(c.GetFile().Nodes[0].DataDirectory, "partition-0")
	for _, name := range []string{"MALFORMED", "malformed-retried"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(storeDirectory, name), nil, 0o600))
	}
	c.ApplyFault("start", "site0")
	testutil.WaitUntil(t, "the node runs without its replica", func() bool {
		nodeCount, _ := c.countLogLines(stoppedReplicaMessage)
		return nodeCount == 1
	})
	waitUntil(t, func() error {
		if err := c.getOptions(0).Client.Call(t.Context(), http.MethodGet, "/readyz", nil, nil); err == nil || !strings.Contains(err.Error(), "partition 0 of this node") {
			return fmt.Errorf("/readyz returned %w; expected an error that names partition 0", err)
		}
		return nil
	})
	time.Sleep(2 * time.Second) // The node removes unused data after it has stopped the replica.
	_, statError := os.Stat(storeDirectory)
	testutil.RequireNoError(t, statError)
	c.ApplyFault("start", "site1")
	waitUntil(t, func() error {
		_, err := os.Stat(storeDirectory + ".damaged")
		return err
	})
	waitUntil(t, func() error {
		verification, err := c.getOptions(0).Client.Verify(t.Context())
		if err != nil {
			return err
		}
		for _, replica := range verification.Partitions[0].Replicas {
			if replica.Error != "" {
				return errors.New(replica.Error)
			}
		}
		return verification.Check()
	})
	c.expectReply("sold", "GET", "seat")
}
