package fiber

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A saturated fiber keeps its worker, and so its processor's cache, until it is idle for as long as it runs.
// See journal/design/peak-throughput.md.

const (
	// minSharedWorkerCount processors remain for the other fibers and for goroutines.
	minSharedWorkerCount = 2
	// The operations of linux/futex.h.
	futexWaitPrivate, futexWakePrivate = 128, 129
)

func (s *scheduler) canDedicateWorkerLocked(f *Fiber) bool {
	return !f.isOrdinary() && f.excessDuration >= saturationDuration && s.dedicatedCount < s.maxBusyWorkerCount-minSharedWorkerCount
}

// runDedicatedLocked runs only f, with the mutex unlocked, while that has an excessDuration. awaited and
// the results are those of runUntilSuspended. To the other workers f is running throughout.
func (s *scheduler) runDedicatedLocked(f *Fiber, awaited suspension, pool *coroutinePool) (_ suspension, isAlive bool) {
	if s.dedicatedCount++; s.runningCount == 0 && !s.isPolling {
		s.addWorkerLocked()
	} else if !s.runnable.isEmpty() {
		s.requestWorkerLocked()
	}
	excess, endTime := f.excessDuration, s.now
	s.mutex.Unlock()
	for isAlive = true; isAlive; {
		wakeTime := endTime + excess
		if !awaited.deadline.IsZero() {
			wakeTime = min(wakeTime, awaited.deadline.Sub(s.startTime))
		}
		startTime := s.waitForResume(f, wakeTime)
		if excess, endTime = excess-(startTime-endTime), startTime; excess <= 0 {
			break
		}
		awaited, isAlive = f.runUntilSuspended(pool)
		endTime = time.Since(s.startTime)
		excess = min(excess+endTime-startTime, maxExcessDuration)
	}
	s.mutex.Lock()
	s.dedicatedCount--
	f.excessDuration, f.runEndTime = 0, s.readClockLocked()
	return awaited, isAlive
}

// waitForResume returns the time at which f is resumed, or else wakeTime has passed. Like the poller, it waits in a
// raw system call, so that the runtime does not move the worker to another thread.
func (s *scheduler) waitForResume(f *Fiber, wakeTime time.Duration) time.Duration {
	defer f.workerFutex.Store(0)
	for {
		f.workerFutex.Store(1)
		now := time.Since(s.startTime)
		if f.isResumed.Load() || now >= wakeTime {
			return now
		}
		timeout := unix.NsecToTimespec(int64(wakeTime - now))
		// Every result, a preemption signal included, needs the same check.
		_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&f.workerFutex)), futexWaitPrivate, 1, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}

// wakeDedicatedWorker follows the setting of isResumed, and reports whether a worker was in waitForResume.
func (f *Fiber) wakeDedicatedWorker() bool {
	if f.workerFutex.Load() == 0 || f.workerFutex.Swap(0) == 0 {
		return false
	}
	_, _, errno := unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&f.workerFutex)), futexWakePrivate, 1)
	requireSuccess(convertErrno("futex", errno))
	return true
}
