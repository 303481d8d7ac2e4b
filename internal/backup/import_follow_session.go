package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/backup/replay"
	"github.com/vurelia/onetrip/internal/backup/replication"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	// A round has the transactions that have arrived, up to maxRoundBytes, and starts at least minRoundInterval after the previous one.
	maxRoundBytes    = 4 << 20
	minRoundInterval = 20 * time.Millisecond
	// maxFollowingLag is the lag at which the import reports that it follows.
	maxFollowingLag = time.Second
	// lagSampleInterval is the pause between two measurements of the lag, and lagPrintInterval that between two lines of progress.
	lagSampleInterval = 200 * time.Millisecond
	lagPrintInterval  = 5 * time.Second
	// positionSaveInterval bounds the part of the source's backlog that a resumed import needs only in order to skip it.
	positionSaveInterval = 500 * time.Millisecond
)

// errCutoverReached ends the tasks of a session whose cluster has all that the source had after the request to stop.
var errCutoverReached = errors.New("the cluster has reached the source")

// followSession replays all streams under one fence.
type followSession struct {
	*redisFollower
	job    *job
	shards []*followedShard
	// slotOwners is the result of findPrimaries, or empty for a single server.
	slotOwners string
	// foreignNames is explained in import_follow_keys.go.
	foreignNames nameSet

	// mutex guards the applied position of each shard, and the following.
	mutex        sync.Mutex
	commandCount int64
	// hasAdvanced has an element after a round.
	hasAdvanced chan struct{}
}

// forEachIndex calls visit concurrently. The first failure cancels the context of the others.
func forEachIndex(ctx context.Context, count int, visit func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range count {
		group.Go(func() error { return visit(ctx, index) })
	}
	return group.Wait()
}

func (f *redisFollower) runSession(ctx context.Context) (err error) {
	s := &followSession{redisFollower: f, hasAdvanced: make(chan struct{}, 1)}
	defer s.closeShards()
	if err := s.connectShards(ctx); err != nil {
		return sourceError{err}
	}
	if s.job, err = f.cluster.acquireFollowJob(ctx); err != nil {
		return err
	}
	defer func() { f.isUnfinished = !s.job.IsFinished }()
	isResumed, err := s.resumeStreams(ctx)
	if err == nil && !isResumed {
		err = s.copySource(ctx)
	}
	if err != nil {
		return err
	}
	err = s.replayStreams(ctx)
	f.contactTime = time.Now()
	switch {
	case errors.Is(err, errCutoverReached):
		return f.cluster.finishFollowJob(ctx, s.job)
	case errors.Is(err, replication.ErrUnsupported) || errors.Is(err, replication.ErrDatabaseReplaced):
		s.job.Progress.Follow.Phase = followPhaseCopying
		return errors.Join(err, s.job.saveState(ctx, f.cluster))
	}
	return err
}

// resumeStreams reports whether each primary continues where the cluster is. It may leave streams open in either case.
func (s *followSession) resumeStreams(ctx context.Context) (isResumed bool, _ error) {
	state := s.job.Progress.Follow
	if s.job.IsFinished || state.Phase != followPhaseReplaying || state.Database != s.source.options.DB {
		return false, nil
	}
	if !slices.EqualFunc(state.Shards, s.shards, func(record shardRecord, shard *followedShard) bool { return record.Slots == shard.slots }) {
		fmt.Fprintln(s.options.Progress, "the source's slots have moved, so the import copies it again")
		return false, nil
	}
	err := forEachIndex(ctx, len(s.shards), func(groupContext context.Context, index int) (err error) {
		shard, saved := s.shards[index], state.Shards[index].Position
		if shard.replayer, err = replay.Open(groupContext, s.cluster.sendReplays, s.job.fence, index, command.AnyOffset); err != nil {
			return err
		}
		return shard.resumeStream(ctx, saved)
	})
	if err != nil {
		return false, err
	}
	if index := slices.IndexFunc(s.shards, func(shard *followedShard) bool { return !shard.isResumed }); index >= 0 {
		fmt.Fprintf(s.options.Progress, "%s no longer has the changes since the import's last one, as after an overflow of its backlog, so the import copies the source again\n", s.shards[index].getAddress())
		return false, nil
	}
	fmt.Fprintf(s.options.Progress, "resuming the import after its copy of %s\n", s.job.StartTime.Format(time.RFC3339))
	if s.foreignNames, err = s.job.readPages(ctx, s.cluster, 0, s.job.Progress.NamePageCount); err != nil {
		return false, err
	}
	s.job.Progress.Location = s.source.description.location
	return true, s.savePositions(ctx) // After a failover, the offsets that follow belong to the new history.
}

func (s *followSession) listPositions() (records []shardRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return convertSlice(s.shards, func(shard *followedShard) shardRecord { return shardRecord{shard.slots, shard.applied} })
}

func (s *followSession) savePositions(ctx context.Context) error {
	s.job.Progress.Follow.Shards = s.listPositions()
	return s.job.saveState(ctx, s.cluster)
}

