package transfer

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/progress"
	"github.com/vurelia/onetrip/internal/rowstream"
)

const (
	restoreJobName = "restore"
	// saveInterval is the period at which a restore stores its progress.
	saveInterval = time.Second
	// maxConcurrentFiles bounds the files that a restore reads at once. They reach different partitions.
	maxConcurrentFiles = 16
)

// restorePass selects rows. The keys with refunds come last, so that every other counter exists before
// anything can be refunded to it.
type restorePass int

const (
	passWithoutRefunds restorePass = iota
	passWithRefunds
)

func selectPass(row command.Row) restorePass {
	if row.HasRefunds() {
		return passWithRefunds
	}
	return passWithoutRefunds
}

type restoreProgress struct {
	// Backup is the checksum of the manifest.
	Backup          string    `json:"backup"`
	BackupStartTime time.Time `json:"backup_start_time"`
	// WrittenFiles holds, for each pass, the first slots of the files that it has finished.
	WrittenFiles [2][]uint16 `json:"written_files"`
	// KeptCount is the number of keys in those files that a client had written first.
	KeptCount int64 `json:"kept_count,omitempty"`
}

type restore struct {
	storedBackup
	cluster *cluster
	bar     *progress.Bar
	mutex   sync.Mutex // guards job.Progress
	job     *job[restoreProgress]
}

// RestoreBackup checks the backup in directory and writes it into an empty cluster, or resumes an
// interrupted restore of it. Every row is written at most once.
func RestoreBackup(ctx context.Context, options Options, directory string) (*Manifest, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	r := &restore{storedBackup: storedBackup{Manifest: manifest, directory: directory}}
	if r.cluster, err = connectCluster(ctx, options); err != nil {
		return nil, err
	}
	if err := r.startJob(ctx); err != nil {
		return nil, err
	}
	r.bar = progress.StartBar(options.Progress, "restore", r.KeyCount, "keys")
	err = r.writeAllRows(ctx)
	if r.bar.Finish(err); err != nil {
		return nil, fmt.Errorf("the restore is unfinished; run the same command again to resume it: %w", err)
	}
	if keptCount := r.job.Progress.KeptCount; keptCount > 0 {
		return nil, fmt.Errorf("clients wrote %d of the backup's keys during the restore; those keys keep the clients' values, and all others are restored", keptCount)
	}
	return manifest, nil
}

// startJob refuses an unsuitable cluster first, because the check of a large backup takes time.
func (r *restore) startJob(ctx context.Context) (err error) {
	var isResumed bool
	if r.job, isResumed, err = loadJob[restoreProgress](ctx, r.cluster, restoreJobName); err != nil {
		return err
	}
	switch {
	case !isResumed:
		if keyCount, err := r.cluster.countKeys(ctx); err != nil || keyCount > 0 {
			return cmp.Or(err, fmt.Errorf("the cluster is not empty: it has %d keys, and a restore needs an empty cluster", keyCount))
		}
		r.job.Progress = restoreProgress{Backup: r.Checksum, BackupStartTime: r.StartTime}
	case r.job.Progress.Backup != r.Checksum:
		return fmt.Errorf("the cluster is not empty: it has an unfinished restore of another backup, taken at %s", r.job.Progress.BackupStartTime.Format(time.RFC3339))
	default:
		fmt.Fprintf(r.cluster.Progress, "resuming the restore that began at %s\n", r.job.StartTime.Format(time.RFC3339))
	}
	if err := r.checkFiles(ctx, r.cluster.Progress); err != nil {
		return err
	}
	return r.job.saveState(ctx, r.cluster)
}

// writeAllRows pauses the sweep of each slot with refunds meanwhile, so that the keys which have
// expired since the backup are removed in the order of their deadlines, with all counters present.
func (r *restore) writeAllRows(ctx context.Context) error {
	var pauses []command.Row
	for slot, hasRefunds := range r.hasRefunds {
		if hasRefunds {
			pauses = append(pauses, command.NewSweepPauseRow(uint16(slot), r.job.getDeadline()))
		}
	}
	if err := r.cluster.writeRows(ctx, r.job.getID()+"/pause", pauses, func(int) {}); err != nil {
		return err
	}
	for _, pass := range [...]restorePass{passWithoutRefunds, passWithRefunds} {
		if err := r.runPass(ctx, pass); err != nil {
			return err
		}
	}
	for index := range pauses {
		pauses[index].Value = nil
	}
	if err := r.cluster.writeRows(ctx, r.job.getID()+"/resume", pauses, func(int) {}); err != nil {
		return err
	}
	r.job.IsFinished = true
	return r.job.saveState(ctx, r.cluster)
}

