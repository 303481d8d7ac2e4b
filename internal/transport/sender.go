package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// MaxQueueSize bounds the bytes that wait to be written to one peer. Send drops further frames.
	MaxQueueSize = 64 << 20
	// maxRetainedBufferSize is the capacity above which a written buffer is not reused.
	maxRetainedBufferSize = 1 << 20
)

// sender is the sending half of a connection. While the socket has room, sendFrame writes to it
// directly, which saves a goroutine hand-off; otherwise writeQueuedFrames takes over until the
// queue is empty.
type sender struct {
	connection net.Conn
	socket     syscall.RawConn // nil if connection is wrapped, in which case every frame is queued
	// socketCallback is the method value of writeToSocket, allocated once.
	socketCallback func(descriptor uintptr) bool
	wasUsed        atomic.Bool

	mutex       sync.Mutex
	hasWork     sync.Cond
	queue       []byte
	writingSize int // bytes that writeQueuedFrames has taken from queue and not yet written
	isClosed    bool
}

func newSender(connection net.Conn) *sender {
	s := &sender{connection: connection}
	s.hasWork.L = &s.mutex
	s.socketCallback = s.writeToSocket
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		s.socket, _ = tcpConnection.SyscallConn() // fails only for a nil connection
	}
	return s
}

func (s *sender) sendFrame(outgoing frame) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlogSize := len(s.queue) + s.writingSize
	if s.isClosed || backlogSize+outgoing.getSize() > MaxQueueSize {
		return false
	}
	s.wasUsed.Store(true)
	s.queue = appendFrame(s.queue, outgoing)
	if backlogSize == 0 && s.socket != nil {
		_ = s.socket.Write(s.socketCallback) // after an error the frame stays queued, and the writer fails
	}
	if len(s.queue) > 0 {
		s.hasWork.Signal()
	}
	return true
}

// writeToSocket removes from the queue what the non-blocking socket accepts.
func (s *sender) writeToSocket(descriptor uintptr) bool {
	if writtenSize := writeNonBlocking(descriptor, s.queue); writtenSize == len(s.queue) {
		s.queue = resetBuffer(s.queue)
	} else {
		s.queue = s.queue[writtenSize:]
	}
	return true
}

// writeQueuedFrames returns when the connection is closed or a write fails. It leaves a failed
// connection open, so that the reader still gets the frames that arrived before the failure.
func (s *sender) writeQueuedFrames() {
	var batch []byte
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.isClosed {
		if len(s.queue) == 0 {
			s.hasWork.Wait()
			continue
		}
		batch, s.queue = s.queue, batch
		s.writingSize = len(batch)
		s.mutex.Unlock()
		_, err := s.connection.Write(batch)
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
	_ = s.connection.Close()
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferSize {
		return nil
	}
	return buffer[:0]
}
