package transfer

import (
	"context"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/progress"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestJobIsNotResumedAfterItsTokensExpire(t *testing.T) {
	c := startCluster(t, 1)
	target, err := connectCluster(t.Context(), c.getOptions(0))
	testutil.RequireNoError(t, err)
	expireJob := func(name string) {
		j, err := target.loadJob(t.Context(), name)
		testutil.RequireNoError(t, err)
		j.StartTime = j.StartTime.Add(-admin.JobLifetime - time.Minute)
		testutil.RequireNoError(t, j.saveState(t.Context(), target))
	}
	client, path, directory := c.connectClient(), writeInput(t, buildHoldLines("a", 1, time.Now().Add(time.Hour))), filepath.Join(t.TempDir(), "backup")
	hasKey := func() bool { return client.DBSize(t.Context()).Val() > 0 }

	c.interruptTransfer(hasKey, func(ctx context.Context, options Options) error {
		_, err := importFile(ctx, options, path, io.Discard)
		return err
	})
	name, err := target.readJobRow(t.Context(), latestImportRow)
	testutil.RequireNoError(t, err)
	expireJob(string(name))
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
