package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFlushIsPacedForHalfOfItsPeriodAtMost(t *testing.T) {
	const stepCount = 200
	const workDuration = stepCount * flushStepDuration
	for _, test := range []struct {
		period, expectedDuration time.Duration
		isAwaited                bool
	}{
		{period: 5 * time.Second, expectedDuration: (1 + flushPauseFactor) * workDuration},
		{period: 1600 * time.Millisecond, expectedDuration: 800*time.Millisecond + workDuration/2},
		{period: 5 * time.Second, expectedDuration: workDuration, isAwaited: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			pacer := flushPacer{startTime: startTime.Add(-test.period), stepStartTime: startTime}
			if pacer.startPacing(startTime); test.isAwaited {
				pacer.endPacing()
			}
			for range stepCount {
				time.Sleep(flushStepDuration)
				for range rowsPerClockReading {
					pacer.countRow()
				}
			}
			if actual := time.Since(startTime); actual != test.expectedDuration {
				t.Errorf("%+v: the flush took %v", test, actual)
			}
		})
	}
}
