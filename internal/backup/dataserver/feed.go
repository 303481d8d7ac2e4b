package dataserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/changestore"
	"github.com/vurelia/onetrip/internal/storage/keychange"
)

// This file streams the change feed of a partition from the files of any node. See journal/design/change-feed.md.

const (
	methodReadFeed  rpc.Method = "read-feed"
	methodProbeFeed rpc.Method = "probe-feed"
	// feedInterval is the time between the batches of a reader that has caught up.
	feedInterval         = 200 * time.Millisecond
	targetFeedBatchBytes = 4 << 20
)

// GetFeedStatus implements admin.DataServer.
func (s *Server) GetFeedStatus(context.Context, struct{}) (admin.FeedStatus, error) {
	current := s.Views.GetMembership()
	if current.Version == 0 {
		return admin.FeedStatus{}, fmt.Errorf("%w: the node has not learned the cluster's membership", admin.ErrUnavailable)
	}
	status := admin.FeedStatus{Retention: s.Changes.GetRetention(), NextPartition: current.NextPartition}
	for id := range current.NextPartition {
		if !current.IsRetired(id) {
			status.Partitions = append(status.Partitions, id)
		}
	}
	return status, nil
}

// OpenFeed implements admin.DataServer. It tries the partition's replicas, and then the nodes that have had one.
func (s *Server) OpenFeed(ctx context.Context, read admin.FeedRead) (io.Reader, error) {
	replicas, lostCount := s.Views.ListReplicaNodes(read.Partition), 0
	openStream := func(target config.NodeID) (io.Reader, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer time.AfterFunc(3*s.Calls.GetDialTimeout(), cancel).Stop()
		_, stream, err := rpc.StartCall[struct{}](ctx, s.Calls, target, methodReadFeed, read)
		if errors.Is(err, admin.ErrCutLost) {
			lostCount, err = lostCount+1, changestore.ErrNotRetained
		}
		return stream, err
	}
	stream, err := rpc.TryNearestReplicas(s.Calls, read.Partition, openStream)
	if err == nil || 2*lostCount < len(replicas) {
		return stream, err
	}
	others := slices.DeleteFunc(slices.Clone(s.Views.GetPlacement().GetNodes()), func(node config.NodeID) bool { return slices.Contains(replicas, node) })
	probeContext, cancel := context.WithTimeout(ctx, 2*s.Calls.GetDialTimeout())
	defer cancel()
	for index, outcome := range rpc.CallNodes[bool](probeContext, s.Calls, others, methodProbeFeed, read) {
		if outcome.Result {
			if stream, err := openStream(others[index]); err == nil {
				return stream, nil
			}
		}
	}
	return nil, fmt.Errorf("%w in partition %d", admin.ErrCutLost, read.Partition)
}

// probeFeed reports whether this node has changes that follow read.After.
func (s *Server) probeFeed(_ context.Context, read admin.FeedRead) (bool, error) {
	if s.Changes == nil {
		return false, nil
	}
	batch, err := s.Changes.ReadBatch(read.Partition, read.After, 1)
	return err == nil && batch.Through != read.After, nil
}

// sendFeed writes a callResponse and, unless that is a refusal, a stream of batches.
func (s *Server) sendFeed(ctx context.Context, read admin.FeedRead, output io.ReadWriter) error {
	batch, err := s.waitForFeedBatch(ctx, read)
	if responseErr := rpc.WriteResponse(output, struct{}{}, err); responseErr != nil {
		return responseErr
	}
	var frame []byte
	for ; err == nil; batch, err = s.waitForFeedBatch(ctx, read) {
		if frame, err = changestream.WriteFrame(output, frame, func(buffer []byte) []byte { return codec.AppendEncoded(buffer, batch, keychange.SerializeBatch) }); err != nil {
			break // The consumer has stopped.
		}
		if read.After = batch.Through; !batch.IsTruncated {
			_ = timer.SleepFor(ctx, feedInterval) // waitForFeedBatch reports the end of ctx.
		}
	}
	return nil // The client's next request gets the cause, unless another node continues.
}

// waitForFeedBatch returns an error if the local replica does not advance.
func (s *Server) waitForFeedBatch(ctx context.Context, read admin.FeedRead) (batch *keychange.Batch, _ error) {
	if s.Changes == nil {
		return nil, admin.ErrCutLost
	}
	pollContext, cancel := context.WithTimeout(ctx, s.Calls.GetDialTimeout())
	defer cancel()
	err := timer.PollUntil(pollContext, feedInterval/4, func() (_ bool, err error) {
		batch, err = s.Changes.ReadBatch(read.Partition, read.After, targetFeedBatchBytes)
		return err == nil && batch.Through != read.After, err
	})
	if errors.Is(err, changestore.ErrNoWriter) && s.Views.GetMembership().Version > 0 && !slices.Contains(s.Views.ListReplicaNodes(read.Partition), s.Self) {
		err = changestore.ErrNotRetained
	}
	if errors.Is(err, changestore.ErrNotRetained) {
		if err != changestore.ErrNotRetained { //nolint:errorlint // Only a wrapped one names a damaged file.
			s.Logger.Warn("cannot read the change feed", "error", err)
		}
		return nil, admin.ErrCutLost
	} else if err != nil {
		return nil, fmt.Errorf("the replica has not advanced beyond position %v: %w", read.After, err)
	}
	batch.UnixOffset, batch.LegacyDelay = s.Monitor.GetMaxUnixOffset(), s.Monitor.ReadInterval().LegacyDelay
	if len(read.Prefix) > 0 {
		err = selectPrefix(batch, read.Prefix)
	}
	return batch, err
}

// selectPrefix removes the changes of the keys that do not start with prefix.
func selectPrefix(batch *keychange.Batch, prefix []byte) error {
	var selected []byte
	for index := range batch.Proposals {
		p, start := &batch.Proposals[index], len(selected)
		for change, err := range keychange.IterateSequence(p.Changes, keychange.SerializeChange) {
			if err != nil {
				return err
			}
			if change.Kind == keychange.KindSlotImport || bytes.HasPrefix(change.GetKeyName(), prefix) {
				selected = codec.AppendEncoded(selected, change, keychange.SerializeChange)
			}
		}
		p.Changes = selected[start:]
	}
	batch.Proposals = slices.DeleteFunc(batch.Proposals, func(p keychange.Proposal) bool { return len(p.Changes) == 0 })
	return nil
}
