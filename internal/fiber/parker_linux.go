package fiber

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// parker suspends a goroutine in the runtime's poller until an epoll instance, the target, has an event.
// One wait costs more than a raw one, but it frees the processor, so the runtime neither monitors nor
// preempts an idle process. journal/cluster-size.md has the measurements.
//
// The target is registered, as one-shot, with a wrapper instance that the runtime polls. So its events
// wake no thread of the runtime while nothing is parked.
type parker struct {
	target, wrapper int
	raw             syscall.RawConn
	events          [1]unix.EpollEvent
	isArmed         bool
	// advance is advanceWait, bound once.
	advance func(uintptr) (isDone bool)
}

// newParker panics if the process has no file descriptor left.
func newParker(target int) *parker {
	wrapper, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	requireSuccess(err)
	requireSuccess(unix.SetNonblock(wrapper, true), controlEpoll(wrapper, unix.EPOLL_CTL_ADD, target, unix.EPOLLONESHOT))
	p := &parker{target: target, wrapper: wrapper}
	p.raw, err = os.NewFile(uintptr(wrapper), "epoll").SyscallConn()
	requireSuccess(err)
	p.advance = p.advanceWait
	return p
}

func (p *parker) waitForEvent() { requireSuccess(p.raw.Read(p.advance)) }

// advanceWait is called before the wait, and after each wake-up.
func (p *parker) advanceWait(uintptr) (isDone bool) {
	if p.isArmed {
		p.isArmed = len(readEpoll(p.wrapper, p.events[:], 0)) == 0
	} else {
		p.isArmed = true
		requireSuccess(controlEpoll(p.wrapper, unix.EPOLL_CTL_MOD, p.target, unix.EPOLLIN|unix.EPOLLONESHOT))
	}
	return !p.isArmed
}
