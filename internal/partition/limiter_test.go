package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
)

// modelRate is one site's operations in a millisecond at three shares of the booking workload.
const modelRate = 47

// modelSecond describes one second of runLoopModel.
type modelSecond struct {
	answeredCount, shedCount int
	highestLatency           time.Duration
}

// runLoopModel offers modelRate operations of 3 keys in each step of 1 ms. An operation is executable 150 ms after its start,
// and a step executes getCapacity of them.
func runLoopModel(getCapacity func(now time.Duration) int) (seconds [10]modelSecond) {
	type started struct{ arrivalTime, commitTime time.Duration }
	var a admission
	var inFlight []started
	compiled, arrived := command.Operation{Keys: make([]order.KeyHash, 3)}, make([]submission, modelRate)
	for now := time.Duration(0); int(now/time.Second) < len(seconds); now += time.Millisecond {
		second := &seconds[now/time.Second]
		for index := range arrived {
			arrived[index] = submission{session: operation.Session{Number: uint64(index)}, operation: compiled}
		}
		a.admitOperations(now, arrived,
			func(s *submission) { inFlight = append(inFlight, started{s.arrivalTime, now + 150*time.Millisecond}) },
			func(*submission) { second.shedCount++ })
		hasWork := func() bool { return len(inFlight) > 0 && inFlight[0].commitTime <= now }
		executedCount, capacity := 0, getCapacity(now)
		for ; executedCount < capacity && hasWork(); executedCount++ {
			second.highestLatency, inFlight = max(second.highestLatency, now-inFlight[0].arrivalTime), inFlight[1:]
			a.finishRequest(compiled.GetCost())
		}
		second.answeredCount += executedCount
		a.recordStep(now, now+time.Duration(executedCount)*time.Millisecond/time.Duration(capacity), hasWork(), 0)
		a.adjustLimit(a.isShedding(now), func(delay time.Duration) (_, _ time.Duration) { return delay, delay }, func() time.Duration { return 0 })
	}
	return seconds
}

func TestLoadBelowCapacityIsNotRefusedAtItsStartOrAfterASlowdown(t *testing.T) {
	const slowdownStart = 3 * time.Second
	for slowdownDuration, firstSecond := range map[time.Duration]int{0: 0, 400 * time.Millisecond: 0, time.Second: 6} {
		seconds := runLoopModel(func(now time.Duration) int {
			if now > slowdownStart && now < slowdownStart+slowdownDuration {
				return 10
			}
			return 60
		})
		if slices.ContainsFunc(seconds[firstSecond:], func(second modelSecond) bool { return second.shedCount > 0 }) {
			t.Errorf("after a slowdown of %v the seconds are %+v; expected no refusal from second %d", slowdownDuration, seconds, firstSecond)
		}
	}
}

func TestOverloadUsesTheCapacityAndCausesNoTimeout(t *testing.T) {
	for _, capacity := range []int{40, 10, 3} {
		seconds := runLoopModel(func(time.Duration) int { return capacity })
		for index, second := range seconds[1:] {
			if second.answeredCount < 850*capacity || second.highestLatency > 2*time.Second {
				t.Errorf("with capacity %d, second %d is %+v; expected 85%% of the capacity, within 2 s", capacity, index+1, second)
			}
		}
	}
}

func TestLoopThatIsBehindAdmitsOnlyWhatItCanFinish(t *testing.T) {
	const provenCost, baseLag = 1000, 100 * time.Millisecond
	l := limiter{inFlightCost: provenCost, slowStart: slowStart{limitOffset: baselineLimit}}
	for _, step := range []struct {
		duration, excessLag time.Duration
		expectedCost        int
	}{
		{time.Millisecond, 0, baselineLimit - provenCost},
		{2 * maxBusyPeriod, 2 * maxBusyPeriod, provenCost},
		{time.Second, time.Second, 0},
		{time.Millisecond, time.Second, baselineLimit - provenCost}, // The loop waits for a failed site.
	} {
		l.recordStep(l.lastStepEnd, l.lastStepEnd+step.duration, false, 0)
		if l.recordLag(baseLag + step.excessLag); l.getAvailableCost() != step.expectedCost {
			t.Errorf("after the step %+v the available cost is %d", step, l.getAvailableCost())
		}
	}
}
