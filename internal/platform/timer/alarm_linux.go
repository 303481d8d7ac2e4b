package timer

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// alarm is a timerfd registered with the runtime's network poller. The descriptor is never read:
// the poller is edge-triggered, and setting the timer clears its expiration count. One expiration
// therefore costs one system call.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// newAlarm panics if the process has no file descriptor left.
func newAlarm() *alarm {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		panic(fmt.Errorf("timerfd_create: %w", err))
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	if err != nil {
		panic(fmt.Errorf("access timerfd: %w", err))
	}
	return &alarm{file: file, raw: raw}
}

// set replaces the pending expiration. It has no effect after close.
func (a *alarm) set(duration time.Duration) {
	_ = a.raw.Control(func(descriptor uintptr) {
		// A value of zero would disarm the timerfd.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(duration), 1))}
		if err := unix.TimerfdSettime(int(descriptor), 0, &setting, nil); err != nil {
			panic(fmt.Errorf("timerfd_settime(%v): %w", duration, err))
		}
	})
}

// waitUntil evaluates isDone now and after each expiration until it holds. It returns false if the
// alarm is closed first.
func (a *alarm) waitUntil(isDone func() bool) bool {
	return a.raw.Read(func(uintptr) bool { return isDone() }) == nil
}

func (a *alarm) close() { _ = a.file.Close() }
