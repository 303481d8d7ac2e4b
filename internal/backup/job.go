package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// A record with a version below jobVersion is read, but its job is never resumed.
	jobVersion = 2
	// shiftingJobVersion is that of a restore with ShiftsTokens until IsLoaded. Release 05be01f4 would repeat its chunks
	// with other rows, and refuses this version.
	shiftingJobVersion = 3
	// jobRetention is how long the cluster keeps the record of a job. It far exceeds admin.JobLifetime, so that
	// the partial data of a job that can no longer be resumed is still recognized.
	jobRetention = 365 * 24 * time.Hour
)

// job is the state of a restore or an import. It is stored in the cluster, so that the same command
// resumes it from any machine, and a cluster never inherits the progress of another.
type job struct {
	name string
	// fence is that of this run. It is zero in a job that was only read.
	fence command.Fence
	// expiryTime is the end of admin.JobLifetime on this process's monotonic clock.
	expiryTime time.Time
	Version    int `json:"version"`
	// StartTime identifies the job. The true time of its start is at most Uncertainty later.
	StartTime   time.Time     `json:"start_time"`
	Uncertainty time.Duration `json:"uncertainty_ns,omitempty"`
	IsFinished  bool          `json:"is_finished,omitempty"`
	Progress    jobProgress   `json:"progress"`
}

type jobProgress struct {
	// Checksum is that of a backup's manifest, or of an import's rows.
	Checksum        string    `json:"backup"`
	BackupStartTime time.Time `json:"backup_start_time,omitzero"`
	// Until is that of the Manifest.
	Until time.Time `json:"until,omitzero"`
	// WrittenParts holds, for each pass, the first slots of the parts that it has finished.
	WrittenParts [][]uint16 `json:"written_files"`
	// Slots are those in which the job writes rows.
	Slots slotmap.Set `json:"slots,omitempty"`
	// IsLoaded means that a restore has written and fenced all slots, and may have admitted clients.
	IsLoaded bool `json:"is_loaded,omitempty"`
	// HasLegacyRows means that release 358d835 began the restore, and 482090b resumed it.
	HasLegacyRows bool `json:"has_legacy_rows,omitempty"`
	// ShiftsTokens means that a restore applies shiftClientToken. One of release 05be01f4 is resumed without, since a repeated chunk needs the same rows.
	ShiftsTokens bool `json:"shifts_tokens,omitempty"`
	// KeptCount is the number of keys in those parts that a client had written before the job did.
	KeptCount int64 `json:"kept_count,omitempty"`
	// NamePageCount is the number of job rows that hold an unfinished import's nameSet.
	NamePageCount int `json:"name_page_count,omitempty"`
	// ContentPageCount is the number of further job rows, with the results of Key.HashContent.
	ContentPageCount int `json:"content_page_count,omitempty"`
	// IsCheckOutdated means that another import may have written this one's keys since its targetCheck.
	IsCheckOutdated bool `json:"is_check_outdated,omitempty"`
	// KeepsDifferingKeys means that an import began without ImportOptions.Overwrites.
	KeepsDifferingKeys bool `json:"keeps_differing_keys,omitempty"`
	// HasFinishedPredecessor means that the cluster had keys of the source before this import, as from a finished one, which lists none.
	HasFinishedPredecessor bool `json:"has_finished_predecessor,omitempty"`
	// Location is that of an import's source.
	Location string `json:"location,omitempty"`
	// Follow is nil except in an unfinished following import.
	Follow *followState `json:"follow,omitempty"`
}

// newJob returns a job that is not stored yet. The cluster's clock must be running.
func (c *cluster) newJob(name string, progress jobProgress) *job {
	return &job{name: name, expiryTime: c.clockRequestTime.Add(admin.JobLifetime), Version: jobVersion, StartTime: c.target.Time, Uncertainty: c.target.Uncertainty, Progress: progress}
}

// readJobRow returns nil if the cluster has no such row.
func (c *cluster) readJobRow(ctx context.Context, name string) ([]byte, error) {
	return queryCluster(ctx, c, func(client admin.Client, ctx context.Context) ([]byte, error) { return client.GetJobState(ctx, name) })
}

// loadJob waits for the cluster's clock, and returns the last job with this name. If there is none, it
// returns a finished job without a start time.
func (c *cluster) loadJob(ctx context.Context, name string) (*job, error) {
	state, err := c.readJobRow(ctx, name)
	if err == nil {
		err = c.readClock(ctx)
	}
	stored := &job{name: name, IsFinished: state == nil}
	if err != nil || state == nil {
		return stored, err
	}
	if err := json.Unmarshal(state, stored); err != nil || stored.Version > shiftingJobVersion {
		return nil, fmt.Errorf("the cluster's record of job %q has version %d; this binary reads version %d", name, stored.Version, shiftingJobVersion)
	}
	stored.expiryTime = c.clockRequestTime.Add(admin.JobLifetime - c.target.Time.Sub(stored.StartTime))
	return stored, nil
}

// getID is the same in every run of the job.
func (j *job) getID() string { return fmt.Sprintf("%x", j.StartTime.UnixNano()) }

// canExpire is false for a restore, because a restoring partition keeps its tokens.
func (j *job) canExpire() bool { return j.name != restoreJobName }

// getDeadlineCutoff returns the time in milliseconds at which an import judges the deadlines of its source. A following one ends no key.
func (j *job) getDeadlineCutoff() int64 {
	if j.Progress.Follow != nil {
		return 0
	}
	return j.StartTime.UnixMilli()
}

// isAbandoned reports whether an earlier release has left the job unfinished.
func (j *job) isAbandoned() bool {
	return !j.IsFinished && !j.Progress.IsLoaded && (j.Version < jobVersion || j.Progress.HasLegacyRows)
}

func (j *job) isExpired() bool { return j.canExpire() && time.Now().After(j.expiryTime) }

// newRow returns a job row that is kept for as long as the job's record.
func (j *job) newRow(name string, content []byte) rowformat.Row {
	return rowformat.NewJobRow(name, content, j.StartTime.Add(jobRetention).UnixMilli())
}

func newJobRowDeletion(name string) rowformat.Row {
	return rowformat.Row{StorageKey: rowformat.NewJobRow(name, nil, 0).StorageKey}
}

// saveState stores the job, and otherRows with it. Calls must not overlap.
func (j *job) saveState(ctx context.Context, c *cluster, otherRows ...rowformat.Row) error {
	state, err := json.Marshal(j)
	if err != nil {
		return err
	}
	return c.writeRows(ctx, j.fence, rand.Text(), append(otherRows, j.newRow(j.name, state)))
}
