//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkFollowerCoversWrite reboots partition 1 with clockSkew, and writes to partition 0 during a new followed backup.
// It returns an error unless the backup's coverage includes the time of the reply.
func (p procedure) checkFollowerCoversWrite(clockSkew time.Duration) error {
	p.restartSecondPartition(clockSkew)
	time.Sleep(settlingDuration)
	source := p.Sites[0][0]
	p.requireStoredKeys(source)
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	directory := p.t.TempDir()
	var follower sync.WaitGroup
	var manifest *backup.Manifest
	var err error
	follower.Go(func() {
		manifest, err = backup.FollowBackup(ctx, getBackupOptions(source), directory, func(*backup.Manifest) {})
	})
	time.Sleep(2 * settlingDuration)
	p.requireFirstReply(source, "OK", "SET", storedKeys[0], "refunded")
	replyTime := time.Now()
	time.Sleep(2 * settlingDuration)
	cancel()
	follower.Wait()
	if err != nil {
		return err
	}
	if coverage := manifest.Coverage; coverage.IsEmpty() || coverage.Start.After(replyTime) || coverage.End.Before(replyTime) {
		return fmt.Errorf("FollowBackup returns no error and covers %v; expected the write at %v", coverage, replyTime.UTC())
	}
	return nil
}

func TestFollowerCoversWriteAfterAPartitionReboots(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkFollowerCoversWrite(0))
	})
}

func TestFollowerCoversWriteWhileClocksOfAnotherPartitionAreAhead(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkFollowerCoversWrite(2*time.Hour))
	})
}

func TestFollowerOfDatedChangesCoversWriteWhileClocksOfAnotherPartitionAreAhead(t *testing.T) {
	runWithDatedChanges(t, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkFollowerCoversWrite(2*time.Hour))
	})
}

// No node compares the clocks of the partitions under cluster version 1.
func TestFollowerThatCoversNoTimeFails(t *testing.T) {
	runProcedure(t, 3, 2, func(_ *testing.T, p procedure) {
		p.bootstrapWithVersion(formats.FirstCluster)
		for _, key := range storedKeys {
			p.waitForReply(p.Sites[0][0], "OK", "SET", key, "sold")
		}
		p.requireError(p.checkFollowerCoversWrite(2*time.Hour), "have no time in common")
	})
}
