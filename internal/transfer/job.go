package transfer

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
)

const (
	jobVersion = 1
	// jobRetention is how long the cluster keeps the record of a job. It far exceeds admin.JobLifetime, so that
	// the partial data of a job that can no longer be resumed is still recognized.
	jobRetention = 365 * 24 * time.Hour
)

// job is the state of a restore or an import. It is stored in the cluster, so that the same command
// resumes it from any machine, and a cluster never inherits the progress of another.
type job struct {
	name string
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
	// WrittenParts holds, for each pass, the first slots of the parts that it has finished.
	WrittenParts [2][]uint16 `json:"written_files"`
	// KeptCount is the number of keys in those parts that a client had written before a restore.
	KeptCount int64 `json:"kept_count,omitempty"`
	// NamePageCount is the number of job rows that hold an unfinished import's nameSet.
	NamePageCount int `json:"name_page_count,omitempty"`
}

// newJob returns a job that is not stored yet. The cluster's clock must be running.
func (c *cluster) newJob(name string, progress jobProgress) *job {
	return &job{name: name, expiryTime: c.clockRequestTime.Add(admin.JobLifetime), Version: jobVersion, StartTime: c.target.Time, Uncertainty: c.target.Uncertainty, Progress: progress}
}

// readJobRow returns nil if the cluster has no such row.
func (c *cluster) readJobRow(ctx context.Context, name string) (content []byte, err error) {
	err = c.retryRequest(ctx, func(ctx context.Context, client admin.Client, _ io.Writer) (err error) {
		content, err = client.GetJobState(ctx, name)
		return err
	})
	return content, err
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
	if err := json.Unmarshal(state, stored); err != nil || stored.Version != jobVersion {
		return nil, fmt.Errorf("the cluster's record of job %q has version %d; this binary reads version %d", name, stored.Version, jobVersion)
	}
	stored.expiryTime = c.clockRequestTime.Add(admin.JobLifetime - c.target.Time.Sub(stored.StartTime))
	return stored, nil
}

// getID is the same in every run of the job.
func (j *job) getID() string { return fmt.Sprintf("%x", j.StartTime.UnixNano()) }

func (j *job) isExpired() bool { return time.Now().After(j.expiryTime) }

// newRow returns a job row that is kept for as long as the job's record.
func (j *job) newRow(name string, content []byte) command.Row {
	return command.NewJobRow(name, content, j.StartTime.Add(jobRetention).UnixMilli())
}

// saveState stores the job. Calls must not overlap.
func (j *job) saveState(ctx context.Context, c *cluster) error {
	return j.saveStateOnce(ctx, c, rand.Text())
}

// saveStateOnce fails with admin.ErrInvalid if another state was stored under writeID.
func (j *job) saveStateOnce(ctx context.Context, c *cluster, writeID string) error {
	state, err := json.Marshal(j)
	if err != nil {
		return err
	}
	return c.writeRows(ctx, writeID, []command.Row{j.newRow(j.name, state)})
}
