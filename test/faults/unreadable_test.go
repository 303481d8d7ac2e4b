package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func (c *testCluster) makeUnreadable(site, name string) (restore func()) {
	return disktest.MakeUnreadable(c.t, filepath.Join(c.getNode(site).DataDirectory, name))
}

func TestFault04UnreadableFilesAtTwoSitesAreRepaired(t *testing.T) {
	c := startCluster(t, 5, localcluster.Options{})
	c.runUnderLoad(6*time.Second, func() {
		c.waitForCommits(c.sites...)
		c.ApplyFault("kill", "tokyo", "mumbai")
		c.makeUnreadable("tokyo", "partition-0/STATE")
		for _, name := range []string{"layout", "membership", "wal/MANIFEST"} {
			c.makeUnreadable("mumbai", name)
		}
		c.ApplyFault("start", "tokyo", "mumbai")
		c.waitForFiles("tokyo", "partition-0.damaged")
		c.waitForFiles("mumbai", "wal.damaged")
		c.forceQuorumOf("tokyo", "mumbai")
	})
}

func TestFault04TransientReadErrorsAtMajorityLoseNothing(t *testing.T) {
	c := startCluster(t, 3, localcluster.Options{})
	affected := []string{"tokyo", "mumbai"}
	for _, name := range []string{"wal/MANIFEST", "partition-0/STATE", "membership"} {
		c.waitForCommits(c.sites...)
		c.ApplyFault("kill", affected...)
		restoreTokyo, restoreMumbai := c.makeUnreadable("tokyo", name), c.makeUnreadable("mumbai", name)
		started := make(chan error, 1) // The action returns only once the nodes have opened their data.
		go func() { started <- localcluster.ApplyFault(t.Context(), c.GetDataDirectory(), "start", affected) }()
		for _, site := range affected {
			c.waitUntil("the read error at "+site, func(context.Context) error {
				output, err := os.ReadFile(localcluster.GetLogPath(c.GetDataDirectory(), c.getNode(site).Name))
				if !strings.Contains(string(output), name+": input/output error") {
					return errors.Join(err, errors.New("the log lacks it"))
				}
				return nil
			})
		}
		restoreTokyo()
		restoreMumbai()
		testutil.RequireNoError(t, <-started)
		c.waitUntilReady(c.sites...)
	}
	c.forceQuorumOf(affected...)
}
