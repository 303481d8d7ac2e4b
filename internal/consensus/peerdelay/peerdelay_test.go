package peerdelay

import (
	"testing"
	"time"
)

const (
	millisecond   = time.Millisecond
	flushInterval = 5 * millisecond
)

// flusher drives a StallMeter.
type flusher struct {
	StallMeter
	now time.Duration
}

func (f *flusher) runFor(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += flushInterval {
		f.RecordFlush(f.now, f.now+flushInterval, time.Hour)
	}
}

func runStutter(pause, period time.Duration, pauseCount int) *flusher {
	f := &flusher{now: time.Hour}
	f.runFor(time.Second)
	for range pauseCount {
		f.now += pause
		f.runFor(period - pause)
	}
	return f
}

func TestStallMeterReportsRecurringStalls(t *testing.T) {
	for name, test := range map[string]struct {
		pause, period                 time.Duration
		pauseCount                    int
		expectedTail, expectedLongest time.Duration
	}{
		"none":                 {0, time.Second, 5, 0, 0},
		"single":               {5 * time.Second, 6 * time.Second, 1, 0, 0},
		"frequent":             {200 * millisecond, time.Second, 3, 190 * millisecond, 200 * millisecond},
		"rare":                 {200 * millisecond, 10 * time.Second, 2, 120 * millisecond, 200 * millisecond},
		"below the percentile": {20 * millisecond, 10 * time.Second, 3, 0, 20 * millisecond},
		"longer than a window": {2 * time.Second, 3 * time.Second, 2, 1985 * millisecond, 2 * time.Second},
		"beyond the horizon":   {time.Minute, 61 * time.Second, 2, 0, 0},
	} {
		f := runStutter(test.pause, test.period, test.pauseCount)
		if stalls := f.GetStalls(); stalls.Tail != test.expectedTail || stalls.Longest != test.expectedLongest {
			t.Errorf("%s: got %+v, expected the tail %v and the longest stall %v", name, stalls, test.expectedTail, test.expectedLongest)
		}
		if f.runFor((longHorizon + 1) * Window); f.GetStalls() != (Stalls{}) {
			t.Errorf("%s: got %+v after the long horizon, expected no stalls", name, f.GetStalls())
		}
	}
}

func TestMeanIsTheWaitAtARandomInstant(t *testing.T) {
	const pause, period = 50 * millisecond, Window / 5
	if mean, expected := runStutter(pause, period, 20).GetStalls().Mean, pause/4; (mean - expected).Abs() > expected/4 {
		t.Errorf("the mean is %v, expected about %v", mean, expected)
	}
}

func TestEstimatorForgetsTransitAfterTwoWindows(t *testing.T) {
	var e Estimator
	e.AddTransit(0, 300*millisecond)
	for index, expectedHighest := range []time.Duration{300 * millisecond, 300 * millisecond, 40 * millisecond} {
		e.AddTransit(time.Duration(index)*(Window+1), 40*millisecond)
		if expected := (Range{40 * millisecond, expectedHighest}); e.GetTransit() != expected {
			t.Errorf("window %d: got %v, expected %v", index, e.GetTransit(), expected)
		}
	}
}

func TestClockErrorCancelsInRoundTripAndRelay(t *testing.T) {
	const ownSite, source, peerClockLead = 0, 2, time.Minute
	var e Estimator
	var report Report
	report.Transits[ownSite], report.Transits[source] = 30*millisecond+peerClockLead, 10*millisecond+peerClockLead
	e.AddTransit(0, 40*millisecond-peerClockLead)
	e.SetReport(&report, ownSite)
	if roundTrip, relayed := e.GetRoundTrip(), e.GetRelayedTransit(source); roundTrip != 70*millisecond || relayed != 50*millisecond {
		t.Errorf("got the round trip %v and the relayed transit %v, expected 70ms and 50ms", roundTrip, relayed)
	}
}
