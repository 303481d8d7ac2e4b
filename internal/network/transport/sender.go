package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/platform/fiber"
)

const (
	// MaxQueueSize bounds the bytes that wait to be written to one peer. Send drops further frames.
	MaxQueueSize = 64 << 20
	// maxRetainedBufferSize is the capacity above which a written buffer goes to largeBufferPool.
	maxRetainedBufferSize = 1 << 20
)

var largeBufferPool sync.Pool // of *[]byte

// sender is the sending half of a connection. While the socket has room, sendFrame writes to it
// directly, which saves a hand-off; otherwise writeQueuedFrames takes over until the
// queue is empty.
type sender struct {
	socket    fiber.Socket
	simulated simulatedSocket // socket, or nil
	startTime time.Time
	// frameCount counts the frames of the current keepalive period, and isQuiet describes the last one.
	frameCount atomic.Uint32
	isQuiet    atomic.Bool

	mutex       sync.Mutex
	hasWork     fiber.Cond
	queue       []byte
	writingSize int // bytes that writeQueuedFrames has taken from queue and not yet written
	isClosed    bool
	totalSize   int64 // of all frames that were queued
	meter       capacityMeter
}

func newSender(socket fiber.Socket) *sender {
	simulated, _ := socket.(simulatedSocket)
	return &sender{socket: socket, simulated: simulated, startTime: time.Now()}
}

func (s *sender) sendFrame(outgoing frame) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlogSize := len(s.queue) + s.writingSize
	if s.isClosed || backlogSize+outgoing.getSize() > MaxQueueSize {
		return false
	}
	s.frameCount.Add(1)
	s.totalSize += int64(outgoing.getSize())
	if len(s.queue) == 0 && outgoing.getSize() > maxRetainedBufferSize {
		if buffer, isReused := largeBufferPool.Get().(*[]byte); isReused {
			s.queue = *buffer
		}
	}
	s.queue = appendFrame(s.queue, outgoing)
	if backlogSize == 0 {
		s.writeToSocket()
	}
	if len(s.queue) > 0 {
		s.hasWork.Signal()
	}
	return true
}

// writeToSocket removes from the queue what the socket accepts without waiting. After an error the
// frame stays queued, and the writer fails.
func (s *sender) writeToSocket() {
	if writtenSize := s.socket.TryWrite(s.queue); writtenSize == len(s.queue) {
		s.queue = resetBuffer(s.queue)
	} else {
		s.queue = s.queue[writtenSize:]
	}
}

// writeQueuedFrames returns when the connection is closed or a write fails. It leaves a failed
// connection open, so that the reader still gets the frames that arrived before the failure.
func (s *sender) writeQueuedFrames(writer *fiber.Fiber) {
	var batch []byte
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.isClosed {
		if len(s.queue) == 0 {
			s.hasWork.Wait(writer, &s.mutex)
			continue
		}
		batch, s.queue = s.queue, batch
		s.writingSize = len(batch)
		s.mutex.Unlock()
		err := s.socket.Write(writer, batch, time.Time{})
		batch = resetBuffer(batch)
		s.mutex.Lock()
		s.writingSize = 0
		s.isClosed = s.isClosed || err != nil
	}
}

func (s *sender) closeConnection() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.hasWork.Signal()
	_ = s.socket.Close()
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferSize {
		largeBufferPool.Put(new(buffer[:0]))
		return nil
	}
	return buffer[:0]
}
