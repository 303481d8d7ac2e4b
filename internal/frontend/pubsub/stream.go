package pubsub

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// stallTimeout is how long a stream may have no checkpoint. Its replica may be cut off while the others execute writes.
const stallTimeout = 5 * time.Second

var errStalled = fmt.Errorf("its replica has made no progress for %v", stallTimeout)

// stream is the feed of one replica. It has all events until sendFilters starts.
type stream struct {
	node config.NodeID
	// startPosition is that above which the stream has every execution.
	startPosition order.Position

	ctx      context.Context
	cancel   context.CancelCauseFunc
	watchdog *time.Timer
	decoder  *feed.Decoder
	output   io.Writer
}

// openFirstStream returns a stream from the first of nodes that provides one, or nil.
func (s *session) openFirstStream(ctx context.Context, id slotmap.PartitionID, nodes []config.NodeID) *stream {
	for _, node := range nodes {
		opened := &stream{node: node}
		opened.ctx, opened.cancel = context.WithCancelCause(ctx)
		opened.watchdog = time.AfterFunc(stallTimeout, func() { opened.cancel(errStalled) })
		if opened.readFirstCheckpoint(s.hub.sources, id) == nil {
			return opened
		}
		opened.closeStream()
	}
	return nil
}

func (s *stream) readFirstCheckpoint(sources Sources, id slotmap.PartitionID) error {
	connection, err := sources.OpenFeed(s.ctx, s.node, id)
	if err != nil {
		return err
	}
	for s.decoder, s.output = feed.NewDecoder(connection), connection; ; {
		frame, err := s.readFrame()
		if err != nil {
			return err
		}
		if frame.Kind == feed.FrameCheckpoint {
			s.startPosition = frame.HighestPosition
			return nil
		}
	}
}

func (s *stream) readFrame() (*feed.Frame, error) {
	frame, err := s.decoder.ReadFrame()
	if err != nil {
		return nil, cmp.Or(context.Cause(s.ctx), err)
	}
	if frame.Kind == feed.FrameCheckpoint {
		s.watchdog.Reset(stallTimeout)
	}
	return frame, nil
}

func (s *stream) closeStream() {
	s.watchdog.Stop()
	s.cancel(nil)
}
