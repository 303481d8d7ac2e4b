package fiber

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// ErrNoInput is the result of TryRead instead of a wait. crypto/tls can continue after it, since it is temporary.
var ErrNoInput error = syscall.EAGAIN

// Socket is a connection whose operations suspend the calling fiber f. One fiber at a time may read,
// and one may write. An operation that still has to wait at its deadline returns
// os.ErrDeadlineExceeded. A zero deadline never expires.
type Socket interface {
	// Read reads at least one byte, or returns an error.
	Read(f *Fiber, buffer []byte, deadline time.Time) (int, error)
	// TryRead is Read without a deadline, but it may return ErrNoInput. f is then resumed when input arrives,
	// and the read counts as waiting until then.
	TryRead(f *Fiber, buffer []byte) (int, error)
	// SetReadWaitCallback makes each Read call callback, on its fiber, before it waits for input.
	SetReadWaitCallback(callback func())
	// GetBacklogStart returns when input began to arrive after the kernel last had none, as of the latest Read.
	// Only the reading fiber may call it.
	GetBacklogStart() time.Time
	// Write writes all of buffer, or returns an error. A socket with a descriptor on Linux waits for time.Until(deadline)
	// anew whenever its peer acknowledges data, so only a stalled peer causes a timeout.
	Write(f *Fiber, buffer []byte, deadline time.Time) error
	// TryWrite writes as much of buffer as is possible without waiting, and returns that size; 0 after
	// an error. Any goroutine may call it. The next write must start with the rest of buffer.
	TryWrite(buffer []byte) int
	// IsInputEmpty reports whether a Read is waiting, the kernel has no unread byte, and no TLS record is
	// incomplete. It is false if that is unknown, and undefined after a Read has timed out. Any goroutine may call it.
	IsInputEmpty() bool
	// Control calls use with the descriptor of an open TCP socket, if there is one. Any goroutine may call it.
	Control(use func(descriptor uintptr))
	// CloseWrite shuts down the sending side. Any goroutine may call it.
	CloseWrite() error
	// Close fails pending and later operations. Any goroutine may call it, more than once.
	Close() error
}

// blockingSocket is the Socket for any net.Conn. Each operation costs a goroutine hand-off on Linux.
type blockingSocket struct {
	connection net.Conn
	beforeWait func()
}

func (s *blockingSocket) SetReadWaitCallback(callback func()) { s.beforeWait = callback }

func (s *blockingSocket) Read(f *Fiber, buffer []byte, deadline time.Time) (size int, err error) {
	if s.beforeWait != nil {
		s.beforeWait()
	}
	if err = s.connection.SetReadDeadline(deadline); err == nil {
		f.RunBlocking(func() { size, err = s.connection.Read(buffer) })
	}
	return size, err
}

func (s *blockingSocket) TryRead(f *Fiber, buffer []byte) (int, error) {
	return s.Read(f, buffer, time.Time{})
}

func (s *blockingSocket) GetBacklogStart() time.Time { return time.Now() }

func (s *blockingSocket) Write(f *Fiber, buffer []byte, deadline time.Time) (err error) {
	if err = s.connection.SetWriteDeadline(deadline); err == nil {
		f.RunBlocking(func() { _, err = s.connection.Write(buffer) })
	}
	return err
}

func (s *blockingSocket) TryWrite([]byte) int { return 0 }

func (s *blockingSocket) IsInputEmpty() bool { return false }

func (s *blockingSocket) Control(func(uintptr)) {}

func (s *blockingSocket) CloseWrite() error {
	if connection, canHalfClose := s.connection.(interface{ CloseWrite() error }); canHalfClose {
		return connection.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (s *blockingSocket) Close() error { return s.connection.Close() }

// Reader adapts a Socket to io.Reader, for use on one fiber.
type Reader struct {
	Socket Socket
	Fiber  *Fiber
	// GetDeadline returns the deadline of a Read that starts now. Nil means no deadline.
	GetDeadline func() time.Time
}

// Read implements io.Reader.
func (r Reader) Read(buffer []byte) (int, error) {
	var deadline time.Time
	if r.GetDeadline != nil {
		deadline = r.GetDeadline()
	}
	return r.Socket.Read(r.Fiber, buffer, deadline)
}

// EnableResetAtClose makes Close reset the connection, so that the peer cannot take it for the end of the stream.
func EnableResetAtClose(socket Socket) {
	socket.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1}) // An open socket accepts it.
	})
}
