package timer

import (
	"slices"
	"testing"
	"time"
)

func TestSleeperReachesDeadlineUnlessClosed(t *testing.T) {
	sleeper := NewSleeper()
	deadline := time.Now().Add(2 * time.Millisecond)
	if !sleeper.SleepUntil(deadline) || time.Now().Before(deadline) {
		t.Error("SleepUntil returned before its deadline")
	}
	time.AfterFunc(time.Millisecond, sleeper.Close)
	if sleeper.SleepUntil(time.Now().Add(time.Hour)) {
		t.Error("SleepUntil returned true after Close")
	}
}

func BenchmarkWakeupDelay(b *testing.B) {
	sleeper := NewSleeper()
	defer sleeper.Close()
	for name, sleep := range map[string]func(time.Duration){
		"runtime": time.Sleep,
		"sleeper": func(duration time.Duration) { sleeper.SleepUntil(time.Now().Add(duration)) },
	} {
		b.Run(name, func(b *testing.B) {
			var wakeupDelays []time.Duration
			for b.Loop() {
				duration := time.Duration(500+len(wakeupDelays)*37%2000) * time.Microsecond
				start := time.Now()
				sleep(duration)
				wakeupDelays = append(wakeupDelays, time.Since(start)-duration)
			}
			slices.Sort(wakeupDelays)
			b.ReportMetric(float64(wakeupDelays[len(wakeupDelays)/2].Microseconds()), "p50-late-us")
			b.ReportMetric(float64(wakeupDelays[len(wakeupDelays)*99/100].Microseconds()), "p99-late-us")
		})
	}
}