// runPass writes the rows of one pass, and stores the progress meanwhile.
func (r *restore) runPass(ctx context.Context, pass restorePass) error {
	group, ctx := errgroup.WithContext(ctx)
	finished := make(chan struct{})
	group.Go(func() error {
		defer close(finished)
		return r.writeFiles(ctx, pass)
	})
	group.Go(func() error {
		for {
			select {
			case <-finished:
				return nil
			case <-time.After(saveInterval):
			}
			r.mutex.Lock()
			saved := *r.job // The slices only grow.
			r.mutex.Unlock()
			if err := saved.saveState(ctx, r.cluster); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

func (r *restore) writeFiles(ctx context.Context, pass restorePass) error {
	isWritten := map[uint16]bool{}
	for _, firstSlot := range r.job.Progress.WrittenFiles[pass] {
		isWritten[firstSlot] = true
	}
	u := r.cluster.newUploader(ctx, command.RowModeInsert)
	readers, readContext := errgroup.WithContext(u.ctx)
	readers.SetLimit(min(2*r.cluster.target.PartitionCount, maxConcurrentFiles))
	for _, index := range getInterleavedOrder(len(r.Files)) {
		switch listed := r.Files[index]; {
		case pass == passWithRefunds && listed.RefundCount == 0 || readContext.Err() != nil:
		case !isWritten[listed.FirstSlot]:
			readers.Go(func() error { return r.writeFile(u, listed, pass) })
		case pass == passWithRefunds:
			r.bar.AddSkipped(listed.RefundCount)
		default:
			r.bar.AddSkipped(listed.KeyCount - listed.RefundCount)
		}
	}
	readErr := readers.Wait()
	return cmp.Or(u.Wait(), readErr, ctx.Err())
}

// computeDeadlineDelay returns the milliseconds by which a restore delays the deadlines in a file of release 358d835, so that
// none expires early: the lower of two upper bounds of the source clock's lag. The second is the time from that
// clock's reading to startTime, since a backup precedes its restore. A slot lies in one file, and startTime is the
// same in every run of the job, so the deadlines of a slot keep their order and a repeated chunk has the same rows.
func computeDeadlineDelay(source rowstream.Header, startTime time.Time) int64 {
	return min(source.LegacyDelayMilliseconds, max(startTime.UnixMilli()-source.ClockMilliseconds, 0))
}

// writeFile starts the chunks of a file. The last one to be written records the file as finished.
func (r *restore) writeFile(u *uploader, listed backupFile, pass restorePass) error {
	var pendingCount, keptCount atomic.Int64
	pendingCount.Add(1) // for the scan
	finishStep := func() {
		if pendingCount.Add(-1) == 0 {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.job.Progress.WrittenFiles[pass] = append(r.job.Progress.WrittenFiles[pass], listed.FirstSlot)
			r.job.Progress.KeptCount += keptCount.Load()
		}
	}
	var builder chunkBuilder
	chunkCount := 0
	startChunk := func() error {
		chunkCount++
		pendingCount.Add(1)
		written := builder.takeChunk()
		return u.startChunk(fmt.Sprintf("%s/%d/%d/%d", r.job.getID(), pass, listed.FirstSlot, chunkCount), written, func(count int64) {
			keptCount.Add(count)
			r.bar.AddDone(int64(written.keyCount))
			finishStep()
		})
	}
	delayMilliseconds := computeDeadlineDelay(listed.Header, r.job.StartTime.Add(r.job.Uncertainty))
	err := r.scanFile(listed, func(row command.Row) error {
		if selectPass(row) == pass && builder.addRow(row.DelayLegacyDeadline(delayMilliseconds)) {
			return startChunk()
		}
		return nil
	})
	if err == nil && !builder.isEmpty() {
		err = startChunk()
	}
	if err == nil {
		finishStep()
	}
	return err
}
