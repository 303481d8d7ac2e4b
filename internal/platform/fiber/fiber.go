// Package fiber runs a node's latency-critical goroutines on one thread, to avoid thread wake-ups.
//
// Waking a thread costs 20 to 30 microseconds in a virtual machine, and the Go scheduler wakes one for
// most hand-offs between goroutines and most system calls. A fiber is a coroutine of a process-wide
// scheduler with its own epoll instance and timer, so a hand-off is a stack switch, and one wake-up
// serves every socket and deadline that is ready. journal/design/wakeups.md has the measurements.
//
// Fibers need the same synchronization as goroutines: the scheduler runs them in parallel as soon as one
// thread has more work than fits between two polls. It notices a blocked fiber only after up to 80 ms, so a
// fiber should wait only through this package, apart from short critical sections. The first use raises GOMAXPROCS by one.
// On systems other than Linux a fiber is a goroutine.
package fiber

import (
	"sync"
	"sync/atomic"
	"time"
)

// PollInterval is the period at which a busy scheduler reads its sockets and expires coalesced
// deadlines. It bounds the latency that the batching adds to one input, unless SetBatchingInterval allows more.
const PollInterval = 500 * time.Microsecond

// Fiber runs one function. Any goroutine may call Start, Run, Wait and Resume; only the fiber itself
// may call the other methods. A suspension can end early, so callers check their condition in a loop.
type Fiber struct {
	schedulingState
	isUrgent, isPrioritized bool
	isBacklogged            bool
	shouldRestart           bool
	finished                chan struct{}
	isNextRunUrgent         atomic.Bool
	isDeprioritized         atomic.Bool
}

// New returns a fiber that is not started.
func New() *Fiber {
	return &Fiber{schedulingState: newSchedulingState(), finished: make(chan struct{})}
}

// NewUrgent returns a fiber that, when resumed, runs before the others that are runnable.
func NewUrgent() *Fiber {
	f := New()
	f.isUrgent = true
	return f
}

// NewPrioritized returns a fiber that runs in its turn, but overtakes the ordinary ones once those have delayed it by 2 ms.
func NewPrioritized() *Fiber {
	f := New()
	f.isPrioritized = true
	return f
}

// Run starts body on the fiber and waits until it returns. It must not be called from a fiber.
func (f *Fiber) Run(body func()) {
	f.Start(body)
	f.Wait()
}

// Wait blocks until the fiber finishes. It must not be called from a fiber.
func (f *Fiber) Wait() { <-f.finished }

// ResumeUrgently is like Resume, but the fiber's next run is that of an urgent one, or of a prioritized one while another of those is overdue.
func (f *Fiber) ResumeUrgently() {
	f.isNextRunUrgent.Store(true)
	f.Resume()
}

// SetDeprioritized makes an urgent or prioritized fiber queue as an ordinary one, from its next resumption.
func (f *Fiber) SetDeprioritized(isDeprioritized bool) { f.isDeprioritized.Store(isDeprioritized) }

// SetBacklogged states whether the work of an ordinary fiber is already late. When such fibers yield, they take turns in half of the
// run time, so that the other ordinary fibers do not wait for a round of theirs.
func (f *Fiber) SetBacklogged(isBacklogged bool) { f.isBacklogged = isBacklogged }

// Suspend waits for Resume.
func (f *Fiber) Suspend() { f.suspend(time.Time{}, false) }

// RestartAtResume must precede a return of the fiber's function. The fiber then does not finish, but waits
// for Resume without a stack, and calls the function again on one that is in the processor's cache.
func (f *Fiber) RestartAtResume() { f.shouldRestart = true }

// SuspendUntil waits for Resume or for deadline, with sub-millisecond precision. A zero deadline never expires.
func (f *Fiber) SuspendUntil(deadline time.Time) { f.suspend(deadline, false) }

// SuspendUntilCoalesced is like SuspendUntil, but may be up to one poll late, to share a wake-up.
func (f *Fiber) SuspendUntilCoalesced(deadline time.Time) { f.suspend(deadline, true) }

// Cond is a condition variable for one waiting fiber. Its zero value is ready for use.
type Cond struct {
	waiter atomic.Pointer[Fiber]
}

// Wait unlocks mutex, suspends f until Signal, and locks mutex again.
func (c *Cond) Wait(f *Fiber, mutex *sync.Mutex) { c.WaitUntil(f, mutex, time.Time{}) }

// WaitUntil is like Wait, but also returns at deadline, unless that is zero.
func (c *Cond) WaitUntil(f *Fiber, mutex *sync.Mutex, deadline time.Time) {
	c.waiter.Store(f)
	mutex.Unlock()
	f.SuspendUntil(deadline)
	mutex.Lock()
}

// Signal resumes the waiting fiber, if there is one.
func (c *Cond) Signal() {
	if c.waiter.Load() == nil {
		return
	}
	if waiter := c.waiter.Swap(nil); waiter != nil {
		waiter.Resume()
	}
}
