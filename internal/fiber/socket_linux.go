package fiber

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// polledSocket is a TCP socket in the scheduler's level-triggered epoll instance. Interest in a
// direction is registered when a fiber waits for it, and dropped at the first event that no fiber
// waits for. So a reader that keeps up makes no epoll_ctl call, and one that pauses causes no wake-ups.
type polledSocket struct {
	scheduler *scheduler
	// descriptorMutex keeps Close from releasing descriptor during a system call.
	descriptorMutex sync.RWMutex
	descriptor      int
	isClosed        atomic.Bool // set under scheduler.mutex

	// Guarded by scheduler.mutex.
	interest      uint32
	input, output direction
}

// direction is the state of reading or of writing.
type direction struct {
	event uint32
	// isReady is set by an event, and cleared by the fiber before its next system call.
	isReady atomic.Bool
	waiter  *Fiber
}

// NewSocket takes ownership of connection, and closes it after an error. A wrapped connection other
// than a *TLSConn works, but saves no wake-ups.
func NewSocket(connection net.Conn) (Socket, error) {
	if secured, isSecured := connection.(*TLSConn); isSecured {
		return secured.newSocket()
	}
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return blockingSocket{connection}, nil
	}
	// Only closing the original descriptor removes the socket from the runtime's poller.
	defer func() { _ = connection.Close() }()
	raw, err := tcpConnection.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &polledSocket{scheduler: getScheduler()}
	s.input.event, s.output.event = unix.EPOLLIN, unix.EPOLLOUT
	controlError := raw.Control(func(original uintptr) { s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(controlError, os.NewSyscallError("fcntl(F_DUPFD_CLOEXEC)", err)); err != nil {
		return nil, err
	}
	s.scheduler.mutex.Lock()
	defer s.scheduler.mutex.Unlock()
	s.scheduler.sockets[int32(s.descriptor)] = s
	return s, nil
}

// Read waits for an event before it reads, which saves the system call that would find no data.
func (s *polledSocket) Read(f *Fiber, buffer []byte, deadline time.Time) (int, error) {
	for {
		if err := s.waitUntilReady(f, &s.input, deadline); err != nil {
			return 0, err
		}
		size, err := s.transferBytes(unix.SYS_RECVFROM, buffer)
		switch {
		case err == unix.EAGAIN: //nolint:errorlint // transferBytes does not wrap.
			continue
		case err == nil && size == 0:
			return 0, io.EOF
		case size == len(buffer):
			// More is probably available, but a fast sender must not starve the other fibers.
			s.input.isReady.Store(true)
			f.Yield()
		}
		return size, err
	}
}

func (s *polledSocket) Write(f *Fiber, buffer []byte, deadline time.Time) error {
	for {
		size, err := s.transferBytes(unix.SYS_SENDTO, buffer)
		if err != nil && err != unix.EAGAIN { //nolint:errorlint // transferBytes does not wrap.
			return err
		}
		if buffer = buffer[size:]; len(buffer) == 0 {
			return nil
		}
		if err := s.waitUntilReady(f, &s.output, deadline); err != nil {
			return err
		}
	}
}

func (s *polledSocket) TryWrite(buffer []byte) int {
	size, _ := s.transferBytes(unix.SYS_SENDTO, buffer)
	return size
}

// IsInputEmpty holds the scheduler's mutex, which keeps the descriptor open and the reader waiting.
func (s *polledSocket) IsInputEmpty() bool {
	s.scheduler.mutex.Lock()
	defer s.scheduler.mutex.Unlock()
	if s.isClosed.Load() || s.input.waiter == nil {
		return false
	}
	unreadBytes, err := unix.IoctlGetUint32(s.descriptor, unix.SIOCINQ)
	return err == nil && unreadBytes == 0
}

// transferBytes makes the non-blocking system call recvfrom or sendto.
func (s *polledSocket) transferBytes(call uintptr, buffer []byte) (int, error) {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	if s.isClosed.Load() {
		return 0, net.ErrClosed
	}
	size, _, errno := unix.RawSyscall6(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// waitUntilReady consumes the readiness of d. The deadline counts only after a poll that followed it,
// so a process that was paused does not time out on data that has arrived.
func (s *polledSocket) waitUntilReady(f *Fiber, d *direction, deadline time.Time) error {
	for hasSuspended := false; !d.isReady.Swap(false); hasSuspended = true {
		if err := s.registerWaiter(f, d, deadline, hasSuspended); err != nil {
			return err
		}
		f.SuspendUntilCoalesced(deadline)
	}
	return nil
}

func (s *polledSocket) registerWaiter(f *Fiber, d *direction, deadline time.Time, hasSuspended bool) error {
	scheduler := s.scheduler
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	switch {
	case s.isClosed.Load():
		return net.ErrClosed
	case d.isReady.Load():
		scheduler.resumeLocked(f)
		return nil
	case hasSuspended && !deadline.IsZero() && deadline.Sub(scheduler.startTime) <= scheduler.pollTime:
		return os.ErrDeadlineExceeded
	}
	d.waiter = f
	return s.setInterestLocked(s.interest | d.event)
}

func (s *polledSocket) handleEventsLocked(events uint32) {
	interest := s.interest
	for _, d := range [...]*direction{&s.input, &s.output} {
		if events&(d.event|unix.EPOLLERR|unix.EPOLLHUP) == 0 {
			continue
		}
		if d.waiter == nil {
			interest &^= d.event
		}
		d.isReady.Store(true)
		s.scheduler.resumeLocked(d.waiter)
		d.waiter = nil
	}
	requireSuccess(s.setInterestLocked(interest))
}

// setInterestLocked removes a socket without interest from the epoll instance, which would otherwise
// keep reporting its errors.
func (s *polledSocket) setInterestLocked(interest uint32) error {
	operation := unix.EPOLL_CTL_MOD
	switch {
	case interest == s.interest:
		return nil
	case interest == 0:
		operation = unix.EPOLL_CTL_DEL
	case s.interest == 0:
		operation = unix.EPOLL_CTL_ADD
	}
	err := controlEpoll(s.scheduler.poller.inner, operation, s.descriptor, interest)
	if err == nil {
		s.interest = interest
	}
	return err
}

func (s *polledSocket) Control(use func(descriptor uintptr)) {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	if !s.isClosed.Load() {
		use(uintptr(s.descriptor))
	}
}

func (s *polledSocket) CloseWrite() error {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	if s.isClosed.Load() {
		return net.ErrClosed
	}
	return os.NewSyscallError("shutdown", unix.Shutdown(s.descriptor, unix.SHUT_WR))
}

func (s *polledSocket) Close() error {
	scheduler := s.scheduler
	scheduler.mutex.Lock()
	if s.isClosed.Swap(true) {
		scheduler.mutex.Unlock()
		return net.ErrClosed
	}
	requireSuccess(s.setInterestLocked(0))
	delete(scheduler.sockets, int32(s.descriptor))
	scheduler.resumeLocked(s.input.waiter)
	scheduler.resumeLocked(s.output.waiter)
	scheduler.mutex.Unlock()

	s.descriptorMutex.Lock()
	defer s.descriptorMutex.Unlock()
	return os.NewSyscallError("close", unix.Close(s.descriptor))
}
