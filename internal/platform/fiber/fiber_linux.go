package fiber

import (
	"sync/atomic"
	"time"
)

type schedulingState struct {
	// isResumed is set by Resume, and cleared before the fiber runs.
	isResumed atomic.Bool
	// simulated is nil in a server.
	simulated *SimulatedThread

	// Guarded by scheduler.mutex.
	isSuspended bool
	next        *Fiber     // in the run queue
	timers      *timerHeap // that holds the fiber, or nil
	timerIndex  int
	deadline    time.Duration
	// queueTime is when the fiber became runnable, and ordinaryWork is that of the run queue then.
	queueTime, ordinaryWork time.Duration
	// expectedDuration is a decaying maximum of busyDuration, up to workPerWorker.
	expectedDuration time.Duration
	// busyDuration is its run time since it last had nothing to do. excessDuration is its recent run time less its idle time.
	busyDuration, excessDuration, runEndTime time.Duration

	// Owned by the worker that runs the fiber.
	body      func()
	coroutine *coroutine // nil unless a call of body is in progress
}

// suspension is what a fiber waits for, besides Resume.
type suspension struct {
	deadline    time.Time
	isCoalesced bool
}

// Start runs body on the fiber. It may be called once.
func (f *Fiber) Start(body func()) {
	if f.simulated != nil {
		f.simulated.resumeFiber(f, body)
		return
	}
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
	if f.simulated != nil {
		f.simulated.resumeFiber(f, nil)
		return
	}
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !f.isOrdinary() {
		s.readClockLocked() // The caller may have run since the last reading, which limits the rate of wake-ups.
	}
	s.resumeLocked(f)
}

// GetQueueDelay returns how long the oldest runnable ordinary fiber, and the oldest backlogged one, have waited for a thread.
func GetQueueDelay() (ordinary, backlogged time.Duration) {
	if getSimulatedThread != nil {
		return getSimulatedThread().getQueueDelay()
	}
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runnable.getDelays(s.readClockLocked())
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
	f.coroutine.switchBack(suspension{deadline, isCoalesced})
}
