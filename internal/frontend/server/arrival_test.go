package server

import (
	"testing"
	"time"
)

func TestArrivalTimeFollowsABacklogUntilItsInputIsRefused(t *testing.T) {
	const maxWait, readInterval, readsPerWindow = 2 * time.Second, 10 * time.Millisecond, maxUnreadBytes / arrivalMarkBytes
	var tracker arrivalTracker
	backlogStart := time.Unix(1, 0)
	now := backlogStart
	readInput := func(readCount int) (age time.Duration) {
		for range readCount {
			now = now.Add(readInterval)
			tracker.recordRead(arrivalMarkBytes, backlogStart, maxWait, func() time.Time { return now })
		}
		return now.Sub(tracker.arrivalTime)
	}
	for _, readCount := range []int{readsPerWindow, 1000} {
		if age, expected := readInput(readCount), readsPerWindow*readInterval; age != expected {
			t.Errorf("after %d more reads, the input is %v old; expected %v", readCount, age, expected)
		}
	}
	now = now.Add(maxWait)
	if age := readInput(4 * readsPerWindow); age < maxWait {
		t.Errorf("the input far behind a refused request is %v old; expected at least %v", age, maxWait)
	}
	backlogStart = now
	if age := readInput(1); age != readInterval {
		t.Errorf("the input of a new backlog is %v old; expected %v", age, readInterval)
	}
}

func TestPipelineAgesOnlyDuringItsFirstSlowRounds(t *testing.T) {
	for latency, expectedAges := range map[time.Duration][]time.Duration{
		progressAllowance / 2: {0, 0, 0},
		2 * progressAllowance: {progressAllowance, 2 * progressAllowance, 2 * progressAllowance, 0, 0},
	} {
		var tracker arrivalTracker
		now := time.Unix(1, 0)
		tracker.startBacklog(now)
		for round, expected := range expectedAges {
			now = now.Add(latency)
			tracker.recordProgress(tracker.arrivalTime, now)
			if age := now.Sub(tracker.arrivalTime); age != expected {
				t.Errorf("after round %d at a latency of %v, a request is %v old; expected %v", round, latency, age, expected)
			}
		}
	}
}

func TestInputThatArrivedDuringProgressKeepsThatProgress(t *testing.T) {
	const maxWait = 2 * time.Second
	var tracker arrivalTracker
	startTime := time.Unix(1, 0)
	tracker.startBacklog(startTime)
	now := startTime
	for now.Sub(startTime) < 2*maxWait {
		now = now.Add(progressAllowance / 2)
		tracker.recordProgress(tracker.arrivalTime, now)
	}
	tracker.recordRead(arrivalMarkBytes, startTime.Add(time.Millisecond), maxWait, func() time.Time { return now })
	if age := now.Sub(tracker.arrivalTime); age != 0 || tracker.isExpired {
		t.Errorf("the rest of the pipeline is %v old and isExpired is %t; expected 0 and false", age, tracker.isExpired)
	}
}

func TestWatchWaitAgesInputOnlyUpToItsTimeout(t *testing.T) {
	const timeout = defaultWatchTimeout
	for _, test := range []struct{ age, wait, expectedAge time.Duration }{
		{0, timeout / 2, timeout / 2}, {0, timeout, timeout}, {timeout / 2, timeout, timeout}, {2 * timeout, timeout, 2 * timeout},
	} {
		var tracker arrivalTracker
		tracker.startBacklog(time.Unix(1, 0))
		now := tracker.backlogStart.Add(test.age + test.wait)
		tracker.recordWatchWait(now.Add(-test.wait), now, timeout)
		if age := now.Sub(tracker.arrivalTime); age != test.expectedAge || tracker.watchWait != test.wait {
			t.Errorf("%+v: the age is %v, and watchWait is %v", test, age, tracker.watchWait)
		}
	}
}
