package pubsub

import (
	"context"
	"errors"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// searchInterval follows a failed search for a better stream.
const searchInterval = 500 * time.Millisecond

var errNoReplica = errors.New("no replica provides it")

// follower delivers the events of one partition. It changes to another stream without a gap by choosing a position:
// the current stream delivers the executions at or below it, and its successor those above.
type follower struct {
	dispatcher
	partition slotmap.PartitionID
	current   *stream
	// isSourceLeaving is set by feed.FrameNotServing.
	isSourceLeaving bool
	// highestPosition is at or above every delivered execution, and current.startPosition.
	highestPosition order.Position

	// searchResults is nil unless a successor is being opened.
	searchResults  chan *stream
	nextSearchTime time.Time
	successor      *stream
}

// followFeed returns when the feed has a gap, or the session has ended.
func (f *follower) followFeed() error {
	s := f.session
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	first := s.openFirstStream(ctx, f.partition, s.hub.sources.ListReplicaNodes(f.partition))
	if first == nil {
		return errNoReplica
	}
	first.startPosition = order.Position{} // Under early votes, a later write can be below an executed position.
	f.adoptStream(first)
	defer func() { f.current.closeStream() }()
	for {
		frame, err := f.current.readFrame()
		if err != nil {
			return err
		}
		switch frame.Kind {
		case feed.FrameExecution:
			err = f.deliverExecution(frame)
		case feed.FrameSlots:
			err = s.applySlots(f.current.ctx, f.partition, frame.Slots)
		case feed.FrameFilter:
			s.updateState(func() { s.appliedRevisions[f.partition] = frame.FilterRevision })
		case feed.FrameNotServing:
			f.isSourceLeaving = true
		case feed.FrameCheckpoint:
			if f.successor == nil {
				s.setDeliveredPosition(f.partition, frame.Position)
			}
			if f.advanceSuccessor(ctx, frame.Position); f.successor != nil {
				err = context.Cause(f.successor.ctx) // Only it has the executions above its startPosition.
			}
		}
		if err != nil {
			return err
		}
	}
}

func (f *follower) adoptStream(next *stream) {
	f.current, f.successor, f.highestPosition, f.isSourceLeaving = next, nil, next.startPosition, false
	f.session.hub.goroutines.Go(func() { f.session.sendFilters(next) })
}

func (f *follower) deliverExecution(frame *feed.Frame) error {
	if !f.current.startPosition.IsBefore(frame.Position) || f.successor != nil && f.successor.startPosition.IsBefore(frame.Position) {
		return nil
	}
	if f.highestPosition.IsBefore(frame.Position) {
		f.highestPosition = frame.Position
	}
	err := f.session.waitForSlots(f.current.ctx, f.partition, frame.Events)
	for index := 0; err == nil && index < len(frame.Events); index++ {
		err = f.dispatchEvent(&frame.Events[index])
	}
	return err
}

// advanceSuccessor takes the next step of a change of stream. The current one is complete through checkpoint.
func (f *follower) advanceSuccessor(ctx context.Context, checkpoint order.Position) {
	select {
	case f.successor = <-f.searchResults:
		if f.searchResults = nil; f.successor == nil {
			f.nextSearchTime = time.Now().Add(searchInterval)
		} else if f.successor.startPosition.IsBefore(f.highestPosition) {
			f.successor.startPosition = f.highestPosition
		}
	default:
	}
	switch {
	case f.successor != nil && !checkpoint.IsBefore(f.successor.startPosition):
		f.current.closeStream()
		f.adoptStream(f.successor)
	case f.successor == nil && f.searchResults == nil:
		f.startSearch(ctx)
	}
}

// startSearch opens a successor in the background, unless the current stream is the nearest and its replica serves.
func (f *follower) startSearch(ctx context.Context) {
	s := f.session
	nodes := s.hub.sources.ListReplicaNodes(f.partition)
	if len(nodes) == 0 || time.Now().Before(f.nextSearchTime) {
		return
	}
	if !f.isSourceLeaving {
		if nodes = nodes[:1]; nodes[0] == f.current.node {
			return
		}
	}
	results := make(chan *stream, 1)
	f.searchResults = results
	s.hub.goroutines.Go(func() { results <- s.openFirstStream(ctx, f.partition, nodes) })
}
