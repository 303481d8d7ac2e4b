package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/replay"
	"github.com/vurelia/onetrip/internal/backup/replication"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A following import copies the snapshots of a Redis source, and then replays its replication streams. A session is one
// attempt at that, under one fence. It continues from the job's record, or else copies the source again.

const (
	// followJobName has no source in it, because the suspension of expiry covers the whole cluster.
	followJobName = "follow"
	// followPhaseCopying and its successors are the values of followState.Phase.
	followPhaseCopying   = "copying"
	followPhaseReplaying = "replaying"
	// followPhaseEnding means that keys may have expired, so the streams cannot be continued.
	followPhaseEnding = "ending"
	suspensionNotice  = "expiry and refunds stay suspended until the cutover of 'import --follow', or until 'import --stop-following'"
	// suspensionSpeed is the Options.Speed of the rows that suspend expiry. They are few, and the cutover waits for their deletion.
	suspensionSpeed = 4
)

// followState is the part of a job's record that only a following import has.
type followState struct {
	Phase  string        `json:"phase"`
	Shards []shardRecord `json:"shards"`
	// Database is the one that the import follows.
	Database int `json:"database"`
	// NameSum adds the KeyHashes of the last copy's keys. It is valid once Shards is not empty.
	NameSum uint64 `json:"name_sum"`
	// StreamCount is the highest number of shards since the import began. Each has stored offsets.
	StreamCount int `json:"stream_count"`
}

// shardRecord describes the stream of one primary. The cluster has applied it at least up to Position.
type shardRecord struct {
	Slots    string               `json:"slots"`
	Position replication.Position `json:"position"`
}

// sourceError marks a failure of the source or of its connection, after which a new session may succeed.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// redisFollower is the state of a following import that outlasts its sessions.
type redisFollower struct {
	cluster *cluster
	options ImportOptions
	source  *redisSource
	// stopRequested is closed at the start of the cutover.
	stopRequested <-chan struct{}
	// reportFollowing is called when the cluster is within a second of the source. It acts only once.
	reportFollowing func()
	// seedAddresses has that of the source, and those of its last known primaries.
	seedAddresses []string
	// contactTime is when a session last had all its streams.
	contactTime time.Time
	// isUnfinished means that the last session has left an unfinished job.
	isUnfinished bool
}

// FollowRedis makes the cluster equal to source, which must be from OpenRedisSource, and keeps it so. It calls
// onFollowing once the cluster is within a second of the source. When ctx ends, it applies all that the source has then, lets
// deadlines take effect, and returns nil. After any other end, the same call resumes.
func FollowRedis(ctx context.Context, options ImportOptions, source Source, onFollowing func()) (err error) {
	f := &redisFollower{options: options, source: source.(*redisSource), stopRequested: ctx.Done(), reportFollowing: sync.OnceFunc(onFollowing)}
	f.seedAddresses, ctx = []string{f.source.options.Addr}, context.WithoutCancel(ctx)
	if f.cluster, err = connectForFollowing(ctx, options.Options); err != nil {
		return err
	}
	defer func() {
		if err != nil && f.isUnfinished {
			fmt.Fprintln(options.Progress, suspensionNotice)
		}
	}()
	for {
		err := f.runSession(ctx)
		_, isSourceError := errors.AsType[sourceError](err)
		switch {
		case errors.Is(err, command.ErrRunSuperseded):
			return errors.New("another 'import --follow' or 'import --stop-following' has started meanwhile; this one has stopped")
		case errors.Is(err, replication.ErrUnsupported):
			return fmt.Errorf("%w; change the program that sends it, and run the same command to copy the source again", err)
		case errors.Is(err, replication.ErrDatabaseReplaced):
			fmt.Fprintf(options.Progress, "%v, so the import copies it again\n", err)
		case isSourceError && time.Since(f.contactTime) < retryTimeout && !errors.Is(err, replication.ErrForbidden):
			fmt.Fprintf(options.Progress, "the import reconnects: %v\n", err)
			time.Sleep(time.Second)
		default:
			return err
		}
	}
}

// StopFollowing ends an unfinished following import without its source, so that deadlines take effect.
// isComplete is false if it has not finished its last copy of the source, or was stopped by a write that it could not apply.
func StopFollowing(ctx context.Context, options Options) (isComplete bool, _ error) {
	c, err := connectForFollowing(ctx, options)
	if err != nil {
		return false, err
	}
	j, err := c.acquireFollowJob(ctx)
	if err != nil || j.IsFinished {
		return false, cmp.Or(err, errors.New("the cluster has no unfinished 'import --follow'"))
	}
	if isComplete = j.Progress.Follow.Phase != followPhaseCopying; !isComplete {
		err = j.fenceSlots(ctx, c)
	}
	if err == nil {
		err = c.finishFollowJob(ctx, j)
	}
	return isComplete, err
}

