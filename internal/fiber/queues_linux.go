package fiber

import (
	"container/heap"
	"math"
	"time"
)

// noDeadline is later than any deadline.
const noDeadline = time.Duration(math.MaxInt64)

// maxPriorityRun is how long other fibers may run while a low-priority one waits.
const maxPriorityRun = 2 * time.Millisecond

// priorityQueue holds the runnable fibers.
type priorityQueue struct {
	normal, low runQueue
	// lowPriorityDeficit is the time that normal fibers ran while a low-priority one waited, less the time
	// that low-priority ones ran since. From maxPriorityRun until it is zero, those run first.
	lowPriorityDeficit time.Duration
	isLowPriorityFirst bool
}

func (q *priorityQueue) isEmpty() bool { return q.normal.head == nil && q.low.head == nil }

func (q *priorityQueue) pushFiber(f *Fiber, now time.Duration, isFirst bool) {
	f.queueTime = now
	switch {
	case isFirst:
		q.normal.pushFront(f)
	case f.priority == priorityLow:
		q.low.pushBack(f)
	default:
		q.normal.pushBack(f)
	}
}

func (q *priorityQueue) popFiber() *Fiber {
	if next := q.normal.head; next == nil || q.isLowPriorityFirst && q.low.head != nil {
		return q.low.popFront()
	}
	return q.normal.popFront()
}

// recordRun accounts for a run of f that has ended.
func (q *priorityQueue) recordRun(f *Fiber, duration time.Duration) {
	switch {
	case q.low.head == nil:
		q.lowPriorityDeficit = 0
	case f.priority == priorityLow:
		q.lowPriorityDeficit = max(q.lowPriorityDeficit-duration, 0)
	default:
		q.lowPriorityDeficit += duration
	}
	q.isLowPriorityFirst = q.lowPriorityDeficit >= maxPriorityRun || q.isLowPriorityFirst && q.lowPriorityDeficit > 0
}

func (q *priorityQueue) getDelay(now time.Duration) time.Duration {
	if q.low.head == nil {
		return 0
	}
	return now - q.low.head.queueTime
}

// runQueue is a linked list of runnable fibers. It holds a fiber at most once.
type runQueue struct {
	head, tail *Fiber
}

func (q *runQueue) pushBack(f *Fiber) {
	if q.head == nil {
		q.head = f
	} else {
		q.tail.next = f
	}
	q.tail = f
}

func (q *runQueue) pushFront(f *Fiber) {
	if q.head == nil {
		q.tail = f
	}
	q.head, f.next = f, q.head
}

func (q *runQueue) popFront() *Fiber {
	f := q.head
	q.head, f.next = f.next, nil
	return f
}

// timerHeap orders suspended fibers by deadline. It implements heap.Interface.
type timerHeap []*Fiber

func (h *timerHeap) getEarliestDeadline() time.Duration {
	if len(*h) == 0 {
		return noDeadline
	}
	return (*h)[0].deadline
}

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *timerHeap) Swap(i, j int) {
	fibers := *h
	fibers[i], fibers[j] = fibers[j], fibers[i]
	fibers[i].timerIndex, fibers[j].timerIndex = i, j
}

func (h *timerHeap) Push(element any) {
	f := element.(*Fiber)
	f.timers, f.timerIndex = h, len(*h)
	*h = append(*h, f)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h, f.timers = nil, (*h)[:last], nil
	return f
}

func (f *Fiber) cancelTimer() {
	if f.timers != nil {
		heap.Remove(f.timers, f.timerIndex)
	}
}
