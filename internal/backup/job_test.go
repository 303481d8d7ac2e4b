package backup

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestJobIsNotResumedAfterItsTokensExpire(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	target, err := connectCluster(t.Context(), c.getOptions(0))
	testutil.RequireNoError(t, err)
	client, path := c.connectClient(), writeInput(t, buildHoldLines("a", 1, time.Now().Add(time.Hour)))
	hasKey := func() bool { return client.DBSize(t.Context()).Val() > 0 }

	c.interruptTransfer(hasKey, func(ctx context.Context, options Options) error {
		_, err := importFile(ctx, options, path, io.Discard)
		return err
	})
	names, err := target.Client.ListJobStates(t.Context(), openImportPrefix)
	testutil.RequireNoError(t, err)
	j, err := target.loadJob(t.Context(), string(names[0]))
	testutil.RequireNoError(t, err)
	j.StartTime = j.StartTime.Add(-admin.JobLifetime - time.Minute)
	testutil.RequireNoError(t, j.saveState(t.Context(), target))
	_, err = importFile(t.Context(), c.getOptions(0), path, io.Discard)
	testutil.RequireError(t, err, "could make a refund count twice")

	expired, err := target.loadJob(t.Context(), j.name)
	testutil.RequireNoError(t, err)
	running := load{cluster: target, job: expired, bar: progress.StartBar(io.Discard, "import", 0, "keys")}
	testutil.RequireError(t, running.writeAllRows(t.Context()), errJobExpired.Error())
}

func TestRestoreResumesAfterSeveralDays(t *testing.T) {
	runInParallel(t)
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

// convertToFirstVersion rewrites the record of a job as releases 358d835 and 387382e stored it.
func (c *testCluster) convertToFirstVersion(name string) {
	target, err := connectCluster(c.t.Context(), c.getOptions(0))
	testutil.RequireNoError(c.t, err)
	j, err := target.loadJob(c.t.Context(), name)
	testutil.RequireNoError(c.t, err)
	j.Version, j.Progress.Slots = 1, nil
	testutil.RequireNoError(c.t, j.saveState(c.t.Context(), target))
}

func TestUnfinishedImportOfEarlierReleaseStartsAnew(t *testing.T) {
	runInParallel(t)
	c := startCluster(t, 1)
	path := c.interruptImport("key")
	names, err := c.getOptions(0).Client.ListJobStates(t.Context(), openImportPrefix)
	testutil.RequireNoError(t, err)
	c.convertToFirstVersion(string(names[0]))
	c.runCommands([]any{"DEL", "key"})
	c.runExecutable(0, "import", "--input", path)
	c.expectReply("stored", "GET", "key")
}

func TestOnlyAnUnfinishedRestoreHasAVersionThatEarlierReleasesRefuse(t *testing.T) {
	runInParallel(t)
	const releasedJobVersion = 2 // the highest that 05be01f4 reads
	c, directory := startCluster(t, 1), t.TempDir()
	c.runCommands([]any{"SET", "seat", "sold"})
	c.runExecutable(0, "backup", "--output", directory)
	c.runCommands([]any{"DEL", "seat"})
	target, err := connectCluster(t.Context(), c.getOptions(0))
	testutil.RequireNoError(t, err)
	readVersion := func() int {
		j, err := target.loadJob(t.Context(), restoreJobName)
		testutil.RequireNoError(t, err)
		return j.Version
	}
	if c.interruptRestore(directory, 0); readVersion() <= releasedJobVersion {
		t.Errorf("the unfinished restore has version %d, expected more than %d", readVersion(), releasedJobVersion)
	}
	if requireContains(t, c.runExecutable(0, "restore", "--input", directory), "resuming"); readVersion() != releasedJobVersion {
		t.Errorf("the finished restore has version %d, expected %d", readVersion(), releasedJobVersion)
	}
}
