package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// loseWritesAt commits writes on the first four of seven sites alone. It then stops site with stopAction, and gives
// it a disk from before those writes.
func (c *testCluster) loseWritesAt(site, stopAction string) {
	c.t.Helper()
	c.ApplyFault("partition", c.sites[4:]...)
	c.waitForCommits(c.sites[:4]...)
	rollBack := c.backUpDirectory(site)
	c.waitForCommits(c.sites[:4]...)
	c.ApplyFault(stopAction, site)
	rollBack()
}

// movePartition leaves the last four sites connected, of which only the first had the lost writes.
func (c *testCluster) movePartition() {
	c.ApplyFault("kill", c.sites[:3]...)
	c.ApplyFault("heal")
	c.ApplyFault("partition", c.sites[:3]...)
	c.ApplyFault("start", c.sites...)
}

func (c *testCluster) waitForRefusalCause(site, expected string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the cause %q at %s", expected, site), func(context.Context) error {
		if cause := c.getStatus(site).Error; !strings.Contains(cause, expected) {
			return fmt.Errorf("the cause is %q", cause)
		}
		return nil
	})
}

func (c *testCluster) trustDisks(sites ...string) {
	c.t.Helper()
	for _, site := range sites {
		c.waitUntil("trust-disk at "+site, func(ctx context.Context) error { return c.getAdmin(site).TrustDisk(ctx) })
	}
}

func TestFault06RolledBackDiskChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for _, stopAction := range []string{"kill", "power-off"} {
		t.Run("BetweenPartitions/"+stopAction, func(t *testing.T) {
			c := startCluster(t, 7, localcluster.Options{})
			c.loseWritesAt(c.sites[3], stopAction)
			c.movePartition()
			if stopAction == "power-off" {
				c.waitForRefusalCause(c.sites[4], "trust-disk")
			}
			c.checkRefusals(c.sites...)
			c.ApplyFault("heal")
			c.waitForCommits(c.sites...)
			c.checkWrites(c.sites...)
			c.checkDigests(c.sites...)
		})
		t.Run("WithAnotherSiteDown/"+stopAction, func(t *testing.T) {
			c := startCluster(t, 7, localcluster.Options{})
			c.loseWritesAt(c.sites[3], stopAction)
			c.ApplyFault(stopAction, c.sites...)
			c.ApplyFault("heal")
			c.ApplyFault("start", c.sites[1:]...)
			c.waitForCommits(c.sites[1:]...)
			c.checkWrites(c.sites[1:]...)
		})
	}
}

func TestFault03BareMajorityNeedsTrustOnlyAfterReboot(t *testing.T) {
	c := startCluster(t, 7, localcluster.Options{})
	restartSites := func(stopAction string, started []string) {
		c.ApplyFault(stopAction, c.sites...)
		c.ApplyFault("start", started...)
	}
	c.waitForCommits(c.sites...)
	restartSites("power-off", c.sites[:5])
	c.waitForRefusalCause(c.sites[0], "start or reconnect 1 of the sites")
	c.checkRefusals(c.sites[:5]...)
	c.ApplyFault("start", c.sites[5])
	c.waitUntilReady(c.sites[:6]...)
	c.waitForCommits(c.sites[:6]...)
	restartSites("power-off", c.sites[:5])
	c.trustDisks(c.sites[:5]...)
	c.waitUntilReady(c.sites[:5]...)
	c.waitForCommits(c.sites[:5]...)
	majority := c.sites[:4]
	restartSites("kill", majority)
	c.waitForCommits(majority...)
	restartSites("power-off", majority)
	c.waitForRefusalCause(majority[0], "trust-disk")
	c.checkRefusals(majority...)
	c.trustDisks(majority...)
	c.waitForCommits(majority...)
	c.checkWrites(majority...)
}

func TestTrustDiskRefusesRestoredDirectory(t *testing.T) {
	testutil.SkipWithoutBirthTimes(t)
	c := startCluster(t, 7, localcluster.Options{})
	c.loseWritesAt(c.sites[3], "power-off")
	c.movePartition()
	c.waitForRefusalCause(c.sites[3], "trust-disk")
	if err := c.getAdmin(c.sites[3]).TrustDisk(t.Context()); err == nil || !strings.Contains(err.Error(), "comes from a copy") {
		t.Fatalf("TrustDisk returned %v; expected the refusal of a copy", err)
	}
	c.checkRefusals(c.sites...)
	c.ApplyFault("heal")
	c.waitForCommits(c.sites...)
	c.checkWrites(c.sites...)
}

func TestWronglyTrustedDiskHaltsPartitionAcrossRestarts(t *testing.T) {
	c := startCluster(t, 7, localcluster.Options{})
	c.loseWritesAt(c.sites[3], "power-off")
	// The copy is then as undetectable as a rollback of the volume.
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(c.getNode(c.sites[3]).DataDirectory, "wal", "IDENTITY")))
	c.movePartition()
	testutil.RequireNoError(t, c.getAdmin(c.sites[3]).TrustDisk(t.Context()))
	c.waitForCommits(c.sites[3:]...)
	c.ApplyFault("heal")
	for range 2 {
		for _, site := range c.sites {
			c.waitForRefusalCause(site, "contradict")
		}
		c.checkRefusals(c.sites...)
		c.ApplyFault("kill", c.sites...)
		c.ApplyFault("start", c.sites...)
	}
}

func TestNodeIsNotReadyAfterMajorityRestartsEmpty(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{})
	c.waitForCommits(c.sites...)
	c.ApplyFault("wipe", c.sites[1:]...)
	c.ApplyFault("start", c.sites[1:]...)
	c.waitUntil("the connections to the empty nodes", func(context.Context) error {
		if count := c.getMetric(c.sites[0], "onetrip_link_up"); count != 2 {
			return fmt.Errorf("%.0f sites are connected", count)
		}
		return nil
	})
	c.checkRefusals(c.sites[0])
	if c.getAdmin(c.sites[0]).CheckReadiness(t.Context()) == nil {
		t.Error("the node is ready, although it refuses every command")
	}
}
