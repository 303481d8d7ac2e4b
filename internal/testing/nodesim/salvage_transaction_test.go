//go:build linux

package nodesim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// counterKeys are in partitions 0 and 1.
var counterKeys = []string{"{b}count", "{a}count"}

// incrementCounters commits count transactions that each increment both counterKeys, and returns the times of their replies.
func (p procedure) incrementCounters(m *Machine, count int) (replyTimes []time.Time) {
	p.t.Helper()
	for range count {
		if reply := p.runCommand(m, "FCALL", "onetrip_exec", 2, counterKeys[0], counterKeys[1], 2, "INCR", 1, 2, "INCR", 2); !strings.HasPrefix(reply, "[") {
			p.t.Fatalf("a transaction replied %q; expected both counts", reply)
		}
		replyTimes = append(replyTimes, time.Now())
	}
	return replyTimes
}

func (p procedure) runSalvage(m *Machine, acceptsSplits bool) (directory, output string, err error) {
	var progress strings.Builder
	options := backup.Options{Client: m.GetAdminClient(), Speed: 1, Progress: io.MultiWriter(&progress, p.t.Output())}
	directory = p.t.TempDir()
	_, err = backup.SalvageBackup(p.t.Context(), backup.SalvageOptions{Options: options, AcceptsSplits: acceptsSplits}, directory)
	return directory, progress.String(), err
}

// restoreIntoEmptiedCluster restores directory as of until, unless that is nil.
func (p procedure) restoreIntoEmptiedCluster(directory string, until *time.Time) {
	p.t.Helper()
	m := p.Sites[0][0]
	for _, stopped := range slices.DeleteFunc(p.ListMachines(), (*Machine).IsRunning) {
		stopped.Start() // Wipe needs a process.
	}
	restartEmpty(p.ListMachines()...)
	p.waitForSuccess(func(ctx context.Context) error { return m.GetAdminClient().InitializeForRestore(ctx) })
	_, err := backup.RestoreBackupUntil(p.t.Context(), backup.Options{Client: m.GetAdminClient(), Speed: 1, Progress: p.t.Output()}, directory, until)
	testutil.RequireNoError(p.t, err)
}

// restoreCounters restores directory into the emptied cluster, and returns the values of counterKeys.
func (p procedure) restoreCounters(directory string) (counts [2]int) {
	p.t.Helper()
	m := p.Sites[0][0]
	p.restoreIntoEmptiedCluster(directory, nil)
	for index, key := range counterKeys {
		p.waitForSuccess(func(context.Context) (err error) {
			counts[index], err = strconv.Atoi(p.runCommand(m, "INCRBY", key, 0))
			return err
		})
	}
	return counts
}

func (p procedure) bootstrapWithVersion(clusterVersion formats.Cluster) {
	for _, m := range p.ListMachines() {
		m.ClusterVersions = buildRange(clusterVersion)
	}
	testutil.RequireNoError(p.t, p.bootstrapCluster(p.t.Context()))
}

func (p procedure) stopLastSite() {
	site := len(p.Sites) - 1
	for _, m := range p.Sites[site] {
		m.Kill()
	}
	for _, key := range counterKeys {
		p.waitForReply(p.Sites[0][0], "OK", "SET", key, 0)
	}
}

func TestSalvageRefusesSplitTransactionsAndNamesTheirKeys(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		time.Sleep(storeFlushDuration)
		p.stopLastSite()
		p.incrementCounters(p.Sites[0][0], 3)
		p.waitForReply(p.Sites[0][0], "4", "INCR", counterKeys[0])
		time.Sleep(2 * storeFlushDuration) // The replicas drop the inputs of finished pieces from memory.
		restartEmpty(p.Sites[0][1], p.Sites[1][1])
		for _, m := range p.Sites[2] {
			m.Start()
		}
		time.Sleep(3 * time.Second)
		_, output, err := p.runSalvage(p.Sites[2][0], false)
		p.requireError(err, "--split-transactions")
		p.requireError(errors.New(output), fmt.Sprintf("partition 0 has 3 transactions that partition 1 may lack, on these keys:\n  %q\n", counterKeys[0]))
		directory, _, err := p.runSalvage(p.Sites[2][0], true)
		if testutil.RequireNoError(t, err); p.restoreCounters(directory) != [2]int{4, 0} {
			t.Error("the salvage does not have exactly the writes of the intact partition")
		}
	})
}

