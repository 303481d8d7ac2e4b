package fiber

import (
	"container/heap"
	"math"
	"time"
)

// noDeadline is later than any deadline.
const noDeadline = time.Duration(math.MaxInt64)

// runQueue is a linked list of runnable fibers. It holds a fiber at most once.
type runQueue struct {
	head, tail *Fiber
}

func (q *runQueue) isEmpty() bool { return q.head == nil }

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
