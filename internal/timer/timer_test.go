package timer

import (
	"slices"
	"testing"
	"time"
)

func TestTimerNeverExpiresEarly(t *testing.T) {
	timer := New()
	defer timer.Close()
	for index := range 300 {
		duration := time.Duration(index-10) * 3 * time.Microsecond
		start := time.Now()
		timer.Reset(duration)
		<-timer.C
		if elapsed := time.Since(start); elapsed < duration {
			t.Fatalf("timer of %v expired after %v", duration, elapsed)
		}
	}
}

func TestResetDiscardsEarlierExpiration(t *testing.T) {
	timer := New()
	defer timer.Close()
	timer.Reset(0)
	for len(timer.C) == 0 {
		time.Sleep(time.Millisecond)
	}
	timer.Reset(time.Hour)
	select {
	case <-timer.C:
		t.Fatal("received the expiration from before Reset")
	case <-time.After(10 * time.Millisecond):
	}
	timer.Reset(time.Millisecond)
	<-timer.C
}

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

func BenchmarkLateness(b *testing.B) {
	timer, sleeper := New(), NewSleeper()
	defer timer.Close()
	defer sleeper.Close()
	for name, sleep := range map[string]func(time.Duration){
		"runtime": time.Sleep,
		"timer":   func(duration time.Duration) { timer.Reset(duration); <-timer.C },
		"sleeper": func(duration time.Duration) { sleeper.SleepUntil(time.Now().Add(duration)) },
	} {
		b.Run(name, func(b *testing.B) {
			var latenesses []time.Duration
			for b.Loop() {
				duration := time.Duration(500+len(latenesses)*37%2000) * time.Microsecond
				start := time.Now()
				sleep(duration)
				latenesses = append(latenesses, time.Since(start)-duration)
			}
			slices.Sort(latenesses)
			b.ReportMetric(float64(latenesses[len(latenesses)/2].Microseconds()), "p50-late-us")
			b.ReportMetric(float64(latenesses[len(latenesses)*99/100].Microseconds()), "p99-late-us")
		})
	}
}