// killFirstPartition kills those of its nodes at sites 0 and 1 that run.
func (p procedure) killFirstPartition() {
	for _, machines := range p.Sites[:2] {
		if machines[0].IsRunning() {
			machines[0].Kill()
		}
	}
}

// crashAndWipeSecondPartition restarts partition 0 from its disks and partition 1 without them, at sites 0 and 1. It also starts the stopped site 2.
func (p procedure) crashAndWipeSecondPartition() {
	p.killFirstPartition()
	restartEmpty(p.Sites[0][1], p.Sites[1][1])
	for _, m := range append(p.ListMachines(2), p.Sites[0][0], p.Sites[1][0]) {
		m.Start()
	}
	time.Sleep(2 * storeFlushDuration)
}

func TestSalvageTimePrecedesSuspendedWrites(t *testing.T) { checkSalvageTime(t, formats.MaxCluster) }

// Under cluster version 1 the log has no inputs (rule X25), so a replay suspends all recent transactions.
func TestSalvageTimePrecedesSuspendedWritesOfFirstClusterVersion(t *testing.T) {
	checkSalvageTime(t, formats.FirstCluster)
}

func checkSalvageTime(t *testing.T, clusterVersion formats.Cluster) {
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.bootstrapWithVersion(clusterVersion)
		time.Sleep(storeFlushDuration)
		p.stopLastSite()
		startTime := time.Now()
		replyTimes := p.incrementCounters(p.Sites[0][0], 20)
		p.crashAndWipeSecondPartition()
		survivors, err := p.Sites[0][0].GetAdminClient().FindSurvivors(t.Context())
		testutil.RequireNoError(t, err)
		directory, _, err := p.runSalvage(p.Sites[0][0], true)
		testutil.RequireNoError(t, err)
		count := p.restoreCounters(directory)[0]
		if actual := survivors[0].CompleteTime; actual.Before(startTime.Add(-time.Second)) || count < len(replyTimes) && actual.After(replyTimes[count]) {
			t.Errorf("the salvage has %d transactions and the time %v; they began at %v and were acknowledged at %v", count, actual, startTime, replyTimes)
		}
	})
}

func TestSalvageHasLastAcknowledgedWriteOfIntactPartition(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		const transactionCount, expectedCount = 20, 21
		time.Sleep(storeFlushDuration)
		p.stopLastSite()
		p.incrementCounters(p.Sites[0][0], transactionCount)
		p.requireFirstReply(p.Sites[0][0], strconv.Itoa(expectedCount), "INCR", counterKeys[0])
		p.crashAndWipeSecondPartition()
		directory, _, err := p.runSalvage(p.Sites[0][0], true)
		testutil.RequireNoError(t, err)
		if count := p.restoreCounters(directory)[0]; count != expectedCount {
			t.Errorf("the salvage has %d increments of %s; expected all %d acknowledged ones", count, counterKeys[0], expectedCount)
		}
	})
}

// Both replicas crash at the reply, which must wait until the log has the partner's input.
func TestSalvageHasWriteThatIsAcknowledgedWithATransactionJustBeforeACrash(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		time.Sleep(storeFlushDuration)
		p.stopLastSite()
		m := p.Sites[0][0]
		m.SetSyncDuration(survivorSyncDuration) // An early reply then precedes the sync at any phase of the flushes.
		p.Sites[1][0].SetSyncDuration(survivorSyncDuration)
		client := redis.NewClient(&redis.Options{Addr: m.ClientAddress, Dialer: p.clients.DialContext, Protocol: 2, MaxRetries: -1})
		_, err := client.Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
			pipeline.MSet(t.Context(), counterKeys[0], 1, counterKeys[1], 1)
			return pipeline.Incr(t.Context(), counterKeys[0]).Err()
		})
		testutil.RequireNoError(t, errors.Join(err, client.Close()))
		p.crashAndWipeSecondPartition()
		directory, _, err := p.runSalvage(m, true)
		testutil.RequireNoError(t, err)
		if count := p.restoreCounters(directory)[0]; count != 2 {
			t.Errorf("the salvage has the value %d for %s; expected the acknowledged 2", count, counterKeys[0])
		}
	})
}

const survivorSyncDuration = 90 * time.Millisecond

