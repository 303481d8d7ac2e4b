package transfer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/progress"
	"github.com/vurelia/onetrip/internal/rowstream"
)

const restoreJobName = "restore"

// RestoreBackup checks the backup in directory and writes it into an empty cluster, or resumes an
// interrupted restore of it. Every row is written at most once. The cluster refuses clients until the restore has finished.
func RestoreBackup(ctx context.Context, options Options, directory string) (*Manifest, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	b := &storedBackup{Manifest: manifest, directory: directory}
	c, err := connectCluster(ctx, options)
	if err != nil {
		return nil, err
	}
	j, isNew, err := b.findJob(ctx, c)
	if err != nil {
		return nil, err
	}
	// Clients are refused first, because the check of a large backup takes time.
	if err = c.setRestoring(ctx, true); err == nil {
		if err = b.checkFiles(ctx, c.Progress); err == nil {
			err = b.runJob(ctx, c, j)
		} else if isNew && c.setRestoring(ctx, false) == nil {
			return nil, err
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the restore is unfinished; run the same command again to resume it: %w", err)
	}
	if keptCount := j.Progress.KeptCount; keptCount > 0 {
		return nil, fmt.Errorf("clients wrote %d of the backup's keys before the restore did; those keys keep the clients' values, and all others are restored", keptCount)
	}
	return manifest, nil
}

// findJob returns the unfinished restore of the backup, or a job that is not stored yet. It refuses an unsuitable cluster.
func (b *storedBackup) findJob(ctx context.Context, c *cluster) (_ *job, isNew bool, _ error) {
	j, err := c.loadJob(ctx, restoreJobName)
	switch {
	case err != nil:
		return nil, false, err
	case j.IsFinished || j.isExpired():
		keyCount, err := c.countKeys(ctx)
		if keyCount > 0 && !j.IsFinished {
			return nil, false, fmt.Errorf("the cluster has an unfinished restore that cannot be resumed: %w; restore into an empty cluster", errJobExpired)
		} else if err != nil || keyCount > 0 {
			return nil, false, cmp.Or(err, fmt.Errorf("the cluster is not empty: it has %d keys, and a restore needs an empty cluster", keyCount))
		}
		return c.newJob(restoreJobName, jobProgress{Checksum: b.Checksum, BackupStartTime: b.StartTime}), true, nil
	case j.Progress.Checksum != b.Checksum:
		return nil, false, fmt.Errorf("the cluster is not empty: it has an unfinished restore of another backup, taken at %s", j.Progress.BackupStartTime.Format(time.RFC3339))
	default:
		fmt.Fprintf(c.Progress, "resuming the restore that began at %s\n", j.StartTime.Format(time.RFC3339))
	}
	return j, false, nil
}

// runJob marks the job as finished last, so that a repeated command never leaves the clients refused.
func (b *storedBackup) runJob(ctx context.Context, c *cluster, j *job) error {
	if err := j.saveState(ctx, c); err != nil {
		return err
	}
	if err := b.newLoad(c, j).writeAllRows(ctx); err != nil {
		return err
	}
	if err := c.setRestoring(ctx, false); err != nil {
		return err
	}
	j.IsFinished = true
	return j.saveState(ctx, c)
}

// setRestoring returns once every partition refuses clients, or once none does.
func (c *cluster) setRestoring(ctx context.Context, isRestoring bool) (err error) {
	for err == nil && c.restorePhase.IsRestoring() != isRestoring {
		err = c.retryRequest(ctx, func(ctx context.Context, client admin.Client, _ io.Writer) error {
			raised, err := client.RaiseRestorePhase(ctx, c.restorePhase+1)
			c.restorePhase = max(c.restorePhase, raised)
			return err
		})
	}
	return err
}

// newLoad pauses the sweep of each slot with refunds.
func (b *storedBackup) newLoad(c *cluster, j *job) *load {
	l := &load{cluster: c, job: j, mode: command.RowModeInsert, isSweepPaused: b.hasRefunds[:], bar: progress.StartBar(c.Progress, "restore", b.KeyCount, "keys")}
	for _, listed := range b.Files {
		l.parts = append(l.parts, listed.part)
	}
	l.scanPart = func(index int, visit func(command.Row) error) error {
		delayMilliseconds := computeDeadlineDelay(b.Files[index].Header, j.StartTime.Add(j.Uncertainty))
		return b.scanFile(b.Files[index], func(row command.Row) error { return visit(row.DelayLegacyDeadline(delayMilliseconds)) })
	}
	return l
}

// computeDeadlineDelay returns the milliseconds by which a restore delays the deadlines in a file of release 358d835, so that
// none expires early: the lower of two upper bounds of the source clock's lag. The second is the time from that
// clock's reading to startTime, since a backup precedes its restore. A slot lies in one file, and startTime is the
// same in every run of the job, so the deadlines of a slot keep their order and a repeated chunk has the same rows.
func computeDeadlineDelay(source rowstream.Header, startTime time.Time) int64 {
	return min(source.LegacyDelayMilliseconds, max(startTime.UnixMilli()-source.ClockMilliseconds, 0))
}
