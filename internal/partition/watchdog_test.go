package partition

import (
	"testing"
	"time"
)

func TestWatchdogResignsOnlyAfterUninterruptedFailures(t *testing.T) {
	// Each character is the result of an attempt, half a timeout after the previous one.
	for results, expected := range map[string]int{"++++": 0, "--": 0, "--+--+--": 0, "---": 1, "-----": 1, "------": 2} {
		resignationCount, now := 0, time.Now()
		watchdog := Watchdog{resign: func() { resignationCount++ }}
		for _, result := range results {
			now = now.Add(jobFailureTimeout / 2)
			watchdog.RecordAttempt(now, result == '+')
		}
		if resignationCount != expected {
			t.Errorf("the results %s cause %d resignations; expected %d", results, resignationCount, expected)
		}
	}
}
