package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const restoreJobName = admin.RestoreJobName

// restoreRun is one run of a restore. The generation of its fence is the restore phase that it sets, so
// it can neither refuse nor admit clients after a later run has set its own.
type restoreRun struct {
	*storedBackup
	cluster *cluster
	job     *job
	// stored is the record from which job was chosen, and initialPhase the cluster's phase at that time.
	stored       job
	initialPhase slotmap.RestorePhase
	isResumed    bool
}

// RestoreBackup checks the backup in directory and writes it into an empty cluster, or resumes an
// interrupted restore of it. Every row is written at most once. The cluster refuses clients until the restore has finished.
// A backup of FollowBackup is restored to the end of its coverage.
func RestoreBackup(ctx context.Context, options Options, directory string) (*Manifest, error) {
	return RestoreBackupUntil(ctx, options, directory, nil)
}

// RestoreBackupUntil is RestoreBackup for the state at until, unless that is nil. It refuses a time that the backup does not cover.
func RestoreBackupUntil(ctx context.Context, options Options, directory string, until *time.Time) (*Manifest, error) {
	stored, err := openBackup(ctx, directory, until, options.Progress)
	if err != nil {
		return nil, err
	}
	defer stored.closeFiles()
	return stored.runRestore(ctx, options)
}

// RestoreSnapshot is RestoreBackup without the backup's change log, which may be missing or damaged.
func RestoreSnapshot(ctx context.Context, options Options, directory string) (*Manifest, error) {
	stored, err := openSnapshot(directory)
	if err != nil {
		return nil, err
	}
	return stored.runRestore(ctx, options)
}

func (b *storedBackup) runRestore(ctx context.Context, options Options) (*Manifest, error) {
	c, err := connectCluster(ctx, options)
	if err != nil {
		return nil, err
	}
	manifest, r := b.Manifest, &restoreRun{storedBackup: b, cluster: c}
	if err = r.acquireJob(ctx); err == nil {
		wasLoaded := r.job.Progress.IsLoaded
		if err = r.runJob(ctx); err == nil && wasLoaded { // runJob has read no file, and checkCollections needs the result.
			err = b.checkFiles(ctx, c.Progress)
		}
	}
	switch {
	case errors.Is(err, command.ErrRunSuperseded):
		return nil, errors.New("another restore has started meanwhile; this one has stopped")
	case err != nil:
		return nil, err
	case r.job.Progress.KeptCount > 0:
		return nil, fmt.Errorf("clients wrote %d of the backup's keys before the restore did; those keys keep the clients' values, and all others are restored", r.job.Progress.KeptCount)
	}
	if err := b.checkCollections(); err != nil {
		return nil, fmt.Errorf("%w; all other keys are restored", err)
	}
	return manifest, nil
}

// acquireJob checks the cluster before it takes the fence, so that a refused restore does not stop a running one.
func (r *restoreRun) acquireJob(ctx context.Context) error {
	if err := r.findJob(ctx); err != nil {
		return err
	}
	fence, err := r.cluster.acquireFence(ctx, restoreJobName, uint32(r.initialPhase), jobRetention)
	if err != nil {
		return err
	}
	current, err := r.cluster.loadJob(ctx, restoreJobName)
	if err == nil && (!current.IsFinished || !r.stored.IsFinished || !current.StartTime.Equal(r.stored.StartTime)) {
		err = r.findJob(ctx)
	}
	if err != nil {
		return err
	}
	if r.job.fence = fence; r.isResumed {
		fmt.Fprintf(r.cluster.Progress, "resuming the restore that began at %s\n", r.job.StartTime.Format(time.RFC3339))
	}
	return nil
}

