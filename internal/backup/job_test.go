package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestJobIsNotResumedAfterItsTokensExpire(t *testing.T) {
	c := startCluster(t, 1)
	target, err := connectCluster(t.Context(), c.getOptions(0))
	testutil.RequireNoError(t, err)
	expireJob := func(name string) {
		j, err := target.loadJob(t.Context(), name)
		testutil.RequireNoError(t, err)
		if j.StartTime = j.StartTime.Add(-admin.JobLifetime - time.Minute); name == restoreJobName {
			j.Version = unfencedJobVersion // Only the earlier releases removed tokens during a restore.
		}
		testutil.RequireNoError(t, j.saveState(t.Context(), target))
	}
	client, path, directory := c.connectClient(), writeInput(t, buildHoldLines("a", 1, time.Now().Add(time.Hour))), filepath.Join(t.TempDir(), "backup")
	hasKey := func() bool { return client.DBSize(t.Context()).Val() > 0 }

	c.interruptTransfer(hasKey, func(ctx context.Context, options Options) error {
		_, err := importFile(ctx, options, path, io.Discard)
		return err
	})
	names, err := target.Client.ListJobStates(t.Context(), openImportPrefix)
	testutil.RequireNoError(t, err)
	expireJob(string(names[0]))
	_, err = importFile(t.Context(), c.getOptions(0), path, io.Discard)
	testutil.RequireError(t, err, "could make a refund count twice")

	c.runExecutable(0, "backup", "--output", directory)
	c.runCommands([]any{"DEL", "{a}hold0"})
	c.interruptRestore(directory, 0)
	expireJob(restoreJobName)
	requireContains(t, c.runExecutable(1, "restore", "--input", directory), "unfinished restore that cannot be resumed")

	expired, err := target.loadJob(t.Context(), restoreJobName)
	testutil.RequireNoError(t, err)
	running := load{cluster: target, job: expired, bar: progress.StartBar(io.Discard, "restore", 0, "keys")}
	testutil.RequireError(t, running.writeAllRows(t.Context()), errJobExpired.Error())
}

func TestRestoreResumesAfterSeveralDays(t *testing.T) {
	c, directory := startCluster(t, 1), t.TempDir()
	c.runCommands([]any{"SET", "{a}stock", 9}, []any{"SET", "{a}hold", "ann", "EX", 3600}, []any{"ONEXPIRE", "{a}hold", "{a}stock", 1}, []any{"SET", "swept", 1, "EX", 3600})
	c.runExecutable(0, "backup", "--output", directory)
	c.runCommands([]any{"DEL", "{a}hold", "{a}stock"}, []any{"DEL", "swept"})
	c.interruptRestore(directory, 2)
	c.ApplyFault("power-off", "site0", "site1", "site2") // Only a reboot makes a step count as elapsed time.
	c.ApplyFault("skew-clock", fmt.Sprint(3*admin.JobLifetime.Milliseconds()), "site0", "site1", "site2")
	c.ApplyFault("start", "site0", "site1", "site2")
	testutil.WaitUntil(t, "the sweep runs at the later time", func() bool {
		keyCount, err := c.getOptions(0).Client.CountKeys(t.Context())
		return err == nil && keyCount < 3
	})
	requireContains(t, c.runExecutable(0, "restore", "--input", directory), "resuming")
	c.expectFinalStock("a", "10")
}

// convertToUnfencedJob rewrites the record of a job as release 358d835 would have stored it.
func (c *testCluster) convertToUnfencedJob(name string) (*cluster, *job) {
	target, err := connectCluster(c.t.Context(), c.getOptions(0))
	testutil.RequireNoError(c.t, err)
	j, err := target.loadJob(c.t.Context(), name)
	testutil.RequireNoError(c.t, err)
	j.Version, j.Uncertainty, j.Progress.Slots = unfencedJobVersion, 0, nil
	testutil.RequireNoError(c.t, j.saveState(c.t.Context(), target))
	return target, j
}

