package feed

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	// MaxBacklogBytes bounds the frames that a Reader has not taken.
	MaxBacklogBytes = 32 << 20
	// maxReusedBytes bounds the memory that a burst leaves in a buffer.
	maxReusedBytes = 1 << 20
)

// The errors that end a Reader.
var (
	ErrBacklog  = fmt.Errorf("the reader of the feed is more than %d bytes behind", MaxBacklogBytes)
	ErrSnapshot = errors.New("the replica has installed a snapshot")
	ErrClosed   = errors.New("the replica has stopped")
)

// Feed copies the events of one replica to its readers. It records nothing while it has none, and never blocks.
// Only the goroutine that has the state machine may call StartExecution, GetBuffer, FinishExecution and AddCheckpoint.
// The zero value is ready for use.
type Feed struct {
	hasReaders atomic.Bool
	// filter is the next value of Buffer.Filter.
	filter atomic.Pointer[Filter]

	// CompletePosition, unless zero, limits AddCheckpoint. A suspended proposal executes after the checkpoints have passed it.
	CompletePosition order.Position
	// NeedsChanges makes each execution have a Buffer, for the change feed.
	NeedsChanges    bool
	highestPosition order.Position
	buffer          Buffer
	isRecording     bool
	selected        []byte // a buffer

	mutex   sync.Mutex
	readers []*Reader
}

// Reader has the frames of every execution that started after AddReader, until its error.
type Reader struct {
	feed    *Feed
	wakeups chan struct{}

	// Guarded by Feed.mutex.
	frames     []byte
	filter     Filter
	checkpoint order.Position
	err        error
}

// StartExecution precedes the execution of the proposal at position.
func (f *Feed) StartExecution(position order.Position) {
	if f.highestPosition.IsBefore(position) {
		f.highestPosition = position
	}
	if f.isRecording = f.NeedsChanges || f.hasReaders.Load(); f.isRecording {
		f.buffer.Filter, f.buffer.NeedsChanges = f.filter.Load(), f.NeedsChanges
	}
}

// GetBuffer returns nil outside an execution, and if nothing reads its events or changes.
func (f *Feed) GetBuffer() *Buffer {
	if !f.isRecording {
		return nil
	}
	return &f.buffer
}

// FinishExecution publishes the events of the execution at position, if they are committed.
func (f *Feed) FinishExecution(position order.Position) {
	if f.isRecording {
		f.publishEvents(position)
	}
}

func (f *Feed) publishEvents(position order.Position) {
	b := &f.buffer
	if b.isCommitted && len(b.encoded) > 0 {
		f.mutex.Lock()
		for _, r := range f.readers {
			if f.selected = b.appendSelected(f.selected[:0], &r.filter); len(f.selected) > 0 {
				r.addFrameLocked(Frame{Kind: FrameExecution, Position: position}, f.selected)
			}
		}
		f.selected = reuseBuffer(f.selected)
		f.mutex.Unlock()
	}
	f.isRecording, f.buffer = false, Buffer{encoded: reuseBuffer(b.encoded), summaries: b.summaries[:0], changes: reuseBuffer(b.changes)}
}

func reuseBuffer(buffer []byte) []byte {
	if cap(buffer) > maxReusedBytes {
		return nil
	}
	return buffer[:0]
}

// AddCheckpoint states that every proposal at or below position is executed, aborted or suspended.
func (f *Feed) AddCheckpoint(position order.Position) {
	if f.highestPosition.IsBefore(position) {
		f.highestPosition = position
	}
	if f.CompletePosition != (order.Position{}) && f.CompletePosition.IsBefore(position) {
		position = f.CompletePosition
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, r := range f.readers {
		r.checkpoint = position
		r.addFrameLocked(Frame{Kind: FrameCheckpoint, Position: position, HighestPosition: f.highestPosition}, nil)
	}
}

// FailReaders ends the current readers with err.
func (f *Feed) FailReaders(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, r := range f.readers {
		r.frames, r.err = nil, err
		r.sendWakeup()
	}
}

// AddReader returns a Reader of all events, which the caller must close.
func (f *Feed) AddReader() *Reader {
	r := &Reader{feed: f, wakeups: make(chan struct{}, 1)}
	r.filter.AddInterest(InterestAllKeys)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.readers = append(f.readers, r)
	f.mergeFiltersLocked()
	return r
}

// Close removes r from its Feed. It must be called once.
func (r *Reader) Close() {
	f := r.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.readers = slices.DeleteFunc(f.readers, func(other *Reader) bool { return other == r })
	f.mergeFiltersLocked()
}

// SetFilter applies filter to the executions that start afterwards, and confirms that with a FrameFilter.
func (r *Reader) SetFilter(filter *Filter) {
	r.feed.mutex.Lock()
	defer r.feed.mutex.Unlock()
	r.filter = *filter
	r.feed.mergeFiltersLocked()
	r.addFrameLocked(Frame{Kind: FrameFilter, FilterRevision: filter.Revision}, nil)
}

// ReceiveFilters calls SetFilter for each Filter in input, until that fails or ends.
func (r *Reader) ReceiveFilters(input io.Reader) {
	for filter := new(Filter); binary.Read(input, binary.LittleEndian, filter) == nil; {
		r.SetFilter(filter)
	}
}

func (f *Feed) mergeFiltersLocked() {
	merged := new(Filter)
	for _, r := range f.readers {
		for index := range merged.Bits {
			merged.Bits[index] |= r.filter.Bits[index]
		}
	}
	if *merged == (Filter{}) {
		merged = nil
	}
	f.filter.Store(merged)
	f.hasReaders.Store(len(f.readers) > 0)
}

func (r *Reader) addFrameLocked(header Frame, encodedEvents []byte) {
	if r.err != nil {
		return
	}
	if len(r.frames) == 0 {
		r.sendWakeup()
	}
	if r.frames = AppendFrame(r.frames, header, encodedEvents); len(r.frames) > MaxBacklogBytes {
		r.frames, r.err = nil, ErrBacklog
	}
}

func (r *Reader) sendWakeup() {
	select {
	case r.wakeups <- struct{}{}:
	default:
	}
}

// TakeFrames waits for encoded frames. checkpoint is the position of the latest FrameCheckpoint so far.
// previous is the result of the last call, which it reuses.
func (r *Reader) TakeFrames(ctx context.Context, previous []byte) (frames []byte, checkpoint order.Position, err error) {
	select {
	case <-ctx.Done():
		return nil, checkpoint, ctx.Err()
	case <-r.wakeups:
	}
	r.feed.mutex.Lock()
	defer r.feed.mutex.Unlock()
	frames, r.frames = r.frames, reuseBuffer(previous)
	return frames, r.checkpoint, r.err
}
