package transfer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testutil"
)

// restartAfterOutage restarts all nodes, and sets the wall clocks of skewedSites two hours ahead meanwhile.
func (c *testCluster) restartAfterOutage(shouldResetClock bool, skewedSites ...string) {
	c.ApplyFault("kill", "site0", "site1", "site2")
	c.ApplyFault("skew-clock", append([]string{"7200000"}, skewedSites...)...)
	for _, node := range c.GetFile().Nodes {
		if shouldResetClock {
			testutil.RequireNoError(c.t, os.Remove(filepath.Join(node.DataDirectory, "clock")))
		}
	}
	c.ApplyFault("start", "site0", "site2")
	c.runCommands([]any{"DEL", "probe"})
	c.ApplyFault("start", "site1")
}

func TestClockLagExpiresNothingEarlyInRestoreAndNoTokenInReset(t *testing.T) {
	source, target := startCluster(t, 1), startCluster(t, 1)
	source.runCommands([]any{"ONCE", "old", "INCR", "orders"})
	// After an outage of two hours, the first majority includes site0, whose wall clock has stood still.
	source.restartAfterOutage(false, "site1", "site2")
	source.runCommands([]any{"ONCE", "recent", "INCR", "orders"}, []any{"SET", "hold", "held", "EX", 3600})
	source.expectReply("[committed 1]", "RESOLVE", "orders", "old", 7200) // It is retained only because of the lag.
	directory := filepath.Join(t.TempDir(), "backup")
	_, err := CreateBackup(t.Context(), source.getOptions(2), directory)
	testutil.RequireNoError(t, err)

	target.restartAfterOutage(false, "site0", "site1", "site2")
	_, err = RestoreBackup(t.Context(), target.getOptions(2), directory)
	testutil.RequireNoError(t, err)
	source.restartAfterOutage(true, "site0")

	for _, c := range []*testCluster{target, source} {
		c.expectReply("[forgotten]", "RESOLVE", "orders", "old", 7200) // The sweep has run.
		c.expectReply("[committed 2]", "RESOLVE", "orders", "recent", 600)
	}
	client := target.connectClient()
	var remaining time.Duration
	waitUntil(t, func() (err error) {
		remaining, err = client.PTTL(t.Context(), "hold").Result()
		return err
	})
	if (remaining - time.Hour).Abs() > 20*time.Minute {
		t.Errorf("after the restore, PTTL is %v; expected about 1h", remaining)
	}
}
