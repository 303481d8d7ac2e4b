package fiber

import (
	"container/heap"
	"context"
	"sync"
	"time"
)

// getSimulatedThread is nil in a server.
var getSimulatedThread func() *SimulatedThread

// SetSimulator has each fiber run on the thread that getThread returns to the goroutine that creates the fiber.
// It must precede the creation of any fiber.
func SetSimulator(getThread func() *SimulatedThread) { getSimulatedThread = getThread }

func newSchedulingState() schedulingState {
	if getSimulatedThread != nil {
		return schedulingState{simulated: getSimulatedThread()}
	}
	return schedulingState{}
}

// SimulatedThread runs fibers one at a time, in the scheduler's order. It waits only through package time, so it
// works under testing/synctest.
type SimulatedThread struct {
	start   time.Time
	wakeups chan struct{}

	mutex    sync.Mutex // replaces scheduler.mutex for the thread's fibers
	runnable runQueue
	timers   timerHeap
}

// NewSimulatedThread returns a thread that runs no fiber before Run.
func NewSimulatedThread() *SimulatedThread {
	return &SimulatedThread{start: time.Now(), wakeups: make(chan struct{}, 1)}
}

// Run passes each turn of a fiber to runTurn, which must call it and may sleep, until ctx ends.
func (t *SimulatedThread) Run(ctx context.Context, runTurn func(turn func())) {
	defer context.AfterFunc(ctx, t.wakeThread)()
	timeout := time.NewTimer(0)
	defer timeout.Stop()
	var f *Fiber
	var until suspension
	var isAlive bool
	turn := func() { until, isAlive = f.runUntilSuspended(nil) }
	for ctx.Err() == nil {
		var idleDuration time.Duration
		if f, idleDuration = t.takeFiber(); f == nil {
			timeout.Reset(min(idleDuration, time.Hour))
			select {
			case <-t.wakeups:
			case <-timeout.C:
			}
			continue
		}
		turnStart := time.Now()
		runTurn(turn)
		if isAlive {
			t.finishTurn(f, until, time.Since(turnStart))
		}
	}
}

// takeFiber returns a runnable fiber, or else the time until the next deadline.
func (t *SimulatedThread) takeFiber() (*Fiber, time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Since(t.start)
	for t.timers.getEarliestDeadline() <= now {
		t.queueLocked(t.timers[0], false)
	}
	if t.runnable.isEmpty() {
		return nil, t.timers.getEarliestDeadline() - now
	}
	return t.runnable.popFiber(), 0
}

func (t *SimulatedThread) finishTurn(f *Fiber, until suspension, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runnable.recordRun(f, duration)
	if f.isSuspended = true; f.isResumed.Load() {
		t.queueLocked(f, true)
	} else if !until.deadline.IsZero() {
		f.deadline = until.deadline.Sub(t.start)
		heap.Push(&t.timers, f)
	}
}

func (t *SimulatedThread) queueLocked(f *Fiber, hasYielded bool) {
	f.cancelTimer()
	f.isSuspended = false
	t.runnable.pushFiber(f, time.Since(t.start), hasYielded)
}

// resumeFiber starts f if body is not nil.
func (t *SimulatedThread) resumeFiber(f *Fiber, body func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if body != nil {
		f.body, f.isSuspended = body, true
	}
	if f.isSuspended {
		t.queueLocked(f, false)
		t.wakeThread()
	}
}

func (t *SimulatedThread) wakeThread() {
	select {
	case t.wakeups <- struct{}{}:
	default:
	}
}

func (t *SimulatedThread) getQueueDelay() (ordinary, backlogged time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.runnable.getDelays(time.Since(t.start))
}
