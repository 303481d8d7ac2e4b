package fiber

import (
	"container/heap"
	"math"
	"time"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

// noDeadline is later than any deadline.
const noDeadline = time.Duration(math.MaxInt64)

// fiberList is a linked list of runnable fibers. It holds a fiber at most once.
type fiberList struct {
	head, tail *Fiber
}

func (q *fiberList) isEmpty() bool { return q.head == nil }

// getDelay returns how long the first fiber has waited.
func (q *fiberList) getDelay(now time.Duration) time.Duration {
	if q.head == nil {
		return 0
	}
	return now - q.head.queueTime
}

func (q *fiberList) pushBack(f *Fiber) {
	if q.head == nil {
		q.head = f
	} else {
		q.tail.next = f
	}
	q.tail = f
}

func (q *fiberList) popFront() *Fiber {
	f := q.head
	q.head, f.next = f.next, nil
	cacheline.Prefetch(q.head)
	return f
}

// maxPrioritizedDelay is the run time of ordinary fibers after which a prioritized one overtakes the rest. With strict
// priority it would run more often, on smaller batches.
const maxPrioritizedDelay = 2 * time.Millisecond

// saturationDuration is the excessDuration of a saturated fiber, and the queue delay of saturated workers.
const saturationDuration = 2 * maxPrioritizedDelay

// runQueue holds the runnable fibers. It is first in, first out, except for urgent, delayed prioritized and backlogged ones.
type runQueue struct {
	urgent, prioritized, ordinary, backlogged fiberList
	// backloggedLead is the run time of the backlogged fibers less that of the other ordinary ones, since both are runnable.
	backloggedLead time.Duration
	// ordinaryWork is the total run time of ordinary fibers. Only that counts as a delay, so they cannot starve.
	ordinaryWork time.Duration
}

func (q *runQueue) isEmpty() bool {
	return q.urgent.isEmpty() && q.prioritized.isEmpty() && q.ordinary.isEmpty() && q.backlogged.isEmpty()
}

func (q *runQueue) getDelays(now time.Duration) (ordinary, backlogged time.Duration) {
	return q.ordinary.getDelay(now), q.backlogged.getDelay(now)
}

// pushFiber queues f. An urgent fiber that has yielded counts as prioritized. A saturated fiber
// bounds the node's throughput, so it counts as urgent while other workers keep up with the rest.
func (q *runQueue) pushFiber(f *Fiber, now time.Duration, hasYielded bool) {
	f.queueTime, f.ordinaryWork = now, q.ordinaryWork
	if !hasYielded {
		f.busyDuration, f.excessDuration = 0, max(f.excessDuration-(now-f.runEndTime), 0)
	}
	switch isUrgent := f.isNextRunUrgent.Load() && f.isNextRunUrgent.Swap(false); {
	case isUrgent && q.prioritized.getDelay(now) < maxPrioritizedDelay:
		q.urgent.pushBack(f)
	case isUrgent && f.isOrdinary():
		q.prioritized.pushBack(f)
	case f.isBacklogged && hasYielded:
		q.backlogged.pushBack(f)
	case f.isOrdinary():
		q.ordinary.pushBack(f)
	case f.isUrgent && !hasYielded,
		f.excessDuration >= saturationDuration && max(q.ordinary.getDelay(now), q.backlogged.getDelay(now)) < saturationDuration &&
			q.prioritized.getDelay(now) < workPerWorker:
		q.urgent.pushBack(f)
	default:
		q.prioritized.pushBack(f)
	}
}

func (q *runQueue) popFiber() *Fiber {
	list := &q.ordinary
	if q.ordinary.isEmpty() || q.backlogged.isEmpty() {
		q.backloggedLead = 0
	}
	if q.ordinary.isEmpty() || q.backloggedLead < 0 {
		list = &q.backlogged
	}
	switch prioritized, ordinary := q.prioritized.head, list.head; {
	case !q.urgent.isEmpty():
		return q.urgent.popFront()
	case ordinary == nil,
		prioritized != nil && (prioritized.queueTime < ordinary.queueTime || q.ordinaryWork-prioritized.ordinaryWork >= maxPrioritizedDelay):
		return q.prioritized.popFront()
	default:
		return list.popFront()
	}
}

func (q *runQueue) recordRun(f *Fiber, duration time.Duration) {
	f.excessDuration = min(f.excessDuration+duration, 2*saturationDuration)
	if f.busyDuration += duration; f.isOrdinary() {
		q.ordinaryWork += duration
		if f.isBacklogged {
			q.backloggedLead += duration
		} else {
			q.backloggedLead -= duration
		}
	}
}

func (f *Fiber) isOrdinary() bool { return !f.isUrgent && !f.isPrioritized || f.isDeprioritized.Load() }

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
