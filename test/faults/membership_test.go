package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

var runsAllChanges = flag.Bool("all-changes", false, "also run the longer tests of changes of the nodes")

func skipUnlessAllChanges(t *testing.T) {
	if !*runsAllChanges {
		t.Skip("needs -all-changes")
	}
}

// startChange starts an action that changes the nodes. The result waits for its end.
func (c *testCluster) startChange(action string, arguments ...string) (wait func()) {
	result := make(chan error, 1)
	go func() { result <- localcluster.ApplyFault(c.t.Context(), c.GetDataDirectory(), action, arguments) }()
	return func() {
		c.t.Helper()
		if err := <-result; err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *testCluster) getMembership(target string) (current membership.Membership) {
	c.t.Helper()
	c.waitUntil("the membership of "+target, func(ctx context.Context) (err error) {
		current, err = c.getAdmin(target).GetMembership(ctx)
		return err
	})
	return current
}

func (c *testCluster) waitForMembershipVersion(target string, version membership.Version) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("membership %d at %s", version, target), func(context.Context) error {
		if current := c.getMembership(target).Version; current < version {
			return fmt.Errorf("it has %d", current)
		}
		return nil
	})
}

// checkStores waits until every node's data directory holds exactly the stores that are placed on it.
func (c *testCluster) checkStores() {
	c.t.Helper()
	current := c.getMembership(c.sites[0])
	for _, node := range c.GetFile().Nodes {
		var expected []string
		for _, partition := range current.Partitions {
			if slices.Contains(partition.Nodes, node.Name) {
				expected = append(expected, filepath.Join(node.DataDirectory, fmt.Sprint("partition-", partition.ID)))
			}
		}
		c.waitUntil("the stores of "+node.Name, func(context.Context) error {
			actual, err := filepath.Glob(filepath.Join(node.DataDirectory, "partition-*"))
			if !slices.Equal(actual, expected) {
				return fmt.Errorf("they are %q, expected %q", actual, expected)
			}
			return err
		})
	}
}

func (c *testCluster) checkNoErrorReplies(report *bench.Report) {
	c.t.Helper()
	if counts := report.Overall.Errors; counts.Unknown+counts.NoQuorum+counts.Overloaded+counts.TimedOut > 0 {
		c.t.Errorf("the load got error replies or timeouts: %+v", counts)
	}
}

func TestReplacingRunningNodeFailsNoWrite(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 2})
	c.checkNoErrorReplies(c.runUnderLoad(8*time.Second, func() { c.ApplyFault("replace-node", "mumbai/1") }))
	if actual := c.getMembership("tokyo").Partitions[1].Nodes; !slices.Equal(actual, []string{"tokyo-1", "mumbai-2", "singapore-1"}) {
		t.Errorf("partition 1 is on %q, expected mumbai-2 in place of mumbai-1", actual)
	}
	c.checkStores()
}

// The old node is paused, and resumes as a voter of its own membership while its successor joins.
func TestReplacingPausedNodeSurvivesKillsAndItsReturn(t *testing.T) {
	c := startCluster(t, 5, localcluster.Options{NodesPerSite: 2})
	c.runUnderLoad(12*time.Second, func() {
		c.ApplyFault("pause", "mumbai/1")
		wait := c.startChange("replace-node", "mumbai/1")
		c.waitForMembershipVersion("tokyo", 3)
		c.ApplyFault("kill", "tokyo/0", "mumbai/2")
		c.ApplyFault("start", "mumbai/2")
		c.waitForMembershipVersion("singapore", 5)
		c.ApplyFault("resume", "mumbai")
		wait()
		c.ApplyFault("start", "tokyo/0")
		c.waitForMembershipVersion("tokyo", 7)
	})
	c.checkStores()
}

func TestReplacingDestroyedSiteSurvivesKillOfCoordinator(t *testing.T) {
	c := startCluster(t, 5, localcluster.Options{NodesPerSite: 2})
	c.runUnderLoad(10*time.Second, func() {
		c.ApplyFault("wipe", "milan")
		wait := c.startChange("replace-site", "milan", "paris")
		c.waitForMembershipVersion("mumbai", 3)
		c.ApplyFault("kill", "tokyo/0")
		wait()
		c.ApplyFault("start", "tokyo/0")
		c.sites = []string{"tokyo", "mumbai", "singapore", "canada", "paris"}
	})
	c.Restart()
	c.checkWrites(c.sites...)
	if live := c.getStatus("tokyo").LiveSites; !slices.Equal(live, c.sites) {
		t.Errorf("the live sites are %q, expected %q", live, c.sites)
	}
	c.checkStores()
}

// A replica leaves a node that keeps running, and later returns to it.
func TestReplicaMovesAwayAndBack(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{PartitionCount: 2})
	c.checkNoErrorReplies(c.runUnderLoad(10*time.Second, func() {
		c.ApplyFault("add-node", "mumbai")
		c.checkStores()
		c.ApplyFault("remove-node", "mumbai/1")
	}))
	if _, err := os.Stat(filepath.Join(c.GetDataDirectory(), "nodes", "mumbai-1")); !os.IsNotExist(err) {
		t.Errorf("the removed node's directory gives %v, expected it to be deleted", err)
	}
	c.ApplyFault("kill", c.sites...)
	c.Restart()
	c.checkWrites(c.sites...)
	c.checkStores()
}

