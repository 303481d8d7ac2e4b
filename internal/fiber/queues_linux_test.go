package fiber

import (
	"testing"
	"time"
)

func TestLowPriorityFibersRunLastButGetHalfOfTheTime(t *testing.T) {
	const runTime = maxPriorityRun / 10
	var queue priorityQueue
	for range 3 {
		queue.pushFiber(NewLowPriority(), 0, false)
		queue.pushFiber(New(), 0, false)
	}
	lowCount := 0
	for index := range 1000 {
		f := queue.popFiber()
		if f.priority == priorityLow {
			if lowCount++; index < 10 {
				t.Fatalf("a low-priority fiber had turn %d; expected the first 10 to go to the others", index)
			}
		}
		queue.recordRun(f, runTime)
		queue.pushFiber(f, time.Duration(index)*runTime, false)
	}
	if lowCount != 500 {
		t.Errorf("low-priority fibers had %d of 1000 turns; expected 500", lowCount)
	}
}
