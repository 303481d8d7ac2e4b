package feedsource

import (
	"context"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

const (
	// sendInterval is the least time between two writes of a feed. Each write wakes a thread at both ends.
	sendInterval     = 3 * time.Millisecond
	idlePollInterval = 20 * time.Millisecond
)

// serveFeed passes a barrier first, so a replica that is replaying its log or is cut off sends nothing.
func (s *Service) serveFeed(ctx context.Context, id slotmap.PartitionID, stream io.ReadWriter) error {
	hosted, isHosted := s.Views.Load().Replicas[id]
	if !isHosted || !s.isServing(hosted.Partition) {
		return rpc.WriteResponse(stream, nil, view.ErrNotServing)
	}
	if err := hosted.Partition.PassBarrier(ctx); err != nil {
		return rpc.WriteResponse(stream, nil, err)
	}
	s.readerCount.Add(1)
	defer s.readerCount.Add(-1)
	reader := hosted.Machine.AddFeedReader()
	defer reader.Close()
	if err := rpc.WriteResponse(stream, formats.FeedStream.SelectVersion(s.Views.ClusterVersion.Get()), nil); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		reader.ReceiveFilters(stream) // The return of serveFeed closes stream.
	}()
	if err := s.sendFrames(ctx, hosted.Partition, reader, stream); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Service) isServing(local *partition.Partition) bool {
	return local.IsServing() && !s.IsDraining()
}

// sendFrames returns nil once the receiver has closed output.
func (s *Service) sendFrames(ctx context.Context, local *partition.Partition, reader *feed.Reader, output io.Writer) (err error) {
	var frames []byte
	var checkpoint order.Position
	var slots slotAnnouncer
	for isOpen := true; isOpen && err == nil; err = timer.SleepFor(ctx, sendInterval) {
		if frames, checkpoint, err = reader.TakeFrames(ctx, frames); err != nil {
			return err
		}
		frames = slots.appendSlots(frames, local.GetStatus().Configuration, checkpoint)
		if !s.isServing(local) {
			frames = feed.AppendFrame(frames, feed.Frame{Kind: feed.FrameNotServing}, nil)
		}
		_, writeErr := output.Write(frames)
		isOpen = writeErr == nil
	}
	return err
}

// WaitUntilIdle returns once the other nodes have moved their feeds from this draining one.
func (s *Service) WaitUntilIdle(ctx context.Context) error {
	return timer.PollUntil(ctx, idlePollInterval, func() (bool, error) { return s.readerCount.Load() == 0, nil })
}

// slotAnnouncer sends each slot table once the feed has passed the epochs before it, and so every write on its fenced slots.
type slotAnnouncer struct {
	sent    *slotmap.Ownership
	pending *replica.Configuration
}

func (a *slotAnnouncer) appendSlots(frames []byte, latest *replica.Configuration, checkpoint order.Position) []byte {
	if a.pending == nil && (a.sent == nil || a.sent.Revision != latest.Ownership.Revision) {
		a.pending = latest
	}
	if a.pending == nil || checkpoint.Epoch < a.pending.Epoch {
		return frames
	}
	a.sent, a.pending = a.pending.Ownership, nil
	return feed.AppendFrame(frames, feed.Frame{Kind: feed.FrameSlots, Slots: a.sent.Table}, nil)
}
