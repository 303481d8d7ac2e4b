package flowcontrol

import (
	"slices"
	"testing"
	"time"
)

// modelRate is one site's operations in a millisecond at three shares of the booking workload.
const modelRate = 47

// modelSecond describes one second of runLoopModel.
type modelSecond struct {
	answeredCount, refusedCount int
	highestLatency              time.Duration
}

func offerModelRate(int) int { return modelRate }

// runLoopModel offers getArrivalCount operations of modelCost in each step of 1 ms. An operation is executable 150 ms after
// its start, and a step executes getCapacity of them.
func runLoopModel(getArrivalCount func(unansweredCount int) int, getCapacity func(now time.Duration) int) (seconds [10]modelSecond) {
	const commitDelay = 150 * time.Millisecond
	d, unansweredCount := newDriver(), 0
	var commitTimes []time.Duration // of d.started
	for ; int(d.time/time.Second) < len(seconds); d.time += time.Millisecond {
		second, arrivalCount := &seconds[d.time/time.Second], getArrivalCount(unansweredCount)
		d.ServeQueue(d.time, false)
		for d.admitOperations(arrivalCount, modelRate, modelCost); len(commitTimes) < len(d.started); {
			commitTimes = append(commitTimes, d.time+commitDelay)
		}
		hasWork := func() bool { return len(commitTimes) > 0 && commitTimes[0] <= d.time }
		executedCount, capacity := 0, getCapacity(d.time)
		for ; executedCount < capacity && hasWork(); executedCount++ {
			second.highestLatency = max(second.highestLatency, d.time-d.started[0].ArrivalTime)
			d.releaseOperation(d.started[0], true)
			d.started, commitTimes = d.started[1:], commitTimes[1:]
		}
		second.answeredCount, second.refusedCount = second.answeredCount+executedCount, second.refusedCount+len(d.refused)
		unansweredCount, d.refused = unansweredCount+arrivalCount-executedCount-len(d.refused), nil
		step := Step{End: d.time + time.Duration(executedCount)*time.Millisecond/time.Duration(capacity), Lag: commitDelay, HasLag: true}
		if step.HasFinishedCycle, step.IsIdle = !hasWork(), !hasWork(); hasWork() {
			step.Lag += d.time - commitTimes[0]
		}
		d.finishStep(step)
	}
	return seconds
}

func TestLoadBelowCapacityIsNotRefusedAtItsStartOrAfterASlowdown(t *testing.T) {
	const slowdownStart = 3 * time.Second
	for slowdownDuration, firstSecond := range map[time.Duration]int{0: 0, 400 * time.Millisecond: 0, time.Second: 6} {
		seconds := runLoopModel(offerModelRate, func(now time.Duration) int {
			if now > slowdownStart && now < slowdownStart+slowdownDuration {
				return 10
			}
			return 60
		})
		if slices.ContainsFunc(seconds[firstSecond:], func(second modelSecond) bool { return second.refusedCount > 0 }) {
			t.Errorf("after a slowdown of %v the seconds are %+v; expected no refusal from second %d", slowdownDuration, seconds, firstSecond)
		}
	}
}

func TestOverloadUsesTheCapacityAndCausesNoTimeout(t *testing.T) {
	for _, capacity := range []int{40, 10, 3} {
		seconds := runLoopModel(offerModelRate, func(time.Duration) int { return capacity })
		for index, second := range seconds[1:] {
			if second.answeredCount < 850*capacity || second.highestLatency > 2*time.Second {
				t.Errorf("with capacity %d, second %d is %+v; expected 85%% of the capacity, within 2 s", capacity, index+1, second)
			}
		}
	}
}

// The queue reaches its limit in second 3.
func TestSlightOverloadKeepsNoLongQueueAfterItsFirstRefusal(t *testing.T) {
	seconds := runLoopModel(offerModelRate, func(time.Duration) int { return modelRate * 9 / 10 })
	if slices.ContainsFunc(seconds[4:], func(second modelSecond) bool { return second.highestLatency > 350*time.Millisecond }) {
		t.Errorf("the seconds are %+v; expected at most 350 ms from second 4", seconds)
	}
}

// The clients keep up to 0.8 s of work unanswered, and start at once or over several seconds.
func TestClosedLoopIsSlowedDownWithoutRefusals(t *testing.T) {
	const capacity = 20
	for _, concurrency := range []int{8000, 16_000} {
		for _, rampStepCount := range []int{1, 2000, 4000} {
			stepCount := 0
			seconds := runLoopModel(func(unansweredCount int) int {
				stepCount++
				return min(concurrency*min(stepCount, rampStepCount)/rampStepCount-unansweredCount, 100)
			}, func(time.Duration) int { return capacity })
			if slices.ContainsFunc(seconds[:], func(second modelSecond) bool { return second.refusedCount > 0 }) || seconds[9].answeredCount < 950*capacity {
				t.Errorf("with %d clients that start in %d ms, the seconds are %+v; expected no refusal, and 95%% of the capacity", concurrency, rampStepCount, seconds)
			}
		}
	}
}
