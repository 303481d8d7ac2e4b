package fiber

import (
	"iter"
	"sync/atomic"
	"time"
)

type schedulingState struct {
	// isResumed is set by Resume, and cleared before the fiber runs.
	isResumed atomic.Bool

	// Guarded by scheduler.mutex.
	isSuspended bool
	next        *Fiber     // in the run queue
	timers      *timerHeap // that holds the fiber, or nil
	timerIndex  int
	deadline    time.Duration
	// queueTime is when the fiber became runnable, and ordinaryWork is that of the run queue then.
	queueTime, ordinaryWork time.Duration
	// expectedDuration is a decaying maximum of the durations of its runs, up to workPerWorker.
	expectedDuration time.Duration

	// Owned by the worker that runs the fiber.
	body          func()
	switchToFiber func() (suspension, bool)
	switchBack    func(suspension) bool
}

// suspension is what a fiber waits for, besides Resume.
type suspension struct {
	deadline    time.Time
	isCoalesced bool
}

func newSchedulingState() schedulingState { return schedulingState{} }

// Start runs body on the fiber. It may be called once.
func (f *Fiber) Start(body func()) {
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f.body, f.isSuspended = body, true
	s.resumeLocked(f)
}

// Resume ends the fiber's current suspension, or else its next one. It never blocks.
func (f *Fiber) Resume() {
	if f.isResumed.Swap(true) {
		return
	}
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resumeLocked(f)
}

// GetQueueDelay returns how long the oldest runnable ordinary fiber has waited for a thread.
func GetQueueDelay() time.Duration {
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if oldest := s.runnable.ordinary.head; oldest != nil {
		return s.readClockLocked() - oldest.queueTime
	}
	return 0
}

// Yield lets the other runnable fibers run.
func (f *Fiber) Yield() {
	f.isResumed.Store(true)
	f.Suspend()
}

// RunBlocking calls operation, which may block, without delaying other fibers.
func (f *Fiber) RunBlocking(operation func()) {
	var isDone atomic.Bool
	go func() {
		operation()
		isDone.Store(true)
		f.Resume()
	}()
	for !isDone.Load() {
		f.Suspend()
	}
}

func (f *Fiber) suspend(deadline time.Time, isCoalesced bool) {
	f.switchBack(suspension{deadline, isCoalesced})
}

// runUntilSuspended returns false if the fiber's function has returned. The coroutine is created here,
// on a worker, because one that is created on a locked thread can be resumed only on that thread.
func (f *Fiber) runUntilSuspended() (suspension, bool) {
	if f.switchToFiber == nil {
		f.switchToFiber, _ = iter.Pull(func(yield func(suspension) bool) {
			defer close(f.finished)
			f.switchBack = yield
			f.body()
		})
	}
	f.isResumed.Swap(false) // A swap, to observe the writes before a Resume that took no lock.
	return f.switchToFiber()
}
