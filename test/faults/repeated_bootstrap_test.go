package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// After a disaster, a cluster is bootstrapped again from the same file. A node of the lost cluster then returns, with
// a higher membership version that lacks partition 0, and with higher slot versions.
func TestNodeOfEarlierBootstrapChangesNothing(t *testing.T) {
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

// An empty node starts while only a node of the lost cluster answers. Neither may use the other.
func TestEmptyNodeJoinsOnlyTheCurrentBootstrap(t *testing.T) {
	c := startCluster(t, 5, localcluster.Options{})
	returning, empty, others := c.sites[0], c.sites[1], c.sites[2:]
	backup := t.TempDir()
	c.ApplyFault("kill", returning)
	testutil.RequireNoError(c.t, os.CopyFS(backup, os.DirFS(c.getNode(returning).DataDirectory)))
	c.ApplyFault("wipe", c.sites...)
	c.ApplyFault("start", c.sites...)
	c.waitUntil("the second founding", c.getAdmin(empty).Initialize)
	c.waitUntilReady(c.sites...)
	c.writeAtTargets(100, others...)
	c.ApplyFault("wipe", returning)
	testutil.RequireNoError(c.t, os.CopyFS(c.getNode(returning).DataDirectory, os.DirFS(backup)))
	c.ApplyFault("start", returning)

	client := redis.NewClient(&redis.Options{Addr: c.getNode(returning).ClientAddress, ReadTimeout: adminTimeout})
	defer func() { _ = client.Close() }()
	c.waitUntil("a refusal at the returned node", func(ctx context.Context) error {
		switch err := client.Set(ctx, "key", "value", 0).Err(); {
		case err == nil:
			t.Fatal("the new cluster has executed a write from a node of the lost one")
		case !strings.HasPrefix(err.Error(), "NOQUORUM"):
			return err
		}
		return nil
	})

	c.ApplyFault("wipe", empty)
	c.ApplyFault("pause", others...)
	c.ApplyFault("start", empty)
	c.waitUntil("a refusal of the lost cluster's founding", func(context.Context) error {
		if c.getMembership(empty).Version != 0 {
			t.Fatal("the empty node has adopted the founding of the lost cluster")
		}
		output, err := os.ReadFile(localcluster.GetLogPath(c.GetDataDirectory(), c.getNode(empty).Name))
		if err == nil && !strings.Contains(string(output), "3 did not answer") {
			err = errors.New("its log has none")
		}
		return err
	})
	c.ApplyFault("resume", others...)
	c.waitUntilReady(empty)
	c.checkWrites(empty)
}