// findJob selects the unfinished restore of the backup, or a job that is not stored yet. It refuses an unsuitable cluster.
func (r *restoreRun) findJob(ctx context.Context) error {
	c := r.cluster
	j, err := c.loadJob(ctx, restoreJobName)
	if err == nil {
		r.stored = *j
		r.initialPhase, err = queryCluster(ctx, c, admin.Client.GetRestorePhase)
	}
	switch {
	case err != nil:
		return err
	case j.IsFinished || j.isAbandoned():
		keyCount, err := c.countKeys(ctx)
		if keyCount > 0 && !j.IsFinished {
			return errRestoreAbandoned
		}
		// A restoring cluster without a job was empty when an interrupted run began.
		if err != nil || keyCount > 0 && !r.initialPhase.IsRestoring() {
			return cmp.Or(err, fmt.Errorf("the cluster is not empty: it has %d keys, and a restore needs an empty cluster", keyCount))
		}
		if !r.initialPhase.IsRestoring() {
			if err := r.checkNoOtherTokens(ctx); err != nil {
				return err
			}
		}
		r.job, r.isResumed = c.newJob(restoreJobName, jobProgress{Checksum: r.Checksum, BackupStartTime: r.StartTime, Until: r.Until, ShiftsTokens: true}), false
		r.job.Version = shiftingJobVersion
	case j.Progress.Checksum != r.Checksum && j.Progress.BackupStartTime.Equal(r.StartTime) && !j.Progress.Until.IsZero():
		return fmt.Errorf("the cluster has an unfinished restore of this backup to another time; resume it with --until %s", j.Progress.Until.Format(time.RFC3339Nano))
	case j.Progress.Checksum != r.Checksum:
		return fmt.Errorf("the cluster is not empty: it has an unfinished restore of another backup, taken at %s", j.Progress.BackupStartTime.Format(time.RFC3339))
	default:
		r.job, r.isResumed = j, true
	}
	return nil
}

func (r *restoreRun) runJob(ctx context.Context) (err error) {
	if !r.job.Progress.IsLoaded {
		// Clients are refused first, because the check of a large backup takes time.
		if err = r.raisePhase(ctx); err == nil {
			if err = r.checkRows(ctx); err == nil {
				err = r.writeRows(ctx)
			} else if !r.isResumed && !r.initialPhase.IsRestoring() && r.job.advanceFence(ctx, r.cluster) == nil && r.raisePhase(ctx) == nil {
				return err
			}
		}
	}
	if err == nil {
		err = r.finishJob(ctx)
	}
	if err != nil {
		return fmt.Errorf("the restore is unfinished; run the same command again to resume it: %w", err)
	}
	return nil
}

// checkRows is checkFiles that also refuses rows of a later cluster version than the cluster's.
func (r *restoreRun) checkRows(ctx context.Context) error {
	if err := r.checkFiles(ctx, r.cluster.Progress); err != nil {
		return err
	}
	needed := slices.Max(r.clusterVersions[:])
	if needed <= formats.FirstCluster {
		return nil
	}
	versions, err := queryCluster(ctx, r.cluster, admin.Client.GetVersions)
	if err == nil && versions.ClusterVersion < needed {
		return fmt.Errorf("the backup needs cluster version %d, and the cluster has %d; upgrade every node, run 'onetrip upgrade finalize', and repeat the restore", needed, versions.ClusterVersion)
	}
	return err
}

// writeRows pauses the sweep of each slot with refunds, whose expired keys are then removed with all counters present.
func (r *restoreRun) writeRows(ctx context.Context) error {
	c, j := r.cluster, r.job
	j.Progress.Slots = nil
	var pauses []rowformat.Row
	for slot := range uint16(slotmap.SlotCount) {
		if r.hasRows[slot] {
			j.Progress.Slots.AddSlot(slot)
		}
		if r.hasRefunds[slot] {
			pauses = append(pauses, rowformat.NewSweepPauseRow(slot, j.StartTime.Add(admin.JobLifetime).UnixMilli()))
		}
	}
	if err := j.saveState(ctx, c); err != nil {
		return err
	}
	if err := c.writeRows(ctx, j.fence, j.getID()+"/pause", pauses); err != nil {
		return err
	}
	if err := r.newLoad().writeAllRows(ctx); err != nil {
		return err
	}
	for index := range pauses {
		pauses[index].Value = nil
	}
	return c.writeRows(ctx, j.fence, j.getID()+"/resume", pauses)
}

// finishJob fences every chunk before it admits clients. It marks the job as finished last, so that a repeated command
// never leaves the clients refused.
func (r *restoreRun) finishJob(ctx context.Context) error {
	c, j := r.cluster, r.job
	if err := j.advanceFence(ctx, c); err != nil {
		return err
	}
	if err := j.fenceSlots(ctx, c); err != nil {
		return err
	}
	j.Version, j.Progress.IsLoaded, j.Progress.Slots = min(j.Version, jobVersion), true, nil
	if err := j.saveState(ctx, c); err != nil {
		return err
	}
	if err := r.raisePhase(ctx); err != nil {
		return err
	}
	j.IsFinished = true
	return j.saveState(ctx, c)
}

