package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/backup/rdb"
	"github.com/vurelia/onetrip/internal/backup/replay"
	"github.com/vurelia/onetrip/internal/backup/replication"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// copySource replaces the session's job by one in followPhaseReplaying. It changes nothing until it has accepted all snapshots.
func (s *followSession) copySource(ctx context.Context) error {
	if location := s.job.Progress.Location; !s.job.IsFinished && location != s.source.description.location && !s.options.Overwrites {
		return fmt.Errorf("the cluster has an unfinished import that follows %s; to replace its keys by this source's, pass --overwrite", location)
	}
	file, err := createTemporaryFile(0)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	rows := &spool{file: file, maxRunCost: cmp.Or(s.options.runCost, defaultRunCost)}
	var plan *importPlan
	if err = s.readSnapshots(ctx, rows); err == nil {
		plan, err = planImport(rows)
	}
	var staleRows []rowformat.Row
	if err == nil {
		staleRows, err = s.classifyKeys(ctx, plan)
	}
	if err != nil {
		return fmt.Errorf("no key was copied: %w", err)
	}
	if err := s.startCopyJob(ctx, plan, staleRows); err != nil {
		return err
	}
	if err := s.writeCopy(ctx, plan, staleRows); err != nil {
		return fmt.Errorf("the copy is unfinished; run the same command again: %w", err)
	}
	s.job.Progress.Follow.Phase, s.job.Progress.WrittenParts = followPhaseReplaying, nil
	return s.savePositions(ctx)
}

// readSnapshots fails if it has listed a key that Onetrip cannot store. It keeps the keys that are past their deadlines.
func (s *followSession) readSnapshots(ctx context.Context, rows *spool) (err error) {
	sink := &importSink{rows: rows, rejections: s.options.Rejections}
	bar := progress.StartBar(s.options.Progress, "read", s.source.description.totalAmount, "keys")
	defer func() { bar.Finish(err) }()
	var mutex sync.Mutex
	addEntry := func(entry rdb.Entry) error {
		row, err := rowformat.EncodeKey(entry.Key)
		if entry.Database != s.source.options.DB {
			if s.source.isDatabaseChosen {
				return nil
			}
			err = fmt.Errorf("it is in database %d, which was not selected; to ignore it, name the database as in redis://HOST:PORT/%d", entry.Database, s.source.options.DB)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if bar.AddDone(1); err != nil || entry.Rejection != nil {
			return sink.rejectEntry(formatKeyLocation(entry.Name), cmp.Or(entry.Rejection, err))
		}
		return sink.addKey(entry.Key, row)
	}
	err = forEachIndex(ctx, len(s.shards), func(_ context.Context, index int) error {
		shard := s.shards[index]
		if shard.stream == nil || !shard.stream.HasSnapshot() {
			if err := shard.openStream(ctx, replication.Position{}); err != nil {
				return err
			}
		}
		err := shard.stream.ReadSnapshot(addEntry)
		shard.applied = shard.stream.GetPosition()
		return shard.wrapError(err)
	})
	if err == nil && sink.RejectedCount > 0 {
		err = fmt.Errorf("the %d listed keys cannot be stored; change or delete them in the source", sink.RejectedCount)
	}
	return cmp.Or(err, rows.flushRun())
}

// startCopyJob stores a new job, and returns once no write of an earlier run can take effect.
func (s *followSession) startCopyJob(ctx context.Context, plan *importPlan, staleRows []rowformat.Row) error {
	c, previous := s.cluster, s.job
	state := &followState{Phase: followPhaseCopying, StreamCount: len(s.shards), Database: s.source.options.DB}
	for _, name := range plan.names {
		state.NameSum += name
	}
	if !previous.IsFinished {
		state.StreamCount = max(state.StreamCount, previous.Progress.Follow.StreamCount)
	}
	if err := c.readClock(ctx); err != nil {
		return err
	}
	j := c.newJob(followJobName, jobProgress{Location: s.source.description.location, Follow: state})
	for slot := range uint16(slotmap.SlotCount) {
		j.Progress.Slots.AddSlot(slot)
	}
	s.job, j.fence = j, previous.fence
	steps := []func() error{
		func() error {
			return j.writeNamePages(ctx, c, s.foreignNames, slices.Concat(plan.names, convertSlice(staleRows, hashRowName)))
		},
		func() error { return j.saveState(ctx, c) },
		func() error { return previous.deletePages(ctx, c) },
		func() error { return c.closeStreams(ctx, j, len(s.shards)) },
		func() error {
			return forEachIndex(ctx, len(s.shards), func(ctx context.Context, index int) (err error) {
				s.shards[index].replayer, err = replay.Open(ctx, c.sendReplays, j.fence, index, s.shards[index].applied.Offset)
				return err
			})
		},
	}
	if !previous.StartTime.IsZero() {
		// resumeStreams may have stored this generation with the old offsets, which only a higher one replaces.
		steps = slices.Insert(steps, 0, func() error { return j.advanceFence(ctx, c) })
	}
	if !previous.StartTime.IsZero() && previous.IsFinished { // classifyKeys has fenced an unfinished one.
		steps = append(steps, func() error { return j.fenceSlots(ctx, c) })
	}
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

// writeCopy suspends expiry, deletes the keys that the source has deleted, and writes those of plan.
func (s *followSession) writeCopy(ctx context.Context, plan *importPlan, staleRows []rowformat.Row) error {
	c, j := s.cluster, s.job
	if err := c.writeSuspensionRows(ctx, j, true); err != nil {
		return err
	}
	err := c.writeRows(ctx, j.fence, rand.Text(), staleRows)
	var built builtCollections
	defer func() { _ = built.closeFiles() }()
	if err == nil && plan.hasCollections {
		err = built.buildRows(plan.rows, j)
	}
	if err != nil {
		return err
	}
	return plan.newLoad(c, j, &built, true).writeAllRows(ctx)
}