// checkSalvageHasTransaction calls sendTransaction, which sets both counterKeys to 1, while partition 0 has the slower disks.
// It then crashes that partition and wipes the other.
func (p procedure) checkSalvageHasTransaction(sendTransaction func()) error {
	time.Sleep(storeFlushDuration)
	p.stopLastSite()
	m := p.Sites[0][0]
	m.SetSyncDuration(survivorSyncDuration)
	p.Sites[1][0].SetSyncDuration(survivorSyncDuration)
	sendTransaction()
	p.crashAndWipeSecondPartition()
	directory, _, err := p.runSalvage(m, true)
	testutil.RequireNoError(p.t, err)
	if count := p.restoreCounters(directory)[0]; count != 1 {
		return fmt.Errorf("the salvage has the value %d for %s; expected the acknowledged 1", count, counterKeys[0])
	}
	return nil
}

// The piece of partition 1 has its result while partition 0 still syncs its input.
func TestSalvageHasTransactionThatTheLostPartitionAcknowledged(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkSalvageHasTransaction(func() { p.incrementCounters(p.Sites[0][0], 1) }))
	})
}

// Partition 0 crashes during its last sync for a transaction. The client's node survives, and answers without the lost piece.
func TestSalvageHasTransactionThatIsAcknowledgedAfterItsIntactPartitionCrashed(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		var reply string
		err := p.checkSalvageHasTransaction(func() {
			m := p.Sites[0][1]
			var crashDelay time.Duration
			for range 3 { // The first transactions with slow disks take longer.
				startTime := time.Now()
				p.requireFirstReply(m, "OK", "MSET", storedKeys[0], 1, storedKeys[1], 1)
				crashDelay = time.Since(startTime) - survivorSyncDuration
				time.Sleep(settlingDuration)
			}
			var client sync.WaitGroup
			client.Go(func() { reply = p.runCommand(m, "MSET", counterKeys[0], 1, counterKeys[1], 1) })
			time.Sleep(crashDelay)
			p.killFirstPartition()
			client.Wait()
		})
		knownissue.ExpectIntermittentFailure(t, func() error {
			if reply != "OK" {
				return nil
			}
			return err
		})
	})
}

// A piece whose partner is lost holds the stable position until it is suspended, while writes of other keys are acknowledged.
func TestSalvageHasWriteAboveAPieceThatIsNotYetSuspended(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		const issueDelay = 15 * time.Millisecond // after the offers, and before the round trip ends
		time.Sleep(storeFlushDuration)
		p.stopLastSite()
		m := p.Sites[0][0]
		go p.runCommand(m, "MSET", storedKeys[0], 1, storedKeys[1], 1)
		time.Sleep(issueDelay)
		restartEmpty(p.Sites[0][1], p.Sites[1][1])
		p.Sites[2][1].Start()
		p.requireFirstReply(m, "1", "INCR", counterKeys[0])
		directory, _, err := p.runSalvage(m, true)
		testutil.RequireNoError(t, err)
		if count := p.restoreCounters(directory)[0]; count != 1 {
			t.Errorf("the salvage has the value %d for %s; expected the acknowledged 1", count, counterKeys[0])
		}
	})
}

// The replicas of the only site replay their logs without a majority, and suspend the pieces in them before they can exchange inputs.
// From cluster version 2 on, their logs have the inputs of the pieces that they had executed.
func TestSalvageHasTransactionsThatResolveAfterTheLastCheckpoint(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		maxClockError  time.Duration
		clusterVersion formats.Cluster
	}{
		"without local reads": {0, formats.MaxCluster}, "with local reads": {time.Millisecond, formats.MaxCluster},
		"first cluster version without local reads": {0, formats.FirstCluster}, "first cluster version with local reads": {time.Millisecond, formats.FirstCluster},
	} {
		t.Run(name, func(t *testing.T) {
			runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
				p.scenario.MaxClockError = test.maxClockError
				if p.bootstrapWithVersion(test.clusterVersion); test.maxClockError > 0 {
					p.waitForLocalReads()
				}
				time.Sleep(storeFlushDuration)
				const transactionCount = 20
				p.incrementCounters(p.Sites[2][0], transactionCount)
				for _, key := range append(storedKeys, storedKeys...) { // Later writes make the decisions of the pieces durable.
					p.waitForReply(p.Sites[2][0], "OK", "SET", key, "sold")
				}
				for _, m := range p.ListMachines() {
					m.Kill()
				}
				p.startAndSettle(p.Sites[2][0])
				p.startAndSettle(p.Sites[2][1])
				directory, _, err := p.runSalvage(p.Sites[2][0], false)
				testutil.RequireNoError(t, err)
				if counts := p.restoreCounters(directory); counts != [2]int{transactionCount, transactionCount} {
					t.Errorf("the salvaged counts are %v; expected %d each", counts, transactionCount)
				}
			})
		})
	}
}