// raisePhase returns once every partition refuses clients, if the run's generation is odd, or else once none does.
func (r *restoreRun) raisePhase(ctx context.Context) error {
	phase := slotmap.RestorePhase(r.job.fence.Generation)
	raised, err := queryCluster(ctx, r.cluster, func(client admin.Client, ctx context.Context) (slotmap.RestorePhase, error) {
		return client.RaiseRestorePhase(ctx, phase)
	})
	if err == nil && raised != phase {
		return command.ErrRunSuperseded
	}
	return err
}

var errRestoreUnfinished = errors.New("a restore into this cluster has not finished; run it again to complete it")

var errRestoreAbandoned = errors.New("an earlier release left an unfinished restore that cannot be resumed; " + admin.AbandonedRestoreRemedy)

// checkNoRestore returns the restore phase, or an error if the cluster may hold a part of a backup.
func (c *cluster) checkNoRestore(ctx context.Context) (phase slotmap.RestorePhase, _ error) {
	j, err := c.loadJob(ctx, restoreJobName)
	if err == nil {
		phase, err = queryCluster(ctx, c, admin.Client.GetRestorePhase)
	}
	switch {
	case err != nil:
	case j.isAbandoned():
		if phase == 0 || phase.IsRestoring() { // In any other phase it has written every row.
			err = errRestoreAbandoned
		}
	case phase.IsRestoring() || !j.IsFinished && !j.Progress.IsLoaded:
		err = errRestoreUnfinished
	}
	return phase, err
}

func (r *restoreRun) newLoad() *load {
	l := &load{cluster: r.cluster, job: r.job, mode: command.RowModeInsert, bar: progress.StartBar(r.cluster.Progress, "restore", r.KeyCount, "keys")}
	for _, listed := range r.Files {
		l.parts = append(l.parts, listed.part)
	}
	mask, rebase := r.job.getGenerationNonce(), r.buildTokenRebase()
	l.scanPart = func(index int, visit func(rowformat.Row) error) error {
		delayMilliseconds := computeDeadlineDelay(r.Files[index].Header, r.job.StartTime.Add(r.job.Uncertainty))
		tokenShift := r.computeTokenShift(r.Files[index])
		return r.scanCompleteRows(r.Files[index], func(row rowformat.Row) error {
			// The write of a record creates the garbage row of a live collection.
			if row.StorageKey[0] == rowformat.RowPage || row.StorageKey[0] == rowformat.RowGarbage && row.DecodeGarbage().HasRecord() {
				return nil
			}
			return visit(maskGeneration(r.limitHorizon(rebase.RebaseRow(shiftClientToken(row.DelayLegacyDeadline(delayMilliseconds), tokenShift))), mask))
		})
	}
	if slices.Contains(r.hasPages[:], true) {
		l.pageScans = []partScan{r.scanPages}
	}
	return l
}

func (r *restoreRun) scanPages(index int, visit func(rowformat.Row) error) error {
	if !r.hasPages[r.Files[index].FirstSlot] {
		return nil
	}
	mask := r.job.getGenerationNonce()
	return r.scanCompleteRows(r.Files[index], func(row rowformat.Row) error {
		if row.StorageKey[0] != rowformat.RowPage {
			return nil
		}
		return visit(maskGeneration(row, mask))
	})
}

// computeDeadlineDelay returns the milliseconds by which a restore delays the deadlines in a file of release 358d835, so that
// none expires early: the lower of two upper bounds of the source clock's lag. The second is the time from that
// clock's reading to startTime, since a backup precedes its restore. A slot lies in one file, and startTime is the
// same in every run of the job, so the deadlines of a slot keep their order and a repeated chunk has the same rows.
func computeDeadlineDelay(source rowstream.Header, startTime time.Time) int64 {
	return min(source.LegacyDelayMilliseconds, max(startTime.UnixMilli()-source.ClockMilliseconds, 0))
}
