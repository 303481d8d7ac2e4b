package transport

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/fiber"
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

func TestLongerRouteOrRandomLossDoesNotLimitTheRate(t *testing.T) {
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
		if last, forwardedSum := link.runSteps(time.Second, 1000, true); last.Budget < 100*1000 || forwardedSum != 1000*1000 {
			t.Errorf("%s: sent %d bytes, and the capacity is %+v; expected all and a budget of 100 steps", name, forwardedSum, last)
		}
	}
}

func TestLinkIsSaturatedOnlyWhileItsQueuePersists(t *testing.T) {
	link := modelLink{bytesPerStep: 1000}
	for _, phase := range []struct {
		offeredSize            int
		duration               time.Duration
		hasBudget, isSaturated bool
	}{
		{1000, time.Second, true, false},
		{1100, slowStartDuration, false, false},
		{1000, slowStartDuration, false, true},
		{0, 2 * congestionMemory, true, false},
		{10_000, 100 * time.Millisecond, false, true},
	} {
		if actual, _ := link.runSteps(phase.duration, phase.offeredSize, false); (actual.Budget > 0) != phase.hasBudget || actual.IsSaturated != phase.isSaturated {
			t.Errorf("after %v at %d bytes a step the capacity is %+v; expected a budget %t, saturation %t",
				phase.duration, phase.offeredSize, actual, phase.hasBudget, phase.isSaturated)
		}
	}
}

func TestBurstsThatAFastLinkDrainsAreNotSaturation(t *testing.T) {
	link := modelLink{bytesPerStep: 100_000}
	link.runSteps(time.Second, 10, false)
	for burstIndex := range 20 {
		link.runSteps(time.Millisecond, 5_000_000, false)
		for stepIndex := range 150 {
			if actual, _ := link.runSteps(time.Millisecond, 10, false); actual.IsSaturated {
				t.Fatalf("the link is saturated %d ms after burst %d, which takes 50 ms", stepIndex, burstIndex)
			}
		}
	}
}

func TestFirstBudgetIsSmallAndGrowsWithUse(t *testing.T) {
	const largeSize = 1 << 20
	link := modelLink{bytesPerStep: 2 * largeSize}
	first, _ := link.runSteps(time.Millisecond, largeSize, true)
	if later, _ := link.runSteps(8*time.Millisecond, largeSize, true); first.Budget > 32<<10 || later.Budget < largeSize {
		t.Errorf("the budget is %d, and 8 steps later %d; expected at most 32 KiB, and then at least %d", first.Budget, later.Budget, largeSize)
	}
}

func TestSampleIsExtrapolatedOnlyWhileNoQueueIsPossible(t *testing.T) {
	for name, test := range map[string]struct {
		unsentSize int
		age        time.Duration
		addedSize  int64
		isValid    bool
	}{
		"a small frame": {addedSize: 100, isValid: true},
		"a large frame": {addedSize: 10_000},
		"an old sample": {age: targetQueueDelay},
		"a queue":       {unsentSize: 1},
	} {
		var meter capacityMeter
		start := time.Unix(1, 0)
		sampled := meter.addSample(start, 0, socketState{unsentSize: test.unsentSize})
		capacity, isValid := meter.extrapolateSample(start.Add(test.age), test.addedSize)
		if isValid != test.isValid || isValid && capacity.Budget != sampled.Budget-int(test.addedSize) {
			t.Errorf("%s: extrapolateSample returns %+v and %t after %+v; expected %t", name, capacity, isValid, sampled, test.isValid)
		}
	}
}

func TestBacklogOfNewConnectionIsNotSaturation(t *testing.T) {
	s := newSender(backloggedSocket{})
	for _, age := range []time.Duration{slowStartDuration, 2 * newConnectionDuration} {
		if capacity, expected := s.measureCapacity(s.startTime.Add(age)), age > newConnectionDuration; capacity.WasSaturated != expected || capacity.Budget != 0 {
			t.Errorf("the capacity at age %v is %+v; expected no budget, and saturation %t", age, capacity, expected)
		}
	}
}

type backloggedSocket struct{ fiber.Socket }

func (backloggedSocket) Control(func(uintptr)) {}

func (backloggedSocket) GetSendState() (unsentSize, unacknowledgedSize int, roundTrip time.Duration) {
	return 1 << 20, 0, time.Millisecond
}
