package fiber

import (
	"testing"
	"time"
)

func TestPrioritizedFiberWaitsBrieflyAndStarvesNoOrdinaryOne(t *testing.T) {
	var queue runQueue
	var now time.Duration
	for range 100 {
		queue.pushFiber(New(), now, false)
	}
	queue.pushFiber(NewPrioritized(), now, false)
	queue.pushFiber(NewPrioritized(), now, false)
	var actual string
	for range 12 {
		f, kind, duration := queue.popFiber(), "o", maxPrioritizedDelay/2
		if f.isPrioritized {
			kind, duration = "P", time.Second
		}
		actual, now = actual+kind, now+duration
		queue.recordRun(f, duration)
		queue.pushFiber(f, now, true)
	}
	if expected := "ooPPooPPooPP"; actual != expected {
		t.Errorf("the ordinary and prioritized fibers ran as %s; expected %s", actual, expected)
	}
}

func TestSaturatedFiberContinuesUntilOthersAreDelayed(t *testing.T) {
	var queue runQueue
	saturated, ordinary := NewPrioritized(), New()
	queue.recordRun(saturated, saturationDuration)
	queue.pushFiber(ordinary, 0, false)
	if queue.pushFiber(saturated, saturationDuration-1, true); queue.popFiber() != saturated {
		t.Fatal("the saturated fiber waits for an ordinary one that is not delayed")
	}
	if queue.pushFiber(saturated, saturationDuration, true); queue.popFiber() != ordinary {
		t.Error("the saturated fiber overtakes a delayed ordinary one")
	}
}

func TestBackloggedFibersShareHalfOfTheRunTime(t *testing.T) {
	var queue runQueue
	for range 100 {
		f := New()
		f.SetBacklogged(true)
		queue.pushFiber(f, 0, true)
	}
	queue.pushFiber(New(), 0, false)
	var actual string
	for range 12 {
		f, kind, duration := queue.popFiber(), "o", time.Millisecond
		if f.isBacklogged {
			kind, duration = "B", 3*time.Millisecond
		}
		actual += kind
		queue.recordRun(f, duration)
		queue.pushFiber(f, 0, true)
	}
	if expected := "oBoooBoooBoo"; actual != expected {
		t.Errorf("the ordinary and backlogged fibers ran as %s; expected %s", actual, expected)
	}
}

func TestUrgentlyResumedFiberWaitsOnlyForOverduePrioritizedOnes(t *testing.T) {
	var queue runQueue
	prioritized, resumed := NewPrioritized(), New()
	queue.pushFiber(prioritized, 0, false)
	for range 100 {
		queue.pushFiber(New(), 1, false)
	}
	resumed.isNextRunUrgent.Store(true)
	if queue.pushFiber(resumed, time.Second, false); queue.popFiber() != prioritized {
		t.Fatal("the overdue prioritized fiber does not run first")
	}
	if queue.recordRun(queue.popFiber(), maxPrioritizedDelay); queue.popFiber() != resumed {
		t.Errorf("the urgently resumed fiber waits for over %v of ordinary fibers", maxPrioritizedDelay)
	}
}

func TestDeprioritizedFiberOvertakesNoOrdinaryOne(t *testing.T) {
	for _, deprioritized := range []*Fiber{NewUrgent(), NewPrioritized()} {
		var queue runQueue
		queue.pushFiber(New(), 0, false)
		queue.pushFiber(New(), 0, false)
		deprioritized.SetDeprioritized(true)
		queue.pushFiber(deprioritized, 0, false)
		for index := range 3 {
			f := queue.popFiber()
			if queue.recordRun(f, maxPrioritizedDelay); (f == deprioritized) != (index == 2) {
				t.Errorf("run %d is out of order with isUrgent=%t; expected the deprioritized fiber last", index, deprioritized.isUrgent)
			}
		}
	}
}
