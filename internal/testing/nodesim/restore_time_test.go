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
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// A following backup dates each change at datedVersion, and logs barriers at latestVersion.
const datedVersion, latestVersion formats.Cluster = 2, formats.MaxCluster

func runWithDatedChanges(t *testing.T, nodeCount int, body func(*testing.T, procedure)) {
	runProcedure(t, 3, nodeCount, func(t *testing.T, p procedure) {
		p.bootstrapWithStoredKeys(datedVersion)
		body(t, p)
	})
}

func (p procedure) bootstrapWithStoredKeys(clusterVersion formats.Cluster) {
	p.bootstrapWithVersion(clusterVersion)
	for _, key := range storedKeys {
		p.waitForReply(p.Sites[0][0], "OK", "SET", key, "sold")
	}
}

// followDuring returns the directory of a backup that follows source during sendWrites.
func (p procedure) followDuring(source *Machine, sendWrites func()) string {
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	directory := p.t.TempDir()
	var follower sync.WaitGroup
	var err error
	follower.Go(func() {
		_, err = backup.FollowBackup(ctx, getBackupOptions(source), directory, func(*backup.Manifest) {})
	})
	time.Sleep(2 * settlingDuration)
	sendWrites()
	time.Sleep(2 * settlingDuration)
	cancel()
	follower.Wait()
	testutil.RequireNoError(p.t, err)
	return directory
}

// restoreCountersUntil follows source during sendWrites, restores to the time that it returns, and returns the values of counterKeys.
func (p procedure) restoreCountersUntil(source *Machine, sendWrites func() (until time.Time)) (counts [2]string) {
	var until time.Time
	directory := p.followDuring(source, func() { until = sendWrites() })
	p.restoreIntoEmptiedCluster(directory, &until)
	p.requireStoredKeys(p.Sites[0][0])
	for index, key := range counterKeys {
		if counts[index] = p.runCommand(p.Sites[0][0], "INCRBY", key, 0); counts[index] != "0" && counts[index] != "1" {
			p.t.Fatalf("%s has the value %q; expected 0 or 1", key, counts[index])
		}
	}
	return counts
}

// checkRestoreBetweenWrites follows site 2, and restores to a time that is replyAge after the reply to a write of earlierSite,
// and datingMargin before a write of site 0.
func (p procedure) checkRestoreBetweenWrites(earlierSite int, replyAge time.Duration) error {
	time.Sleep(30 * time.Second)
	counts := p.restoreCountersUntil(p.Sites[2][0], func() time.Time {
		p.requireFirstReply(p.Sites[earlierSite][0], "1", "INCR", counterKeys[1])
		time.Sleep(replyAge + datingMargin)
		until := time.Now().Add(-datingMargin)
		p.requireFirstReply(p.Sites[0][0], "1", "INCR", counterKeys[0])
		return until
	})
	if counts[0] != "0" {
		p.t.Errorf("the restore has a write that was sent %v after its time", datingMargin)
	}
	if counts[1] != "1" {
		return fmt.Errorf("the restore lacks a write that was answered %v before its time", replyAge)
	}
	return nil
}

// delayLinks moves the protocol clock of the links' common site away from the others, by half of the delay.
func (p procedure) delayLinks(isSelected func(from, to int) bool) {
	p.ChangeLinks(isSelected, func(link *simnet.Condition) { link.Delay += 400 * time.Millisecond })
}

func TestRestoreToATimeLacksLaterWrite(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{0, -time.Hour, time.Hour} {
		t.Run(fmt.Sprint("skew=", skew), func(t *testing.T) {
			runWithDatedChanges(t, 1, func(t *testing.T, p procedure) {
				p.Sites[0][0].SetClockSkew(skew)
				testutil.RequireNoError(t, p.checkRestoreBetweenWrites(0, datingMargin))
			})
		})
	}
}

// All wall clocks are right.
func TestRestoreToATimeLacksLaterWriteIfDelaysAreAsymmetric(t *testing.T) {
	t.Parallel()
	for name, isSlowLink := range map[string]func(from, to int) bool{
		"follower is ahead":  func(from, _ int) bool { return from == 2 },
		"follower is behind": func(_, to int) bool { return to == 2 },
	} {
		t.Run(name, func(t *testing.T) {
			runWithDatedChanges(t, 1, func(t *testing.T, p procedure) {
				p.delayLinks(isSlowLink)
				testutil.RequireNoError(t, p.checkRestoreBetweenWrites(1, datingMargin))
			})
		})
	}
}

// runWithLaggingOrigin runs body under a scheme without offsets, while the protocol clock of site 0 is 200 ms behind.
func runWithLaggingOrigin(t *testing.T, clusterVersion formats.Cluster, body func(*testing.T, procedure)) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.scenario.Scheme = "leaderless"
		p.bootstrapWithStoredKeys(clusterVersion)
		p.delayLinks(func(_, to int) bool { return to == 0 })
		body(t, p)
	})
}

func TestRestoreToATimeLacksLaterWriteOfLaggingOrigin(t *testing.T) {
	runWithLaggingOrigin(t, datedVersion, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkRestoreBetweenWrites(1, 200*time.Millisecond))
	})
}

// checkRestoreWithClocksAhead follows source while the clocks of partition 1 are ahead by clockSkew. It restores to a time
// just after a write in partition 1 and a later one in partition 0.
func (p procedure) checkRestoreWithClocksAhead(source *Machine, clockSkew time.Duration) error {
	m := p.Sites[0][0]
	p.restartSecondPartition(clockSkew)
	p.requireStoredKeys(m)
	counts := p.restoreCountersUntil(source, func() time.Time {
		p.requireFirstReply(m, "1", "INCR", counterKeys[1])
		p.requireFirstReply(m, "1", "INCR", counterKeys[0])
		until := time.Now().Add(datingMargin)
		time.Sleep(2 * datingMargin)
		p.requireFirstReply(m, "2", "INCR", counterKeys[1])
		return until
	})
	if counts != [2]string{"1", "1"} {
		return fmt.Errorf("the restore has the counts %v; expected the first write of each of %v", counts, counterKeys)
	}
	return nil
}

func TestRestoreToATimeHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer(t *testing.T) {
	t.Parallel()
	for sourceIndex, clockSkew := range []time.Duration{2 * time.Second, 2 * time.Hour} {
		t.Run(fmt.Sprint("skew=", clockSkew), func(t *testing.T) {
			runWithDatedChanges(t, 2, func(t *testing.T, p procedure) {
				testutil.RequireNoError(t, p.checkRestoreWithClocksAhead(p.Sites[0][sourceIndex], clockSkew))
			})
		})
	}
}
