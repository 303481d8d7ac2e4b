package fiber

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readAheadBytes is what one system call reads for a caller with a small buffer.
const readAheadBytes = 32 << 10

// shortReadEvents report a condition at which recvfrom stops early: the end of the stream, an error or urgent data.
const shortReadEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR | unix.EPOLLPRI

var readAheadPool = sync.Pool{New: func() any { return new([readAheadBytes]byte) }}

// polledSocket is a TCP socket in the scheduler's epoll instance, edge-triggered. Interest in a direction is
// registered when a fiber waits for it, and dropped at an event during which that fiber waits for something
// else. So a reader that is only runnable causes no epoll_ctl call, and one that pauses causes no wake-ups.
type polledSocket struct {
	scheduler *scheduler
	// descriptorMutex keeps Close from releasing descriptor during a system call.
	descriptorMutex sync.RWMutex
	descriptor      int
	isClosed        atomic.Bool // set under scheduler.mutex

	// Guarded by scheduler.mutex.
	interest      uint32
	input, output direction
	// hasShortReads is set by shortReadEvents. Until then, a read that does not fill its buffer has emptied the socket.
	hasShortReads atomic.Bool
	// inputEventTime is the scheduler's arrival time of the first input event since the last recvfrom, or 0.
	inputEventTime atomic.Int64
	// isInputUnwatched is set when interest in the input is dropped.
	isInputUnwatched atomic.Bool

	// Owned by the reading fiber. readAhead is borrowed while it has unread bytes, so never during a wait for input.
	readAhead  *[readAheadBytes]byte
	unread     []byte
	beforeWait func()
	// hasBacklog is set unless the last recvfrom emptied the socket.
	hasBacklog   bool
	backlogStart time.Time
	// needsBacklogStart is set by the first GetBacklogStart.
	needsBacklogStart bool
}

// direction is the state of reading or of writing.
type direction struct {
	event uint32
	// isReady is set by an event, and cleared by the fiber before its next system call.
	isReady atomic.Bool
	// waiter is cleared by an event, and lastWaiter is not.
	waiter, lastWaiter *Fiber
}

