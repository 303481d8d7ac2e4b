package faults

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRestoreOfLaterClusterVersionNeedsFinalization(t *testing.T) {
	nextBinary, load, backupDirectory := clustertest.BuildNextExecutable(t), loadShortBookings(t, 0.001), t.TempDir()
	acquireClusterSlot(t)
	load.Topology = clustertest.NewTopology(3, 10*time.Millisecond)
	expectOutput := func(c *testCluster, expected string, arguments ...string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		output, err := exec.CommandContext(ctx, nextBinary, append(arguments, "--address", c.getNode("site0/0").AdminAddress)...).CombinedOutput()
		if !strings.Contains(string(output), expected) {
			t.Fatalf("%q returned %v and printed %q, expected %q", arguments, err, output, expected)
		}
	}
	source, target := startWorkloadCluster(t, load, localcluster.Options{}), startWorkloadCluster(t, load, localcluster.Options{})
	source.replaceBinaries(nextBinary, []string{"site0/0", "site1/0", "site2/0"}, 0)
	expectOutput(source, "finalized the upgrade", "upgrade", "finalize")
	testutil.RequireNoError(t, source.connectClient("site0/0").Set(t.Context(), "seat", "sold", 0).Err())
	expectOutput(source, "wrote the backup", "backup", "--output", backupDirectory)

	target.replaceBinaries(nextBinary, []string{"site0/0"}, 0)
	expectOutput(target, "run 'onetrip upgrade finalize'", "restore", "--input", backupDirectory)
	target.replaceBinaries(nextBinary, []string{"site1/0", "site2/0"}, 0)
	expectOutput(target, "finalized the upgrade", "upgrade", "finalize")
	expectOutput(target, "restored the backup", "restore", "--input", backupDirectory)
	if value, err := target.connectClient("site0/0").Get(t.Context(), "seat").Result(); value != "sold" {
		t.Fatalf("GET returned %q and %v, expected \"sold\"", value, err)
	}
}