func connectForFollowing(ctx context.Context, options Options) (*cluster, error) {
	c, err := connectCluster(ctx, options)
	if err == nil {
		_, err = c.checkNoRestore(ctx)
	}
	if err == nil {
		_, err = c.fetchTarget(ctx)
	}
	if err == nil && c.getClusterVersion() < formats.Cluster3 {
		err = fmt.Errorf("--follow needs cluster version %d, and the cluster has %d; upgrade every node, and run 'onetrip upgrade finalize'", formats.Cluster3, c.getClusterVersion())
	}
	return c, err
}

// checkNoFollowing fails if a following import is unfinished. That would apply its stream again to the keys of another transfer.
func (c *cluster) checkNoFollowing(ctx context.Context) error {
	j, err := c.loadJob(ctx, followJobName)
	if err == nil && !j.IsFinished {
		err = fmt.Errorf("the cluster has an unfinished import that follows %s; %s", j.Progress.Location, suspensionNotice)
	}
	return err
}

// acquireFollowJob returns the stored job with a new fence, so no earlier run can change its record.
func (c *cluster) acquireFollowJob(ctx context.Context) (*job, error) {
	err := c.readClock(ctx)
	var fence command.Fence
	if err == nil {
		fence, err = c.acquireFence(ctx, followJobName, 0, jobRetention)
	}
	if err != nil {
		return nil, err
	}
	j, err := c.loadJob(ctx, followJobName)
	if err == nil {
		j.fence = fence
	}
	return j, err
}

// finishFollowJob stores its intent first, since no run may continue a stream after a key has expired.
func (c *cluster) finishFollowJob(ctx context.Context, j *job) error {
	if state := j.Progress.Follow; state.Phase == followPhaseReplaying {
		state.Phase = followPhaseEnding
	}
	err := cmp.Or(j.advanceFence(ctx, c), j.saveState(ctx, c))
	if err == nil {
		err = c.closeStreams(ctx, j, 0)
	}
	if err == nil {
		err = c.writeSuspensionRows(ctx, j, false)
	}
	if err == nil {
		finished := *j
		finished.IsFinished, finished.Progress = true, jobProgress{}
		err = finished.saveState(ctx, c)
	}
	if err != nil {
		return fmt.Errorf("deadlines may not have taken effect; complete that with --stop-following: %w", err)
	}
	return j.deletePages(ctx, c)
}

// closeStreams refuses all replays of earlier generations for the streams from firstIndex on.
func (c *cluster) closeStreams(ctx context.Context, j *job, firstIndex int) error {
	return forEachIndex(ctx, j.Progress.Follow.StreamCount-firstIndex, func(ctx context.Context, index int) error {
		_, err := replay.Open(ctx, c.sendReplays, j.fence, firstIndex+index, command.AnyOffset)
		return err
	})
}

// writeSuspensionRows starts or ends the suspension of expiry in all slots.
func (c *cluster) writeSuspensionRows(ctx context.Context, j *job, isSuspended bool) error {
	const slotsPerChunk = 512 // A chunk is paced by the partition of its first slot.
	u := c.newUploader(ctx, j.fence, command.RowModeOverwrite)
	u.speed = max(u.speed, suspensionSpeed)
	var err error
	for _, index := range getInterleavedOrder(slotmap.SlotCount / slotsPerChunk) {
		var builder chunkBuilder
		for slot := index * slotsPerChunk; slot < (index+1)*slotsPerChunk; slot++ {
			row := rowformat.NewExpirySuspensionRow(uint16(slot), j.fence.DeadlineMilliseconds)
			if !isSuspended {
				row.Value = nil
			}
			builder.addRow(row)
		}
		err = cmp.Or(err, u.startChunk(fmt.Sprintf("%x/%d/%d", j.fence.Run, j.fence.Generation, index), builder.takeChunk(), func(int64) {}))
	}
	return cmp.Or(u.Wait(), err)
}

// sendReplays implements replay.Sender.
func (c *cluster) sendReplays(ctx context.Context, replays []admin.Replay) ([]admin.ReplayResult, error) {
	results, pending := make([]admin.ReplayResult, len(replays)), make([]int, len(replays))
	for index := range pending {
		pending[index] = index
	}
	return results, c.retryRequest(ctx, func(ctx context.Context, client admin.Client, activity io.Writer) error {
		received, err := client.RunReplays(ctx, convertSlice(pending, func(index int) admin.Replay { return replays[index] }), activity)
		if err != nil {
			return err
		}
		for position, result := range received {
			results[pending[position]] = result
		}
		if pending = slices.DeleteFunc(pending, func(index int) bool { return results[index].Error == "" || results[index].IsInvalid }); len(pending) > 0 {
			return errors.New(results[pending[0]].Error)
		}
		return nil
	})
}