func TestUnfinishedJobsOfEarlierReleasesComplete(t *testing.T) {
	shared := startCluster(t, 1)

	shared.runSubtest("a restore repeats the chunks of the first release", func(t *testing.T, c *testCluster) {
		directory := extractLateClockBackup(t)
		c.cancelBefore(recordedRequest.isChunk, bindRestore(directory))
		target, j := c.convertToUnfencedJob(restoreJobName)
		manifest, err := readManifest(directory)
		testutil.RequireNoError(t, err)
		for _, listed := range manifest.Files {
			testutil.RequireNoError(t, (&storedBackup{directory: directory}).scanFile(listed, func(row command.Row) error {
				row = row.DelayDeadlineInLegacyFormat(computeDeadlineDelay(listed.Header, j.StartTime))
				write := admin.RowWrite{ID: fmt.Sprintf("%s/0/%d/1", j.getID(), listed.FirstSlot), Mode: command.RowModeInsert}
				_, err := target.writeChunk(t.Context(), write, splitIntoChunks([]command.Row{row})[0])
				return err
			}))
		}
		requireContains(t, c.runExecutable(0, "restore", "--input", directory), "resuming")
		c.expectReply(fmt.Sprint(7_000_000_000+5*365*24*3600), "EXPIRETIME", "absolute")
	})

	shared.runSubtest("an import restarts, and ends the pause of the sweep", func(t *testing.T, c *testCluster) {
		path := c.interruptImport("{a}key")
		names, err := c.getOptions(0).Client.ListJobStates(t.Context(), openImportPrefix)
		testutil.RequireNoError(t, err)
		target, j := c.convertToUnfencedJob(string(names[0]))
		pause := command.NewSweepPauseRow(command.GetSlot([]byte("{a}")), j.StartTime.Add(admin.JobLifetime).UnixMilli())
		testutil.RequireNoError(t, target.writeRows(t.Context(), command.Fence{}, "pause", []command.Row{pause}))
		c.runCommands([]any{"DEL", "{a}key"}, []any{"SET", "{a}hold", "ann"}, []any{"ONEXPIRE", "{a}hold", "{a}stock", 1})
		c.runCommands([]any{"PEXPIRE", "{a}hold", 500})
		c.runExecutable(0, "import", "--input", path)
		c.expectReply("[stored 1]", "MGET", "{a}key", "{a}stock")
	})
}

// stopWithLegacyRestore leaves the cluster as release 358d835 does after an interrupted restore.
func (c *testCluster) stopWithLegacyRestore() {
	target, err := connectCluster(c.t.Context(), c.getOptions(0))
	testutil.RequireNoError(c.t, err)
	testutil.RequireNoError(c.t, target.readClock(c.t.Context()))
	testutil.RequireNoError(c.t, target.newJob(restoreJobName, jobProgress{}).saveState(c.t.Context(), target))
	c.convertToUnfencedJob(restoreJobName)
	c.ApplyFault("stop", "site0", "site1", "site2")
	for _, node := range c.GetFile().Nodes {
		testutil.RequireNoError(c.t, os.RemoveAll(filepath.Join(node.DataDirectory, "restore-checked")))
		testutil.RequireNoError(c.t, diskfile.Write(vfs.Default, filepath.Join(node.DataDirectory, "clock"), 1, func(coder *codec.Coder) {
			for range 3 { // a generation, a time and a lag
				codec.Unsigned(coder, new(uint64))
			}
		}))
	}
}

// restartWithLegacyRestore returns when the nodes have started.
func (c *testCluster) restartWithLegacyRestore() {
	c.stopWithLegacyRestore()
	c.ApplyFault("start", "site0", "site1", "site2")
}

func TestUpgradedClusterStartsToRefuseClientsDuringRestore(t *testing.T) {
	c := startCluster(t, 2)
	c.restartWithLegacyRestore()
	client := c.connectClient()
	for _, key := range []string{"{a}", "{b}"} { // in partitions 1 and 0
		testutil.WaitUntil(t, "the refusal of "+key, func() bool { return redis.HasErrorPrefix(client.Get(t.Context(), key).Err(), "NOQUORUM a restore") })
	}
}

func TestUpgradedClusterWithAbandonedRestoreStaysReadable(t *testing.T) {
	c := startCluster(t, 1)
	directory := c.createOrderBackup()
	// Release 358d835 served this write during the restore. The upgrade then raised the phase.
	writeKey := sync.OnceFunc(func() { c.runCommands([]any{"SET", "seat", "sold"}) })
	c.cancelBefore(func(request recordedRequest) bool {
		if request.method == http.MethodPost && request.path == "/data/restore-phase" {
			writeKey()
		}
		return request.isChunk()
	}, bindRestore(directory))
	target, j := c.convertToUnfencedJob(restoreJobName)
	salvageDirectory := t.TempDir()
	salvageArguments := []string{"backup", "--salvage", "--partial-restore", "--output", salvageDirectory}
	requireContains(t, c.runExecutable(1, salvageArguments...), "--partial-restore needs a cluster") // The job can still be resumed.
	j.StartTime = j.StartTime.Add(-admin.JobLifetime - time.Minute)
	testutil.RequireNoError(t, j.saveState(t.Context(), target))
	requireContains(t, c.runExecutable(1, "restore", "--input", directory), "--salvage --partial-restore")
	requireContains(t, c.runExecutable(1, "backup", "--output", salvageDirectory), "--salvage --partial-restore")
	requireContains(t, c.runExecutable(1, "backup", "--salvage", "--output", salvageDirectory), "has no complete slot")
	requireContains(t, c.runExecutable(0, salvageArguments...), "lacks the keys that it had not written")
	testutil.RequireError(t, c.connectClient().Get(t.Context(), "seat").Err(), "NOQUORUM a restore")

	c.ApplyFault("stop", "site0", "site1", "site2")
	replacement := startCluster(t, 1)
	replacement.runExecutable(0, "restore", "--input", salvageDirectory)
	replacement.expectReply("sold", "GET", "seat")
}

