package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/localcluster"
	"github.com/vurelia/onetrip/internal/testutil"
)

// After a disaster, a cluster is founded again from the same file. A node of the lost cluster then returns, with
// a higher membership version that lacks partition 0, and with higher slot versions.
func TestNodeOfEarlierFoundingChangesNothing(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 2})
	c.ApplyFault("remove-node", "tokyo/0", "mumbai/0", "singapore/0")
	nodes := []string{"tokyo/1", "mumbai/1", "singapore/1"}
	returning := c.getNode("mumbai/1")
	backup := t.TempDir()
	c.ApplyFault("kill", "mumbai")
	testutil.RequireNoError(c.t, os.CopyFS(backup, os.DirFS(returning.DataDirectory)))
	c.ApplyFault("wipe", c.sites...)
	c.ApplyFault("start", c.sites...)
	c.waitUntil("the second founding", c.getAdmin("singapore/1").Initialize)
	c.waitUntilReady(nodes...)
	c.writeAtTargets(100, nodes...)

	c.ApplyFault("wipe", "mumbai")
	testutil.RequireNoError(c.t, os.CopyFS(returning.DataDirectory, os.DirFS(backup)))
	c.ApplyFault("start", "mumbai")
	c.waitUntil("a refusal of the returned node", func(context.Context) error {
		if version := c.getMembership("tokyo/1").Version; version != 1 {
			stores, _ := filepath.Glob(filepath.Join(c.getNode("tokyo/1").DataDirectory, "partition-*"))
			t.Fatalf("tokyo has adopted membership %d of the lost cluster, and has the stores %q", version, stores)
		}
		output, err := os.ReadFile(localcluster.GetLogPath(c.GetDataDirectory(), returning.Name))
		if err == nil && !strings.Contains(string(output), "another founding") {
			err = errors.New("its log has none")
		}
		return err
	})
	c.waitForCommits("tokyo/1", "singapore/1")
	c.checkWrites("tokyo/1", "singapore/1")

	c.ApplyFault("wipe", "mumbai")
	c.ApplyFault("start", "mumbai")
	c.waitUntilReady("mumbai/1")
	c.checkWrites("mumbai/1")
}
