package backup

import (
	"archive/zip"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// prepareHalfRestoredCluster returns a stopped cluster of two partitions, with data that release 358d835 wrote.
// A restore was interrupted there, and a client then set the key "seat", in partition 1, to "sold".
func prepareHalfRestoredCluster(t *testing.T) (c *testCluster, emptyBackupDirectory string) {
	testutil.SkipIfShort(t)
	c, emptyBackupDirectory = startCluster(t, 2), t.TempDir()
	c.runExecutable(0, "backup", "--output", emptyBackupDirectory)
	c.ApplyFault("power-off", "site0", "site1", "site2")
	archive, err := zip.OpenReader("testdata/release-1-half-restored.zip")
	testutil.RequireNoError(t, err)
	defer func() { _ = archive.Close() }()
	for _, node := range c.GetFile().Nodes {
		files, err := fs.Sub(archive, node.Name)
		testutil.RequireNoError(t, errors.Join(err, os.RemoveAll(node.DataDirectory), os.CopyFS(node.DataDirectory, files)))
	}
	return c, emptyBackupDirectory
}

// isRefusedForRestore fails the test if the cluster serves a GET of key.
func (c *testCluster) isRefusedForRestore(client *redis.Client, key string) bool {
	c.t.Helper()
	err := client.Get(c.t.Context(), key).Err()
	if err == nil || errors.Is(err, redis.Nil) {
		c.t.Fatalf("GET %s was served while the restore was unfinished", key)
	}
	return redis.HasErrorPrefix(err, "NOQUORUM a restore")
}

func (c *testCluster) waitForRestoreRefusal() {
	client := c.connectClient()
	testutil.WaitUntil(c.t, "the refusal in both partitions", func() bool {
		return !slices.Contains([]bool{c.isRefusedForRestore(client, "{a}"), c.isRefusedForRestore(client, "{b}")}, false)
	})
}

func TestUpgradedClusterNeverServesPartOfBackup(t *testing.T) {
	runInParallel(t)
	c, backupDirectory := prepareHalfRestoredCluster(t)
	c.ApplyFault("start", "site0", "site1", "site2")
	c.waitForRestoreRefusal()
	salvageDirectory := t.TempDir()
	for _, arguments := range [][]string{
		{"restore", "--input", backupDirectory}, {"backup", "--output", salvageDirectory}, {"export"}, {"import", "--input", writeInput(t, "\n")},
	} {
		requireContains(t, c.runExecutable(1, arguments...), "backup --salvage --partial-restore")
	}
	requireContains(t, c.runExecutable(1, "backup", "--salvage", "--output", salvageDirectory), "has no complete slot")
	requireContains(t, c.runExecutable(0, "backup", "--salvage", "--partial-restore", "--output", salvageDirectory), "lacks the keys that it had not written")

	c.ApplyFault("stop", "site0", "site1", "site2")
	replacement := startCluster(t, 1)
	replacement.runExecutable(0, "restore", "--input", salvageDirectory)
	replacement.expectReply("sold", "GET", "seat")
	requireContains(t, replacement.runExecutable(1, "backup", "--salvage", "--partial-restore", "--output", t.TempDir()), "--partial-restore needs a cluster")
}

func TestUpgradedPartitionServesNothingUntilTheRestoreJobIsKnown(t *testing.T) {
	runInParallel(t)
	for name, isWiped := range map[string]bool{"at an upgraded node": false, "at an empty node": true} {
		t.Run(name, func(t *testing.T) {
			c, _ := prepareHalfRestoredCluster(t)
			if isWiped {
				c.ApplyFault("wipe", "site2/1")
			}
			c.ApplyFault("start", "site0/1", "site1/1", "site2/1") // Partition 0 has the job, and stays down.
			for _, index := range []int{1, 3} {
				waitUntil(t, func() error { return c.getOptions(index).Client.TrustDisk(t.Context()) })
			}
			client := c.connectClient()
			for range 2 {
				for endTime := time.Now().Add(6 * time.Second); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
					c.isRefusedForRestore(client, "{a}")
				}
				c.ApplyFault("kill", "site2/1")
				c.ApplyFault("start", "site2/1")
			}
			c.ApplyFault("start", "site0/0", "site1/0", "site2/0")
			c.waitForRestoreRefusal()
		})
	}
}

func TestSalvageWithoutSlotZeroOmitsLegacyRestore(t *testing.T) {
	runInParallel(t)
	c, backupDirectory := prepareHalfRestoredCluster(t)
	startSurvivor := func() (survivors []admin.Survivor) {
		c.ApplyFault("start", "site0/1")
		waitUntil(t, func() (err error) {
			survivors, err = c.getOptions(1).Client.FindSurvivors(t.Context())
			return err
		})
		if slotCount := survivors[1].Slots.CountSlots(); slotCount > 0 {
			t.Fatalf("the survivor of an unfinished restore reports %d complete slots; expected 0", slotCount)
		}
		return survivors
	}
	survivors := startSurvivor()
	options := SalvageOptions{Options: c.getOptions(1), EarlierDirectory: backupDirectory}
	_, err := SalvageBackup(t.Context(), options, t.TempDir())
	testutil.RequireError(t, err, "add --partial-restore")
	options.AcceptsPartialRestore = true
	manifest, err := SalvageBackup(t.Context(), options, t.TempDir())
	if testutil.RequireNoError(t, err); manifest.KeyCount == 0 || manifest.KeyCount != survivors[1].KeyCount || !survivors[1].CompleteTime.IsZero() {
		t.Fatalf("the salvage has %d keys of the survivor %+v; expected all of them, and no time", manifest.KeyCount, survivors[1])
	}

	c.ApplyFault("stop", "site0/1")
	segments, err := filepath.Glob(filepath.Join(c.GetFile().Nodes[1].DataDirectory, "wal", "*.segment"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Remove(segments[len(segments)-1]))
	startSurvivor()
}

// A raised phase would refuse clients permanently, although every row of the backup is present.
func TestUpgradeDoesNotReopenCompleteRestore(t *testing.T) {
	runInParallel(t)
	for name, completeJob := range map[string]func(*job){
		"IsFinished": func(j *job) { j.IsFinished = true },
		"IsLoaded":   func(j *job) { j.Progress.IsLoaded = true },
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := prepareHalfRestoredCluster(t)
			c.ApplyFault("start", "site0/0", "site1/0", "site2/0") // No phase is raised while partition 1 is down.
			target, err := connectCluster(t.Context(), c.getOptions(0))
			testutil.RequireNoError(t, err)
			j, err := target.loadJob(t.Context(), restoreJobName)
			testutil.RequireNoError(t, err)
			completeJob(j)
			testutil.RequireNoError(t, j.saveState(t.Context(), target))
			c.ApplyFault("kill", "site0/0", "site1/0", "site2/0") // This ends each check that has read the unfinished job.

			c.ApplyFault("start", "site0", "site1", "site2")
			for index := range c.GetFile().Nodes {
				waitUntil(t, func() error { return c.getOptions(index).Client.CheckReadiness(t.Context()) })
			}
			c.expectReply("[sold <nil>]", "MGET", "seat", "{b}")
		})
	}
}
