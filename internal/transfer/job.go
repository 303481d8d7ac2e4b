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

const jobVersion = 1

// job is the state of a restore or an import. It is stored in the cluster, so that the same command
// resumes it from any machine, and a cluster never inherits the progress of another.
type job[Progress any] struct {
	name    string
	Version int `json:"version"`
	// StartTime identifies the job. The true time of its start is at most Uncertainty later.
	StartTime   time.Time     `json:"start_time"`
	Uncertainty time.Duration `json:"uncertainty_ns,omitempty"`
	IsFinished  bool          `json:"is_finished,omitempty"`
	Progress    Progress      `json:"progress"`
}

// loadJob returns the unfinished job with this name, or else a new one that is not stored yet.
func loadJob[Progress any](ctx context.Context, c *cluster, name string) (loaded *job[Progress], isResumed bool, err error) {
	var state []byte
	err = c.retryRequest(ctx, func(ctx context.Context, client admin.Client, _ io.Writer) (err error) {
		state, err = client.GetJobState(ctx, name)
		return err
	})
	if err != nil {
		return nil, false, err
	}
	if state != nil {
		stored := &job[Progress]{name: name}
		if err := json.Unmarshal(state, stored); err != nil || stored.Version != jobVersion {
			return nil, false, fmt.Errorf("the cluster's record of job %q has version %d; this binary reads version %d", name, stored.Version, jobVersion)
		}
		if !stored.IsFinished {
			return stored, true, nil
		}
	}
	if err := c.waitForClock(ctx); err != nil {
		return nil, false, err
	}
	return &job[Progress]{name: name, Version: jobVersion, StartTime: c.target.Time, Uncertainty: c.target.Uncertainty}, false, nil
}

// getID is the same in every run of the job.
func (j *job[Progress]) getID() string { return fmt.Sprintf("%x", j.StartTime.UnixNano()) }

// getDeadline returns the expiry of the job's rows in milliseconds. The tokens of its chunks outlast it.
func (j *job[Progress]) getDeadline() int64 { return j.StartTime.Add(admin.JobLifetime).UnixMilli() }

// saveState stores the job. Calls must not overlap.
func (j *job[Progress]) saveState(ctx context.Context, c *cluster) error {
	state, err := json.Marshal(j)
	if err != nil {
		return err
	}
	return c.writeRows(ctx, rand.Text(), []command.Row{command.NewJobRow(j.name, state, j.getDeadline())}, func(int) {})
}
