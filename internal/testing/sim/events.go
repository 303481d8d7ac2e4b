package sim

import (
	"container/heap"
	"math"
	"time"
)

type event struct {
	time   time.Duration
	number uint64 // breaks ties in the order of insertion
	action func()
}

// eventHeap implements heap.Interface.
type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].number < h[j].number
}
func (h *eventHeap) Push(pushed any) { *h = append(*h, pushed.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// eventQueue orders actions by simulated time.
type eventQueue struct {
	events     eventHeap
	lastNumber uint64
}

func (q *eventQueue) push(at time.Duration, action func()) {
	q.lastNumber++
	heap.Push(&q.events, &event{at, q.lastNumber, action})
}

func (q *eventQueue) pop() func() { return heap.Pop(&q.events).(*event).action }

// getNextTime returns the time of the first event, or the largest duration if there is none.
func (q *eventQueue) getNextTime() time.Duration {
	if len(q.events) == 0 {
		return math.MaxInt64
	}
	return q.events[0].time
}
