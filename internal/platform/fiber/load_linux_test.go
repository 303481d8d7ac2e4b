package fiber

import (
	"math"
	"testing"
	"time"
)

func TestBusyShareCountsRunsAndLateWakeUps(t *testing.T) {
	const millisecond = time.Millisecond
	var meter loadMeter
	var now time.Duration
	for _, phase := range []struct {
		name                          string
		runTime, sleepTime, wakeDelay time.Duration
		expectedShare                 float64
	}{
		{"idle processors", millisecond, 9 * millisecond, 0, 0.1},
		{"contention", millisecond, 2 * millisecond, 7 * millisecond, 0.8},
		{"one pause", 0, millisecond, time.Minute, 0},
		{"an interrupted sleep", millisecond, 9 * millisecond, -6 * millisecond, 0.25},
		{"saturation", 10 * millisecond, 0, 0, 1},
	} {
		for endTime := now + time.Second; now < endTime; {
			startTime := now + phase.runTime
			now = startTime + phase.sleepTime + phase.wakeDelay
			meter.addSleep(startTime, startTime+phase.sleepTime, now)
		}
		if share := meter.measureBusyShare(now); math.Abs(share-phase.expectedShare) > 0.01 {
			t.Errorf("%s: the busy share is %.2f; expected %.2f", phase.name, share, phase.expectedShare)
		}
	}
}