// checkSlotBalance checks that exactly the expected partitions exist, and own equal shares of the slots.
func (c *testCluster) checkSlotBalance(expected ...placement.PartitionID) {
	c.t.Helper()
	var slots admin.Slots
	c.waitUntil("the owners of the slots", func(ctx context.Context) error {
		return c.getAdmin(c.sites[0]).Call(ctx, http.MethodGet, admin.SlotsPath, nil, &slots)
	})
	var ids []placement.PartitionID
	for _, partition := range slots.Partitions {
		ids = append(ids, partition.ID)
		if excess := partition.Owned.CountSlots() - slotmap.SlotCount/len(expected); excess < 0 || excess > 1 {
			c.t.Errorf("partition %d of %d owns %d slots", partition.ID, len(expected), partition.Owned.CountSlots())
		}
	}
	if !slices.Equal(ids, expected) {
		c.t.Errorf("the partitions are %v, expected %v", ids, expected)
	}
}

func TestGrowingFailsNoWrite(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 2})
	report := c.runUnderLoad(20*time.Second, func() { c.ApplyFault("resize", "3") })
	if report.Overall.Errors != (bench.ErrorCounts{}) {
		t.Errorf("the load got errors: %+v", report.Overall.Errors)
	}
	c.checkSlotBalance(0, 1, 2)
	c.checkWrites("tokyo/2", "mumbai/2")
	c.checkStores()
}

// One node is down for the whole change, and returns with the membership of before it.
func TestGrowingSurvivesKills(t *testing.T) {
	skipUnlessAllChanges(t)
	c := startCluster(t, 5, localcluster.Options{NodesPerSite: 2})
	c.runUnderLoad(25*time.Second, func() {
		c.ApplyFault("kill", "canada/1")
		wait := c.startChange("resize", "3")
		c.waitForMembershipVersion("mumbai", 3)
		c.ApplyFault("kill", "singapore/2")
		c.ApplyFault("start", "singapore/2")
		c.waitForMembershipVersion("mumbai", 4)
		c.ApplyFault("kill", "tokyo/0", "milan/2")
		c.ApplyFault("start", "tokyo/0", "milan/2")
		wait()
		c.ApplyFault("start", "canada/1")
	})
	c.checkSlotBalance(0, 1, 2)
	c.checkWrites("canada/1")
	c.checkStores()
}

func TestRemovingMiddleNodesRetiresTheirPartitionAndSurvivesKills(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 3})
	c.runUnderLoad(25*time.Second, func() {
		wait := c.startChange("remove-node", "tokyo/1", "mumbai/1", "singapore/1")
		c.waitForMembershipVersion("mumbai", 2)
		c.ApplyFault("kill", "tokyo/0", "mumbai/1")
		c.ApplyFault("start", "tokyo/0")
		wait()
	})
	c.checkSlotBalance(0, 2)
	if actual := c.getMembership("tokyo").Partitions[1].Nodes; !slices.Equal(actual, []string{"tokyo-2", "mumbai-2", "singapore-2"}) {
		t.Errorf("partition 2 is on %q, expected it not to move", actual)
	}
	// An empty node must find its partition in the membership, since the file alone would give it partition 1.
	c.ApplyFault("wipe", "mumbai/1")
	c.ApplyFault("start", "mumbai/1")
	c.waitUntilReady("mumbai/2")
	c.checkWrites("mumbai/2")
	c.checkStores()
}

func TestShrinkingResumesAfterCrashOfEverything(t *testing.T) {
	skipUnlessAllChanges(t)
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 4})
	c.writeAtTargets(2000, c.sites...)
	result := make(chan error, 1)
	go func() { result <- localcluster.ApplyFault(t.Context(), c.GetDataDirectory(), "resize", []string{"3"}) }()
	c.waitUntil("a first handover", func(ctx context.Context) error {
		var slots admin.Slots
		err := c.getAdmin("mumbai").Call(ctx, http.MethodGet, admin.SlotsPath, nil, &slots)
		if err == nil && slots.Partitions[0].Owned.CountSlots() == slotmap.SlotCount/4 {
			err = errors.New("no slot has moved")
		}
		return err
	})
	c.ApplyFault("kill", c.sites...)
	c.Restart()
	t.Logf("the interrupted action returned: %v", <-result)
	c.checkSlotBalance(0, 1, 2)
	c.checkWrites(c.sites...)
	c.checkStores()
}

func TestPlannedMoveWaitsForRedundancy(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 2})
	cluster, err := config.Load(filepath.Join(c.GetDataDirectory(), "cluster.toml"))
	if err != nil {
		t.Fatal(err)
	}
	cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(node config.Node) bool { return node.Name == "mumbai-1" })
	change := admin.Reconfiguration{Timeout: time.Second, OnProgress: func(admin.ReconfigurationProgress) {}}
	change.Target = *membership.NewTarget(cluster)
	c.ApplyFault("kill", "singapore/1")
	if _, err := change.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "partition 1: 2 other sites must serve it") {
		t.Fatalf("the error is %v, expected a wait for the replica at singapore", err)
	}
	c.waitForCommits("mumbai/1")
	c.ApplyFault("start", "singapore/1")
	change.Timeout = progressTimeout
	if _, err := change.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	c.checkWrites("mumbai/0", "mumbai/1")
	c.checkStores()
}