// NewSocket takes ownership of connection, and closes it after an error. A wrapped connection other
// than a *TLSConn works, but saves no wake-ups.
func NewSocket(connection net.Conn) (Socket, error) {
	if secured, isSecured := connection.(*TLSConn); isSecured {
		return secured.newSocket()
	}
	if simulated, isSimulated := connection.(interface{ GetSocket() Socket }); isSimulated {
		return simulated.GetSocket(), nil
	}
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return &blockingSocket{connection: connection}, nil
	}
	// Only closing the original descriptor removes the socket from the runtime's poller.
	defer func() { _ = connection.Close() }()
	raw, err := tcpConnection.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &polledSocket{scheduler: getScheduler()}
	s.input.event, s.output.event = unix.EPOLLIN|unix.EPOLLRDHUP|unix.EPOLLPRI, unix.EPOLLOUT
	controlError := raw.Control(func(original uintptr) { s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(controlError, os.NewSyscallError("fcntl(F_DUPFD_CLOEXEC)", err)); err != nil {
		return nil, err
	}
	s.scheduler.mutex.Lock()
	defer s.scheduler.mutex.Unlock()
	s.scheduler.sockets[int32(s.descriptor)] = s
	return s, nil
}

func (s *polledSocket) SetReadWaitCallback(callback func()) { s.beforeWait = callback }

func (s *polledSocket) Read(f *Fiber, buffer []byte, deadline time.Time) (int, error) {
	size, err := s.TryRead(f, buffer)
	for errors.Is(err, ErrNoInput) {
		f.SuspendUntilCoalesced(deadline)
		size, err = s.readOrRegister(f, buffer, deadline)
	}
	return size, err
}

func (s *polledSocket) TryRead(f *Fiber, buffer []byte) (int, error) {
	return s.readOrRegister(f, buffer, time.Time{})
}

// readOrRegister reads only after an event, which saves the system call that would find no data.
func (s *polledSocket) readOrRegister(f *Fiber, buffer []byte, deadline time.Time) (int, error) {
	if len(s.unread) > 0 && !s.isClosed.Load() {
		return s.copyUnread(buffer), nil
	}
	for s.input.isReady.Swap(false) {
		if size, err := s.receiveWithReadAhead(f, buffer); err != unix.EAGAIN { //nolint:errorlint // transferBytes does not wrap.
			return size, err
		}
	}
	if s.beforeWait != nil {
		s.beforeWait()
	}
	return 0, cmp.Or(s.registerWaiter(f, &s.input, deadline), ErrNoInput)
}

func (s *polledSocket) receiveWithReadAhead(f *Fiber, buffer []byte) (int, error) {
	if len(buffer) >= readAheadBytes/2 {
		return s.receiveBytes(f, buffer)
	}
	s.readAhead = readAheadPool.Get().(*[readAheadBytes]byte)
	size, err := s.receiveBytes(f, s.readAhead[:])
	s.unread = s.readAhead[:size]
	return s.copyUnread(buffer), err
}

func (s *polledSocket) copyUnread(buffer []byte) int {
	size := copy(buffer, s.unread)
	if s.unread = s.unread[size:]; len(s.unread) == 0 {
		readAheadPool.Put(s.readAhead)
		s.readAhead, s.unread = nil, nil
	}
	return size
}

// receiveBytes leaves the input ready unless it has emptied the socket, since no event reports what remains.
func (s *polledSocket) receiveBytes(f *Fiber, buffer []byte) (int, error) {
	if eventTime := s.inputEventTime.Swap(0); eventTime != 0 && !s.hasBacklog {
		s.backlogStart = s.scheduler.startTime.Add(time.Duration(eventTime))
	} else if !s.hasBacklog {
		s.backlogStart = time.Now()
	}
	size, err := s.transferBytes(unix.SYS_RECVFROM, buffer)
	s.hasBacklog = err != unix.EAGAIN && (size == len(buffer) || s.hasShortReads.Load()) //nolint:errorlint // transferBytes does not wrap.
	// A reader that pauses probably finds more input next time, which saves a wake-up and two epoll_ctl calls.
	if s.hasBacklog || size > 0 && !s.needsBacklogStart && s.isInputUnwatched.Load() {
		s.input.isReady.Store(true)
	} else if s.isInputUnwatched.Load() {
		s.watchInput()
	}
	if err == nil && size == 0 {
		return 0, io.EOF
	}
	if size == len(buffer) {
		f.Yield() // A fast sender must not starve the other fibers.
	}
	return size, err
}

// watchInput registers interest, so that the next input gets an inputEventTime even if the reader does not wait for it.
func (s *polledSocket) watchInput() {
	s.scheduler.mutex.Lock()
	defer s.scheduler.mutex.Unlock()
	if s.isInputUnwatched.Store(false); !s.isClosed.Load() {
		_ = s.setInterestLocked(s.interest | s.input.event) // The next wait for input reports a failure.
	}
}

func (s *polledSocket) GetBacklogStart() time.Time {
	s.needsBacklogStart = true
	return s.backlogStart
}

func (s *polledSocket) Write(f *Fiber, buffer []byte, deadline time.Time) error {
	for stallTimeout := time.Duration(0); ; {
		size, err := s.transferBytes(unix.SYS_SENDTO, buffer)
		if err == unix.EAGAIN { //nolint:errorlint // transferBytes does not wrap.
			if deadline.IsZero() {
				err = s.waitUntilWritable(f, deadline)
			} else {
				stallTimeout = cmp.Or(stallTimeout, time.Until(deadline))
				err = s.waitUntilWritableOrStalled(f, stallTimeout)
			}
		}
		if buffer = buffer[size:]; err != nil || len(buffer) == 0 {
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

// waitUntilWritableOrStalled fails once the peer has acknowledged nothing for stallTimeout. It polls for that, since
// Linux reports a socket as writable only when a third of its buffer is free.
func (s *polledSocket) waitUntilWritableOrStalled(f *Fiber, stallTimeout time.Duration) error {
	const pollsPerTimeout = 60
	for previousBytes, progressTime := CountUndeliveredBytes(s), time.Now(); ; {
		err := s.waitUntilWritable(f, time.Now().Add(stallTimeout/pollsPerTimeout))
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if undeliveredBytes := CountUndeliveredBytes(s); undeliveredBytes < previousBytes {
			previousBytes, progressTime = undeliveredBytes, time.Now()
		} else if time.Since(progressTime) >= stallTimeout {
			return err
		}
	}
}

func (s *polledSocket) waitUntilWritable(f *Fiber, deadline time.Time) error {
	for appliedDeadline := (time.Time{}); !s.output.isReady.Swap(false); appliedDeadline = deadline {
		if err := s.registerWaiter(f, &s.output, appliedDeadline); err != nil {
			return err
		}
		f.SuspendUntilCoalesced(deadline)
	}
	return nil
}

// registerWaiter gets a deadline only after a suspension, and that counts only after a poll that followed it.
// So a process that was paused does not time out on data that has arrived.
func (s *polledSocket) registerWaiter(f *Fiber, d *direction, deadline time.Time) error {
	scheduler := s.scheduler
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	switch {
	case s.isClosed.Load():
		return net.ErrClosed
	case d.isReady.Load():
		scheduler.resumeLocked(f)
		return nil
	case !deadline.IsZero() && deadline.Sub(scheduler.startTime) <= scheduler.pollTime:
		return os.ErrDeadlineExceeded
	}
	d.waiter, d.lastWaiter = f, f
	return s.setInterestLocked(s.interest | d.event)
}

func (s *polledSocket) handleEventsLocked(events uint32, arrivalTime time.Duration) {
	if events&shortReadEvents != 0 {
		s.hasShortReads.Store(true)
	}
	interest := s.interest
	for _, d := range [...]*direction{&s.input, &s.output} {
		if events&(d.event|unix.EPOLLERR|unix.EPOLLHUP) == 0 {
			continue
		}
		if d == &s.input {
			s.inputEventTime.CompareAndSwap(0, max(int64(arrivalTime), 1))
		}
		if d.waiter == nil && d.lastWaiter != nil && d.lastWaiter.isSuspended {
			interest &^= d.event
		}
		d.isReady.Store(true)
		s.scheduler.resumeLocked(d.waiter)
		d.waiter = nil
	}
	if interest&s.input.event == 0 {
		s.isInputUnwatched.Store(true)
	}
	requireSuccess(s.setInterestLocked(interest))
}

// setInterestLocked removes a socket without interest from the epoll instance, which would otherwise
// still report its errors.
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
	err := controlEpoll(s.scheduler.poller.inner, operation, s.descriptor, interest|unix.EPOLLET)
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

// CountUndeliveredBytes returns the written bytes that the peer has not acknowledged, or 0 if that is unknown.
func CountUndeliveredBytes(socket Socket) int {
	var byteCount uint32
	socket.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ) })
	return int(byteCount)
}

// HasPeerClosed reports whether the peer has closed its sending side or reset the connection, even behind unread input.
func HasPeerClosed(socket Socket) (hasClosed bool) {
	socket.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		hasClosed = err == nil && info.State != unix.BPF_TCP_ESTABLISHED
	})
	return hasClosed
}

// CorkOutput delays partial segments until CloseWrite, for at most 200 ms, so that the last one carries the FIN.
func CorkOutput(socket Socket) {
	socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1) // An open socket accepts it.
	})
}
