package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/changefeed"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/storage/keychange"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// ChangeOptions configure FollowChanges.
type ChangeOptions struct {
	Options
	// Prefix selects the keys.
	Prefix []byte
	// NeedsSnapshot makes a new cursor start with all keys.
	NeedsSnapshot bool
}

// FollowChanges passes the change feed after cursor to sink, from the present if that is nil. It returns only with an error,
// such as the cause of ctx. A snapshot consists of changes with keychange.CauseSnapshot.
func FollowChanges(ctx context.Context, options ChangeOptions, cursor *changefeed.Cursor, sink changefeed.Sink) error {
	c, err := connectCluster(ctx, options.Options)
	if err != nil {
		return err
	}
	status, err := queryCluster(ctx, c, admin.Client.GetFeedStatus)
	switch {
	case err != nil:
		return err
	case status.Retention == 0:
		return errors.New("the cluster keeps no changes; set change_retention in the configuration of every node, or pass --change-retention to onetrip local")
	case cursor == nil && !options.NeedsSnapshot:
		err = c.downloadCut(ctx, func(d download) error {
			cursor = changefeed.NewCursor(c.Client.Bootstrap, options.Prefix, d.cut.Cut)
			return sink.Checkpoint(cursor, false)
		})
	case cursor != nil && cursor.Bootstrap != c.Client.Bootstrap:
		return errors.New("the cursor belongs to another cluster, or to the one from which this was restored; start again with a snapshot and a new cursor")
	case cursor != nil && !bytes.Equal(cursor.Prefix, options.Prefix):
		return fmt.Errorf("the cursor was created with the prefix %q, and cannot continue with %q; use that prefix, or a new cursor", cursor.Prefix, options.Prefix)
	case cursor == nil || cursor.IsSnapshotPending:
		cursor, err = c.applySnapshot(ctx, options.Prefix, cursor, sink)
	}
	if err != nil {
		return err
	}
	return changefeed.Follow(ctx, feedSource{c}, cursor, sink)
}

// applySnapshot returns the cursor after the snapshot. interrupted, unless nil, is that of an unfinished one.
func (c *cluster) applySnapshot(ctx context.Context, prefix []byte, interrupted *changefeed.Cursor, sink changefeed.Sink) (cursor *changefeed.Cursor, err error) {
	var files partFiles
	defer files.closeFiles()
	change := changefeed.Change{Cause: keychange.CauseSnapshot}
	if err := c.downloadCut(ctx, func(d download) error {
		cursor, change.Transaction = changefeed.NewCursor(c.Client.Bootstrap, prefix, d.cut.Cut), fmt.Appendf(nil, "s%x", d.cut.ID)
		return files.downloadKeys(ctx, d, prefix)
	}); err != nil {
		return nil, err
	}
	if interrupted != nil {
		if err := changefeed.Follow(ctx, feedSource{c}, interrupted, deletionSink{sink, cursor.Positions}); !errors.Is(err, errSnapshotReached) {
			return nil, err
		}
	}
	cursor.IsSnapshotPending = true
	if err := sink.Checkpoint(cursor, false); err != nil {
		return nil, err
	}
	bar := progress.StartBar(c.Progress, "snapshot", files.keyCount, "keys")
	// Unlike an export it has the expired keys too, since a later change may extend one.
	applyKey := func(key rowformat.Key, _ rowformat.Row) error {
		change.Key = key
		return cmp.Or(sink.ApplyChange(&change), context.Cause(ctx))
	}
	for _, file := range slices.SortedFunc(maps.Keys(files.parts), func(a, b *os.File) int { return cmp.Compare(files.parts[a].FirstSlot, files.parts[b].FirstSlot) }) {
		if err = scanPartKeys(file, func(rowformat.Row) bool { return true }, applyKey); err != nil {
			break
		}
		bar.AddDone(files.parts[file].KeyCount)
	}
	if bar.Finish(err); err != nil {
		return nil, err
	}
	cursor.IsSnapshotPending = false
	return cursor, sink.Checkpoint(cursor, false)
}

var errSnapshotReached = errors.New("the changes have reached the snapshot")

// deletionSink passes on the deletions between an unfinished snapshot and the next one, which replaces all other keys.
type deletionSink struct {
	sink changefeed.Sink
	end  cut.Positions
}

func (s deletionSink) ApplyChange(change *changefeed.Change) error {
	if !change.IsDeleted {
		return nil
	}
	return s.sink.ApplyChange(change)
}

func (s deletionSink) Checkpoint(cursor *changefeed.Cursor, _ bool) error {
	for id := range cursor.Slots.ListNeededPartitions() {
		if _, isListed := s.end[id]; !isListed && id < slices.Max(slices.Collect(maps.Keys(s.end))) {
			return nil // The partition is retired.
		}
	}
	for id, end := range s.end {
		if position, isFollowed := cursor.Positions[id]; id >= cursor.NextPartition || isFollowed && position.IsBefore(end) {
			return nil
		}
	}
	return errSnapshotReached
}

// feedSource implements changefeed.Source.
type feedSource struct{ cluster *cluster }

// FetchStatus also keeps the addresses current while nodes are replaced. It waits for the cluster without a timeout.
func (s feedSource) FetchStatus(ctx context.Context) (admin.FeedStatus, error) {
	for {
		status, err := queryCluster(ctx, s.cluster, admin.Client.GetFeedStatus)
		if err = cmp.Or(err, s.cluster.refreshAddresses(ctx)); err == nil || isRefusal(err) || ctx.Err() != nil {
			return status, err
		}
		fmt.Fprintf(s.cluster.Progress, "still waiting for a node of the cluster: %v\n", err)
	}
}

func (s feedSource) ReadFrames(ctx context.Context, read admin.FeedRead, visit func(frame []byte) error) error {
	client, failoverCount := s.cluster.getCurrentClient()
	var visitDuration time.Duration
	hasFrame := false
	err := receiveFrames(ctx, client, func(ctx context.Context) (io.ReadCloser, error) { return client.ReadFeed(ctx, read) }, func(frame []byte) error {
		startTime := time.Now()
		defer func() { hasFrame, visitDuration = true, max(visitDuration, time.Since(startTime)) }()
		return visit(frame)
	})
	// A node can end the stream of a sink that is slow, and any node would lack lost changes.
	if ctx.Err() == nil && visitDuration < streamIdleTimeout && !errors.Is(err, admin.ErrCutLost) {
		if s.cluster.failoverCount.CompareAndSwap(failoverCount, failoverCount+1) && hasFrame {
			fmt.Fprintf(s.cluster.Progress, "the changes of partition %d from %s have stopped, so they continue at another node: %v\n", read.Partition, client.Address, err)
		}
	}
	return err
}
