package fiber

import (
	"fmt"
	"iter"
	"runtime/debug"
)

// maxPooledCoroutines bounds the stacks that one worker keeps.
const maxPooledCoroutines = 64

// coroutine is a stack on which the functions of fibers run, one after another.
type coroutine struct {
	// body is nil once it has returned.
	body          func()
	switchToFiber func() (suspension, bool)
	switchBack    func(suspension) bool
	stop          func()
}

// coroutinePool holds one worker's unused coroutines. The latest is reused first, since its stack is in the
// processor's cache. A nil pool keeps none.
type coroutinePool []*coroutine

// takeCoroutine runs on a worker, because a coroutine that is created on a locked thread can be resumed only there.
func (p *coroutinePool) takeCoroutine() *coroutine {
	if p != nil && len(*p) > 0 {
		c := (*p)[len(*p)-1]
		*p = (*p)[:len(*p)-1]
		return c
	}
	c := new(coroutine)
	c.switchToFiber, c.stop = iter.Pull(func(yield func(suspension) bool) {
		defer addStackToPanic()
		for c.switchBack = yield; c.body != nil; yield(suspension{}) {
			c.body()
			c.body = nil
		}
	})
	return c
}

// addStackToPanic keeps the fiber's stack in a crash report, since iter.Pull repeats a panic on the worker's stack.
func addStackToPanic() {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
	}
}

func (p *coroutinePool) returnCoroutine(c *coroutine) {
	if p != nil && len(*p) < maxPooledCoroutines {
		*p = append(*p, c)
	} else {
		c.stop()
	}
}

func (p *coroutinePool) stopCoroutines() {
	for _, c := range *p {
		c.stop()
	}
}

// runUntilSuspended returns false if the fiber has finished.
func (f *Fiber) runUntilSuspended(pool *coroutinePool) (awaited suspension, isAlive bool) {
	defer func() { // A test's t.Fatal ends this goroutine too.
		if !isAlive {
			close(f.finished)
		}
	}()
	if f.coroutine == nil {
		f.coroutine = pool.takeCoroutine()
		f.coroutine.body, f.shouldRestart = f.body, false
	}
	f.isResumed.Swap(false) // A swap, to observe the writes before a Resume that took no lock.
	if awaited, _ = f.coroutine.switchToFiber(); f.coroutine.body != nil {
		return awaited, true
	}
	pool.returnCoroutine(f.coroutine)
	f.coroutine = nil
	return awaited, f.shouldRestart
}
