package feed

import (
	"context"
	"errors"
	"fmt"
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
	readerCount, keyReaderCount atomic.Int32

	highestPosition order.Position
	buffer          Buffer
	isRecording     bool

	mutex   sync.Mutex
	readers []*Reader
}

// Reader has the frames of every execution that started after AddReader, until its error.
type Reader struct {
	feed           *Feed
	needsKeyEvents bool
	wakeups        chan struct{}

	// Guarded by Feed.mutex.
	frames     []byte
	checkpoint order.Position
	err        error
}

// StartExecution precedes the execution of the proposal at position.
func (f *Feed) StartExecution(position order.Position) {
	if f.highestPosition.IsBefore(position) {
		f.highestPosition = position
	}
	f.isRecording, f.buffer.NeedsKeyEvents = f.readerCount.Load() > 0, f.keyReaderCount.Load() > 0
}

// GetBuffer returns nil outside an execution, and if there is no reader.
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
	if b.isCommitted && len(b.allEvents) > 0 {
		f.mutex.Lock()
		for _, r := range f.readers {
			if header := (Frame{Kind: FrameExecution, Position: position}); r.needsKeyEvents {
				r.addFrameLocked(header, b.allEvents)
			} else if len(b.messages) > 0 {
				r.addFrameLocked(header, b.messages)
			}
		}
		f.mutex.Unlock()
	}
	f.isRecording, f.buffer = false, Buffer{allEvents: reuseBuffer(b.allEvents), messages: reuseBuffer(b.messages)}
}

func reuseBuffer(buffer []byte) []byte {
	if cap(buffer) > maxReusedBytes {
		return nil
	}
	return buffer[:0]
}

// AddCheckpoint states that every proposal at or below position is executed or aborted.
func (f *Feed) AddCheckpoint(position order.Position) {
	if f.highestPosition.IsBefore(position) {
		f.highestPosition = position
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

// AddReader returns a Reader, which the caller must close.
func (f *Feed) AddReader(needsKeyEvents bool) *Reader {
	r := &Reader{feed: f, needsKeyEvents: needsKeyEvents, wakeups: make(chan struct{}, 1)}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.readers = append(f.readers, r)
	r.adjustCounts(1)
	return r
}

// Close removes r from its Feed. It must be called once.
func (r *Reader) Close() {
	f := r.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.readers = slices.DeleteFunc(f.readers, func(other *Reader) bool { return other == r })
	r.adjustCounts(-1)
}

func (r *Reader) adjustCounts(delta int32) {
	if r.feed.readerCount.Add(delta); r.needsKeyEvents {
		r.feed.keyReaderCount.Add(delta)
	}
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
