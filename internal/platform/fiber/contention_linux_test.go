package fiber

import (
	"testing"
	"time"
)

func TestBatchingIntervalFollowsContention(t *testing.T) {
	var meter contentionMeter
	var now, cpuTime time.Duration
	for _, phase := range []struct {
		name                                              string
		wakeCount                                         int
		wakeDelay, cpuPerSecond, minInterval, maxInterval time.Duration
	}{
		{"idle processors", 1000, 60 * time.Microsecond, 100 * time.Millisecond, 0, 0},
		{"one pause", 1, time.Minute, 100 * time.Millisecond, 0, 0},
		{"contention", 1000, 500 * time.Microsecond, 100 * time.Millisecond, 7 * time.Millisecond, 9 * time.Millisecond},
		{"contention of a busy process", 1000, 500 * time.Microsecond, 800 * time.Millisecond, 0, 2 * time.Millisecond},
		{"idle processors again", 1000, 60 * time.Microsecond, 100 * time.Millisecond, 0, 0},
	} {
		for range phase.wakeCount {
			meter.addWakeDelay(phase.wakeDelay)
		}
		now, cpuTime = now+time.Second, cpuTime+phase.cpuPerSecond
		meter.addCPUTime(now, cpuTime)
		if interval := meter.getBatchingInterval(); interval < phase.minInterval || interval > phase.maxInterval {
			t.Errorf("%s: the interval is %v; expected %v to %v", phase.name, interval, phase.minInterval, phase.maxInterval)
		}
	}
}
