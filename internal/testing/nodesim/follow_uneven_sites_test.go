//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestFollowerStartsWithoutTheSiteThatHasHalfOfTheNodes(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.AddMachine(0)
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		time.Sleep(settlingDuration)
		for _, m := range p.Sites[0] {
			m.Kill()
		}
		source := p.Sites[1][0]
		for _, key := range storedKeys {
			p.waitForReply(source, "OK", "SET", key, "sold")
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		var replyTime time.Time
		manifest, err := backup.FollowBackup(ctx, getBackupOptions(source), t.TempDir(), func(*backup.Manifest) {
			p.requireFirstReply(source, "OK", "SET", storedKeys[0], "refunded")
			replyTime = time.Now()
			cancel()
		})
		testutil.RequireNoError(t, err)
		if replyTime.IsZero() || manifest.Coverage.End.Before(replyTime) {
			t.Errorf("the backup covers %v; expected the write at %v", manifest.Coverage, replyTime.UTC())
		}
	})
}

// The error of a renewal makes the command continue at another node.
func TestLeaseRenewalNeedsAMajorityOfTheNodesOrOfEachPartition(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		renewLease := func() error {
			return p.Sites[0][0].GetAdminClient().UpdateCutLease(t.Context(), admin.CutLease{ID: 1, IsForChanges: true})
		}
		p.Sites[1][1].Kill()
		p.Sites[2][1].Kill()
		testutil.RequireNoError(t, renewLease())
		p.Sites[0][1].Kill() // Partition 0 still has all of its replicas.
		p.requireError(renewLease(), "a majority of the nodes")
	})
}
