package fiber

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxWaitMilliseconds bounds one wait, and so a garbage collection's delay if preemption signals are off.
const maxWaitMilliseconds = 20

// poller waits for the scheduler's descriptors, in a raw system call. The waiting worker therefore keeps
// its processor: it never queues behind background goroutines, and the runtime's monitor thread stays at
// its longest period, where each ordinary system call would otherwise wake it. The runtime can still
// preempt the worker, since its signal interrupts the wait.
//
// The outer epoll instance holds the timer, the events and the inner instance, which holds the sockets.
// The inner one is registered as one-shot, so that sockets cause a wake-up only when that is requested.
// The timer and the events are edge-triggered and never read.
type poller struct {
	outer, inner, timer, interrupt int

	// Owned by the polling worker.
	timerDeadline time.Duration
	isInnerArmed  bool
	events        []unix.EpollEvent
	socketEvents  []unix.EpollEvent
}

// newPoller panics if the process has no file descriptor left.
func newPoller() *poller {
	p := &poller{events: make([]unix.EpollEvent, 64), socketEvents: make([]unix.EpollEvent, 1024)}
	var errs [4]error
	p.outer, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.inner, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.timer, errs[2] = createTimerDescriptor()
	p.interrupt, errs[3] = createEventDescriptor()
	requireSuccess(errs[:]...)
	requireSuccess(
		controlEpoll(p.outer, unix.EPOLL_CTL_ADD, p.inner, unix.EPOLLONESHOT),
		controlEpoll(p.outer, unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(p.outer, unix.EPOLL_CTL_ADD, p.interrupt, unix.EPOLLIN|unix.EPOLLET),
	)
	return p
}

// pollEvents returns what is ready; the slices are valid until the next call. If shouldSleep, it first
// waits for wakeTime, an event, interruptWait or, if shouldWakeOnSockets, a socket.
func (p *poller) pollEvents(shouldSleep bool, now, wakeTime time.Duration, shouldWakeOnSockets bool) (events, socketEvents []unix.EpollEvent) {
	timeoutMilliseconds := 0
	if shouldSleep {
		timeoutMilliseconds = maxWaitMilliseconds
		p.setTimer(now, wakeTime)
		if shouldWakeOnSockets && !p.isInnerArmed {
			p.isInnerArmed = true
			requireSuccess(controlEpoll(p.outer, unix.EPOLL_CTL_MOD, p.inner, unix.EPOLLIN|unix.EPOLLONESHOT))
		}
	}
	p.events = readEpoll(p.outer, p.events, timeoutMilliseconds)
	for _, event := range p.events {
		if int(event.Fd) == p.inner {
			p.isInnerArmed = false
		}
	}
	if p.isInnerArmed && len(p.events) > 0 { // A ready socket would be among them. An interrupted wait has none.
		return p.events, nil
	}
	p.socketEvents = readEpoll(p.inner, p.socketEvents, 0)
	return p.events, p.socketEvents
}

// setTimer makes the timer expire at deadline, which is after now.
func (p *poller) setTimer(now, deadline time.Duration) {
	if deadline == p.timerDeadline {
		return
	}
	p.timerDeadline = deadline
	armTimer(p.timer, deadline-now, 0)
}

// armTimer makes a timerfd expire after delay, and then once each period unless that is zero.
func armTimer(descriptor int, delay, period time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay)), Interval: unix.NsecToTimespec(int64(period))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	requireSuccess(convertErrno("timerfd_settime", errno))
}

// interruptWait ends the current or the next wait. Any goroutine may call it.
func (p *poller) interruptWait() {
	increment := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interrupt), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	requireSuccess(convertErrno("write to eventfd", errno))
}

func createTimerDescriptor() (int, error) {
	return unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
}

func createEventDescriptor() (int, error) { return unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC) }

func controlEpoll(epoll, operation, descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epoll, operation, descriptor, &event))
}

// readEpoll fills buffer, up to its capacity, with the events that are ready. A signal ends the wait.
func readEpoll(epoll int, buffer []unix.EpollEvent, timeoutMilliseconds int) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(cap(buffer)),
		uintptr(timeoutMilliseconds), 0, 0)
	if errno == unix.EINTR {
		return buffer[:0]
	}
	requireSuccess(convertErrno("epoll_pwait", errno))
	return buffer[:count]
}

func convertErrno(call string, errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return os.NewSyscallError(call, errno)
}

// requireSuccess panics on an error, since no fiber can run without the poller.
func requireSuccess(errs ...error) {
	for _, err := range errs {
		if err != nil {
			panic(fmt.Errorf("fiber poller: %w", err))
		}
	}
}