// replayStreams returns errCutoverReached, or another error.
func (s *followSession) replayStreams(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range s.shards {
		context.AfterFunc(ctx, shard.stream.Close)
		group.Go(func() error { return s.replayShard(ctx, shard) })
	}
	group.Go(func() error { return s.monitorLag(ctx) })
	group.Go(func() (err error) {
		for err == nil {
			if err = timer.SleepFor(ctx, positionSaveInterval); err == nil && !slices.Equal(s.listPositions(), s.job.Progress.Follow.Shards) {
				err = s.savePositions(ctx)
			}
		}
		return err
	})
	return group.Wait()
}

func (s *followSession) replayShard(ctx context.Context, shard *followedShard) error {
	selection := replication.Selection{Database: s.source.options.DB, IgnoresOthers: s.source.isDatabaseChosen}
	for {
		var round []replication.Transaction
		commandCount := 0
		for byteCount, isFirst := 0, true; isFirst || byteCount < maxRoundBytes && shard.stream.HasInput(); isFirst = false {
			t, err := shard.stream.ReadTransaction(selection)
			if err != nil {
				return shard.wrapError(err)
			}
			if slices.ContainsFunc(t.Keys, func(key order.KeyHash) bool { return s.foreignNames.hasHash(uint64(key)) }) {
				return fmt.Errorf("%w: %s: the cluster had one of its keys before this import", replication.ErrUnsupported, t.Describe())
			}
			if byteCount, commandCount = byteCount+len(t.Requests), commandCount+t.CommandCount; t.CommandCount > 0 {
				round = append(round, t)
			}
		}
		startTime := time.Now()
		if err := shard.replayer.ApplyRound(ctx, round); err != nil {
			return err
		}
		s.mutex.Lock()
		shard.applied, s.commandCount = shard.stream.GetPosition(), s.commandCount+int64(commandCount)
		s.mutex.Unlock()
		shard.stream.Acknowledge(shard.stream.GetPosition().Offset)
		select {
		case s.hasAdvanced <- struct{}{}:
		default:
		}
		if err := timer.SleepFor(ctx, minRoundInterval-time.Since(startTime)); err != nil {
			return err
		}
	}
}

// offsetSample has the offset of each shard's primary, as read after time.
type offsetSample struct {
	time    time.Time
	offsets []int64
}

// monitorLag returns errCutoverReached once the cluster has reached a sample that follows the request to stop.
func (s *followSession) monitorLag(ctx context.Context) error {
	var pending []offsetSample // those that the cluster has not reached
	var lag time.Duration
	stopRequested, ticker := s.stopRequested, time.NewTicker(lagSampleInterval)
	defer ticker.Stop()
	for needsSample, printTime := true, time.Now(); ; {
		if needsSample {
			sample, err := s.sampleOffsets(ctx, stopRequested == nil)
			if err != nil {
				return err
			}
			pending = append(pending, sample)
		}
		for len(pending) > 0 && s.countMissingBytes(pending[0]) == 0 {
			if lag, pending = time.Since(pending[0].time), pending[1:]; lag < maxFollowingLag {
				s.reportFollowing()
			}
		}
		if stopRequested == nil && len(pending) == 0 {
			return s.confirmCutover(ctx)
		}
		if time.Since(printTime) >= lagPrintInterval {
			printTime = time.Now()
			s.printLag(lag, pending)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.hasAdvanced:
			needsSample = false
		case <-ticker.C:
			needsSample = stopRequested != nil
		case <-stopRequested:
			stopRequested, needsSample = nil, true
		}
	}
}

// confirmCutover checks the slots again, since one that has moved may have left its keys on a primary without a stream.
func (s *followSession) confirmCutover(ctx context.Context) error {
	if _, err := s.sampleOffsets(ctx, false); err != nil {
		return err
	}
	return errCutoverReached
}

// sampleOffsets takes the offset of a replica's own primary if isFinal, since the replica may lack acknowledged writes.
func (s *followSession) sampleOffsets(ctx context.Context, isFinal bool) (offsetSample, error) {
	sample, positions := offsetSample{time.Now(), make([]int64, len(s.shards))}, s.listPositions()
	return sample, forEachIndex(ctx, len(s.shards), func(ctx context.Context, index int) (err error) {
		shard, historyID := s.shards[index], positions[index].Position.HistoryID
		if sample.offsets[index], err = shard.server.readOffset(ctx, historyID); err == nil && isFinal {
			sample.offsets[index], err = shard.server.readPrimaryOffset(ctx, s.source.options, historyID)
		}
		if err == nil {
			err = shard.server.checkSlotOwners(ctx, s.slotOwners)
		}
		return shard.wrapError(err)
	})
}

func (s *followSession) countMissingBytes(sample offsetSample) (byteCount int64) {
	for index, record := range s.listPositions() {
		byteCount += max(sample.offsets[index]-record.Position.Offset, 0)
	}
	return byteCount
}

func (s *followSession) printLag(lag time.Duration, pending []offsetSample) {
	var missingBytes int64
	if len(pending) > 0 {
		lag, missingBytes = max(lag, time.Since(pending[0].time)), s.countMissingBytes(pending[len(pending)-1])
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fmt.Fprintf(s.options.Progress, "applied %d writes; at least %.1f s and %.1f MiB behind the source\n", s.commandCount, lag.Seconds(), float64(missingBytes)/(1<<20))
}