func TestUpgradedClusterNeverServesPartOfBackup(t *testing.T) {
	c := startCluster(t, 2)
	c.restartWithLegacyRestore()
	client, refusedKeys := c.connectClient(), map[string]bool{}
	testutil.WaitUntil(t, "the refusal in both partitions", func() bool {
		for _, key := range []string{"{a}", "{b}"} { // in partitions 1 and 0
			switch err := client.Get(t.Context(), key).Err(); {
			case errors.Is(err, redis.Nil):
				t.Fatalf("GET %s was served while the restore was unfinished", key)
			case redis.HasErrorPrefix(err, "NOQUORUM a restore"):
				refusedKeys[key] = true
			}
		}
		return len(refusedKeys) == 2
	})
}

func TestUpgradedPartitionServesNothingUntilTheRestoreJobIsKnown(t *testing.T) {
	c := startCluster(t, 2)
	c.stopWithLegacyRestore()
	c.ApplyFault("start", "site0/1", "site1/1", "site2/1")
	client := c.connectClient()
	for endTime := time.Now().Add(6 * time.Second); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
		if err := client.Get(t.Context(), "{a}").Err(); errors.Is(err, redis.Nil) {
			t.Fatal("partition 1 served a GET while partition 0, which has the unfinished job, was down")
		}
	}
	c.ApplyFault("start", "site0/0", "site1/0", "site2/0")
	testutil.WaitUntil(t, "the refusal", func() bool { return redis.HasErrorPrefix(client.Get(t.Context(), "{a}").Err(), "NOQUORUM a restore") })
}

func TestEmptyNodeServesNothingUntilTheRestoreJobIsKnown(t *testing.T) {
	c := startCluster(t, 2)
	c.ApplyFault("replace-node", "site2/1") // The membership then has no BootstrapMembers, like one of release 358d835.
	c.stopWithLegacyRestore()
	c.ApplyFault("wipe", "site2/1")
	c.ApplyFault("start", "site0/1", "site1/1", "site2/1")
	client := c.connectClient()
	for restartCount := range 2 {
		for endTime := time.Now().Add(5 * time.Second); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
			if err := client.Get(t.Context(), "{a}").Err(); errors.Is(err, redis.Nil) {
				t.Fatalf("after %d restarts, the wiped node served a GET while partition 0, which has the unfinished job, was down", restartCount)
			}
		}
		c.ApplyFault("kill", "site2/1")
		c.ApplyFault("start", "site2/1")
	}
	c.ApplyFault("start", "site0/0", "site1/0", "site2/0")
	testutil.WaitUntil(t, "the refusal", func() bool { return redis.HasErrorPrefix(client.Get(t.Context(), "{a}").Err(), "NOQUORUM a restore") })
}

func TestEmptyNodeOfCheckedClusterDoesNotWaitForTheRestoreJob(t *testing.T) {
	c := startCluster(t, 2)
	c.ApplyFault("replace-node", "site2/1") // Only the first membership shows which release bootstrapped the cluster.
	c.ApplyFault("kill", "site0/0", "site1/0", "site2/0")
	c.ApplyFault("wipe", "site2/1")
	c.ApplyFault("start", "site2/1")
	waitUntil(t, func() error { return c.getOptions(5).Client.CheckReadiness(t.Context()) })
}

// The cluster is as after a restore that was killed once it had admitted clients, and whose partitions have all been retired.
func TestJoiningNodeDoesNotReopenLoadedRestore(t *testing.T) {
	c := startCluster(t, 1)
	target, err := connectCluster(t.Context(), c.getOptions(0))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, target.readClock(t.Context()))
	testutil.RequireNoError(t, target.newJob(restoreJobName, jobProgress{IsLoaded: true}).saveState(t.Context(), target))
	c.ApplyFault("stop", "site0", "site1", "site2") // Every node must read the job, since a checked peer can end the check too.
	for _, node := range c.GetFile().Nodes {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "restore-checked")))
		testutil.RequireNoError(t, diskfile.Write(vfs.Default, filepath.Join(node.DataDirectory, "restore-unchecked"), 1, func(*codec.Coder) {}))
	}
	c.ApplyFault("start", "site0", "site1", "site2")
	waitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(c.GetFile().Nodes[0].DataDirectory, "restore-checked"))
		return err
	})
	_, err = target.checkNoRestore(t.Context())
	testutil.RequireNoError(t, err)
	c.expectReply("0", "EXISTS", "seat")
}
