package main

import (
	"syscall"
	"time"
	"unsafe"
)

const (
	// maxMissedHeartbeats is the number of consecutive intervals without a heartbeat that ends the process.
	maxMissedHeartbeats = 10
	// crashExitStatus is the Go runtime's exit status after a panic.
	crashExitStatus = 2
	// pollsPerInterval applies while a heartbeat is overdue.
	pollsPerInterval = 100
)

// heartbeatCount is read without sync/atomic, which calls into the race detector.
var heartbeatCount uint32

// The source of the runtime promises to keep entersyscall linkable, with this signature.
//
//go:linkname enterSyscall runtime.entersyscall
func enterSyscall()

// startRuntimeWatchdog ends the process once the Go runtime has been blocked for maxMissedHeartbeats times interval, or up to two more.
// The runtime writes a panic or fatal error straight to standard error, and would wait forever if that is full.
// See journal/design/process-limits.md.
func startRuntimeWatchdog(interval time.Duration) {
	go exitWithoutHeartbeats(syscall.NsecToTimespec(2*interval.Nanoseconds()), syscall.NsecToTimespec(interval.Nanoseconds()/pollsPerInterval))
	go func() {
		for range time.Tick(interval) {
			// A fatal error prints its first line before it stops other goroutines. This waits for the runtime's print lock.
			print("")
			heartbeatCount++
		}
	}()
}

// exitWithoutHeartbeats counts polls instead of reading a clock, so a pause of the whole process counts as one pollInterval at most.
// The runtime takes the function for one system call, and so never stops its thread. It must therefore not
// allocate, write a pointer or grow its stack.
//
//go:nosplit
//go:norace
func exitWithoutHeartbeats(twoIntervals, pollInterval syscall.Timespec) {
	enterSyscall()
	for pollCount, observedCount := 0, uint32(0); pollCount < (maxMissedHeartbeats-2)*pollsPerInterval; pollCount++ {
		delay := pollInterval
		if count := heartbeatCount; count != observedCount {
			pollCount, observedCount, delay = 0, count, twoIntervals
		}
		_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&delay)), 0, 0)
	}
	_, _, _ = syscall.RawSyscall(syscall.SYS_EXIT_GROUP, crashExitStatus, 0, 0)
}
