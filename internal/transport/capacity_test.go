package transport

import (
	"math"
	"testing"
	"time"
)

// limitedLink sends bytesPerStep in each step of a millisecond.
type limitedLink struct {
	capacityMeter
	now          time.Time
	bytesPerStep int
	totalSize    int64
	unsentSize   int
}

// runStep queues offeredSize bytes after the step's sample, and returns that sample.
func (l *limitedLink) runStep(getOfferedSize func(Capacity) int) Capacity {
	capacity := l.addSample(l.now, l.totalSize, l.unsentSize)
	offeredSize := getOfferedSize(capacity)
	l.totalSize += int64(offeredSize)
	l.now, l.unsentSize = l.now.Add(time.Millisecond), max(l.unsentSize+offeredSize-l.bytesPerStep, 0)
	return capacity
}

func TestBudgetFillsLinkAndKeepsQueueShort(t *testing.T) {
	const stepCount, maxOfferedSize = 5000, 768 << 10
	for _, bytesPerStep := range []int{400, 4000, 100_000} {
		link := limitedLink{now: time.Unix(1, 0), bytesPerStep: bytesPerStep}
		for range stepCount {
			link.runStep(func(capacity Capacity) int { return min(capacity.Budget, maxOfferedSize) })
		}
		sentSize, queueDelay := int(link.totalSize)-link.unsentSize, time.Duration(link.unsentSize/bytesPerStep)*time.Millisecond
		if sentSize < stepCount*bytesPerStep*95/100 || queueDelay > targetQueueDelay {
			t.Errorf("%d bytes a step: sent %d bytes with a queue of %v; expected 95%% of %d and at most %v",
				bytesPerStep, sentSize, queueDelay, stepCount*bytesPerStep, targetQueueDelay)
		}
	}
}

func TestLinkIsSaturatedOnlyWhileItsQueuePersists(t *testing.T) {
	link := limitedLink{now: time.Unix(1, 0), bytesPerStep: 1000}
	offerBytes := func(size int, duration time.Duration) (last Capacity) {
		for range duration / time.Millisecond {
			last = link.runStep(func(Capacity) int { return size })
		}
		return last
	}
	for _, phase := range []struct {
		offeredSize int
		duration    time.Duration
		expected    Capacity
	}{
		{1000, time.Second, Capacity{Budget: math.MaxInt}},
		{1100, slowStartDuration, Capacity{}},
		{1000, slowStartDuration, Capacity{IsSaturated: true}},
		{0, 2 * congestionMemory, Capacity{Budget: math.MaxInt}},
		{10_000, 100 * time.Millisecond, Capacity{IsSaturated: true}},
	} {
		if actual := offerBytes(phase.offeredSize, phase.duration); actual != phase.expected {
			t.Errorf("after %v at %d bytes a step the capacity is %+v; expected %+v", phase.duration, phase.offeredSize, actual, phase.expected)
		}
	}
}
