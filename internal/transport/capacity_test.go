package transport

import (
	"math"
	"testing"
	"time"
)

// modelLink sends bytesPerStep in each step of a millisecond. With isQueuedInNetwork the socket takes everything,
// and the excess waits in a router.
type modelLink struct {
	capacityMeter
	bytesPerStep      int
	baseRoundTrip     time.Duration
	isQueuedInNetwork bool
	lossShare         float64

	stepCount         int
	totalSize         int64
	retransmittedSize int64
	queueSize         int
	// forwardedSizes has what left the queue in each step of the last baseRoundTrip.
	forwardedSizes []int
}

func (l *modelLink) getQueueDelay() time.Duration {
	return time.Duration(l.queueSize/l.bytesPerStep) * time.Millisecond
}

func (l *modelLink) getState() socketState {
	state := socketState{unsentSize: l.queueSize, roundTrip: l.baseRoundTrip, retransmittedSize: l.retransmittedSize}
	if l.isQueuedInNetwork {
		state.unsentSize, state.unacknowledgedSize, state.roundTrip = 0, l.queueSize, l.baseRoundTrip+l.getQueueDelay()
	}
	for _, size := range l.forwardedSizes {
		state.unacknowledgedSize += size
	}
	return state
}

// runSteps offers up to offeredSize bytes in each step. It returns the last sample, and the bytes that left the queue.
func (l *modelLink) runSteps(duration time.Duration, offeredSize int, obeysBudget bool) (last Capacity, forwardedSum int) {
	for range duration / time.Millisecond {
		l.stepCount++
		last = l.addSample(time.UnixMilli(int64(l.stepCount)), l.totalSize, l.getState())
		addedSize := offeredSize
		if obeysBudget {
			addedSize = min(offeredSize, last.Budget)
		}
		forwardedSize := min(l.queueSize+addedSize, l.bytesPerStep)
		l.totalSize += int64(addedSize)
		l.retransmittedSize += int64(l.lossShare * float64(forwardedSize))
		l.queueSize += addedSize - forwardedSize
		forwardedSum += forwardedSize
		l.forwardedSizes = append(l.forwardedSizes, forwardedSize)
		l.forwardedSizes = l.forwardedSizes[max(len(l.forwardedSizes)-int(l.baseRoundTrip/time.Millisecond), 0):]
	}
	return last, forwardedSum
}

func TestBudgetFillsLinkAndKeepsQueueShort(t *testing.T) {
	const roundTrip, measuredStepCount = 100 * time.Millisecond, 3000
	for name, link := range map[string]modelLink{
		"slow socket":  {bytesPerStep: 400},
		"fast socket":  {bytesPerStep: 100_000},
		"large router": {bytesPerStep: 400, isQueuedInNetwork: true},
		"lossy router": {bytesPerStep: 4000, isQueuedInNetwork: true, lossShare: 0.1},
	} {
		link.baseRoundTrip = roundTrip
		link.runSteps(3*time.Second, 2*link.bytesPerStep, true)
		_, forwardedSum := link.runSteps(measuredStepCount*time.Millisecond, 2*link.bytesPerStep, true)
		if capacity := measuredStepCount * link.bytesPerStep; forwardedSum < capacity*9/10 || link.getQueueDelay() > 2*targetQueueDelay {
			t.Errorf("%s: sent %d bytes with a queue of %v; expected 90%% of %d and at most %v",
				name, forwardedSum, link.getQueueDelay(), capacity, 2*targetQueueDelay)
		}
	}
}

func TestLongerRouteOrRandomLossLeavesNoLimit(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip, adaptation time.Duration
		lossShare             float64
	}{
		"doubled round trip":  {roundTrip: 200 * time.Millisecond},
		"fourfold round trip": {roundTrip: 400 * time.Millisecond, adaptation: 5 * time.Second},
		"random loss":         {roundTrip: 100 * time.Millisecond, lossShare: 0.1},
	} {
		link := modelLink{bytesPerStep: 10_000, baseRoundTrip: 100 * time.Millisecond}
		link.runSteps(time.Second, 1000, true)
		link.baseRoundTrip, link.lossShare = test.roundTrip, test.lossShare
		link.runSteps(test.adaptation, 1000, true)
		if last, forwardedSum := link.runSteps(time.Second, 1000, true); last.Budget != math.MaxInt || forwardedSum != 1000*1000 {
			t.Errorf("%s: sent %d bytes, and the capacity is %+v; expected all and no limit", name, forwardedSum, last)
		}
	}
}

func TestLinkIsSaturatedOnlyWhileItsQueuePersists(t *testing.T) {
	link := modelLink{bytesPerStep: 1000}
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
		if actual, _ := link.runSteps(phase.duration, phase.offeredSize, false); actual != phase.expected {
			t.Errorf("after %v at %d bytes a step the capacity is %+v; expected %+v", phase.duration, phase.offeredSize, actual, phase.expected)
		}
	}
}
