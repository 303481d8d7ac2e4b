//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// restoreCountersUntil follows source during sendWrites, restores to the time that it returns, and returns the values of counterKeys.
func (p procedure) restoreCountersUntil(source *Machine, sendWrites func() (until time.Time)) (counts [2]string) {
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	directory := p.t.TempDir()
	var follower sync.WaitGroup
	var err error
	follower.Go(func() {
		_, err = backup.FollowBackup(ctx, getBackupOptions(source), directory, func(*backup.Manifest) {})
	})
	time.Sleep(2 * settlingDuration)
	until := sendWrites()
	time.Sleep(2 * settlingDuration)
	cancel()
	follower.Wait()
	testutil.RequireNoError(p.t, err)
	p.restoreIntoEmptiedCluster(directory, &until)
	p.requireStoredKeys(p.Sites[0][0])
	for index, key := range counterKeys {
		if counts[index] = p.runCommand(p.Sites[0][0], "INCRBY", key, 0); counts[index] != "0" && counts[index] != "1" {
			p.t.Fatalf("%s has the value %q; expected 0 or 1", key, counts[index])
		}
	}
	return counts
}

// checkRestoreLacksLaterWrite adds extraDelay to the messages from the followed site. All wall clocks are right.
func (p procedure) checkRestoreLacksLaterWrite(extraDelay time.Duration) error {
	const followedSite = 2
	p.ChangeLinks(func(from, _ int) bool { return from == followedSite }, func(link *simnet.Condition) { link.Delay += extraDelay })
	time.Sleep(30 * time.Second)
	counts := p.restoreCountersUntil(p.Sites[followedSite][0], func() time.Time {
		until := time.Now().Add(-datingMargin)
		p.requireFirstReply(p.Sites[0][0], "1", "INCR", counterKeys[0])
		return until
	})
	if counts[0] != "0" {
		return fmt.Errorf("the restore has a write that was sent %v after its time", datingMargin)
	}
	return nil
}

func TestRestoreToATimeLacksLaterWrite(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) { testutil.RequireNoError(t, p.checkRestoreLacksLaterWrite(0)) })
}

// The protocol clock of the followed site moves ahead of the others by half of the extra delay.
func TestRestoreToATimeLacksLaterWriteIfDelaysAreAsymmetric(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		knownissue.ExpectFailure(t, func() error { return p.checkRestoreLacksLaterWrite(400 * time.Millisecond) })
	})
}

// The nodes of partition 1 date the first write 2 s late.
func TestRestoreToATimeHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		m := p.Sites[0][0]
		p.restartSecondPartition(2 * time.Second)
		p.requireStoredKeys(m)
		counts := p.restoreCountersUntil(m, func() time.Time {
			p.requireFirstReply(m, "1", "INCR", counterKeys[1])
			p.requireFirstReply(m, "1", "INCR", counterKeys[0])
			return time.Now().Add(datingMargin)
		})
		knownissue.ExpectFailure(t, func() error {
			if counts == [2]string{"1", "0"} {
				return fmt.Errorf("the restore has the write of %s without the earlier one of %s", counterKeys[0], counterKeys[1])
			}
			return nil
		})
	})
}
