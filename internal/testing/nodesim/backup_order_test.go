//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkCutsHavePrefixes calls readCut with coordinator, while one client of m alternately increments a key of each partition.
// Any prefix of its writes has counts that differ by at most one.
func (p procedure) checkCutsHavePrefixes(readCut clusterReader, coordinator, m *Machine) (violation error) {
	for _, key := range counterKeys {
		p.waitForReply(m, "OK", "SET", key, 0)
	}
	ctx, stopWriter := context.WithCancel(p.t.Context())
	defer stopWriter()
	var writer errgroup.Group
	writer.Go(func() error {
		for index := 0; ctx.Err() == nil; index++ {
			if reply, expected := p.runCommand(m, "INCR", counterKeys[index%2]), strconv.Itoa(index/2+1); reply != expected {
				return fmt.Errorf("INCR replied %q; expected %q", reply, expected)
			}
		}
		return nil
	})
	for index := 0; index < 20 && violation == nil; index++ {
		time.Sleep(time.Duration(index) * 17 * time.Millisecond)
		values, err := readCut(p.t.Context(), coordinator)
		testutil.RequireNoError(p.t, err)
		first, _ := strconv.Atoi(fmt.Sprint(values[counterKeys[0]]))
		if second, _ := strconv.Atoi(fmt.Sprint(values[counterKeys[1]])); first == 0 || first != second && first != second+1 {
			violation = fmt.Errorf("a cut has the counts %d and %d, which no instant had", first, second)
		}
	}
	stopWriter()
	testutil.RequireNoError(p.t, writer.Wait())
	return violation
}

func TestBackupCutHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{350 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint("skew=", skew), func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
				p.restartSecondPartition(skew)
				testutil.RequireNoError(t, p.checkCutsHavePrefixes(readNewCut, p.Sites[0][0], p.Sites[0][0]))
			})
		})
	}
}

// No barrier replaces a cut whose replies are released early.
func TestBackupCutOfClusterVersion2HasAPrefixAlthoughClocksDiffer(t *testing.T) {
	runWithDatedChanges(t, 2, func(t *testing.T, p procedure) {
		p.restartSecondPartition(1500 * time.Millisecond)
		testutil.RequireNoError(t, p.checkCutsHavePrefixes(readNewCut, p.Sites[0][0], p.Sites[0][0]))
	})
}

// setFirstSiteLinkCut cuts or restores the link between site 0 and site.
func (p procedure) setFirstSiteLinkCut(site int, isCut bool) {
	p.ChangeLinks(func(from, to int) bool { return min(from, to) == 0 && max(from, to) == site }, func(link *simnet.Condition) { link.IsCut = isCut })
}

// The coordinating node has no link to the client's site, whose replicas serve through a relay.
func TestBackupCutHasAPrefixOfWritesAtAnUnreachableSite(t *testing.T) {
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
		p.restartSecondPartition(380 * time.Millisecond)
		time.Sleep(settlingDuration)
		p.setFirstSiteLinkCut(1, true)
		time.Sleep(settlingDuration)
		testutil.RequireNoError(t, p.checkCutsHavePrefixes(readNewCut, p.Sites[0][0], p.Sites[1][0]))
	})
}

// The first attempt needs a relay only for site 1. The link to the client's site fails before the second.
func TestBackupCutHasAPrefixOfWritesIfALinkFailsBetweenAttempts(t *testing.T) {
	runBootstrappedProcedure(t, 5, 2, func(t *testing.T, p procedure) {
		p.restartSecondPartition(380 * time.Millisecond)
		time.Sleep(settlingDuration)
		p.setFirstSiteLinkCut(1, true)
		readCutDuringLinkFailure := func(ctx context.Context, m *Machine) (map[string]any, error) {
			time.Sleep(settlingDuration)
			defer p.setFirstSiteLinkCut(2, false)
			time.AfterFunc(700*time.Millisecond, func() { p.setFirstSiteLinkCut(2, true) })
			return readNewCut(ctx, m)
		}
		testutil.RequireNoError(t, p.checkCutsHavePrefixes(readCutDuringLinkFailure, p.Sites[0][0], p.Sites[2][0]))
	})
}

// A transaction steps the clock of partition 0 to that of partition 1. If it splits the first attempt, partition 2 would reach
// a common timestamp of the second clockGap after them. That depends on the transaction's delay, so each cut has another.
func TestRepeatedBackupCutHasAPrefixOfUnrelatedWrites(t *testing.T) {
	const clockGap = 1800 * time.Millisecond
	runBootstrappedProcedure(t, 3, len(partitionTags), func(t *testing.T, p procedure) {
		skew, delay := time.Duration(0), 250*time.Millisecond
		readCutDuringTransaction := func(ctx context.Context, m *Machine) (map[string]any, error) {
			skew, delay = skew+clockGap, delay-10*time.Millisecond
			p.restartSecondPartition(skew)
			time.Sleep(settlingDuration)
			var writer sync.WaitGroup
			writer.Go(func() {
				time.Sleep(delay)
				p.runCommand(m, "MSET", partitionTags[0], "sold", partitionTags[1], "sold")
			})
			values, err := readNewCut(ctx, m)
			writer.Wait()
			p.waitForReply(m, "OK", "MSET", partitionTags[0], "sold", partitionTags[1], "sold", partitionTags[2], "sold") // This aligns the three clocks.
			return values, err
		}
		testutil.RequireNoError(t, p.checkCutsHavePrefixes(readCutDuringTransaction, p.Sites[0][0], p.Sites[0][0]))
	})
}
