package clock

import (
	"testing"
	"time"
)

const (
	// fastSlewDivisor gives the default maxslewrate of chrony.
	fastSlewDivisor = 12
	partPerMillion  = time.Microsecond // in a second
)

// slewClocks moves the first slewedCount clocks by offset, and checks that the intervals stay closed around the true time.
func (s *simulation) slewClocks(offset time.Duration, slewedCount int) {
	s.t.Helper()
	s.isMajorityWrong = true
	duration := offset.Abs() * fastSlewDivisor
	for id := range slewedCount {
		s.nodes[id].slewPerStep = offset / (duration / simulatedStep)
	}
	for range duration / slewSampleInterval {
		s.runFor(slewSampleInterval)
		s.expectIntervals(closedMargin + s.now/followedSlewDivisor)
	}
	for id := range slewedCount {
		s.nodes[id].slewPerStep = 0
	}
	s.runFor(closingTime)
}

func TestFastSlewOfMostClocksExpiresNothingEarly(t *testing.T) {
	for _, offset := range []time.Duration{5 * time.Second, -5 * time.Second} {
		for _, slewedCount := range []int{siteCount/2 + 1, siteCount} {
			s := newRunningSimulation(t)
			s.slewClocks(offset, slewedCount)
			s.expectSteps(0, offset)
			s.slewClocks(-offset, slewedCount)
			s.expectSteps(0, 0)
			s.expectUnixTime()
		}
	}
}

func TestSlewEndsWithAStepBackOrAnAcceptance(t *testing.T) {
	const offset = 3 * time.Second
	s := newRunningSimulation(t)
	s.slewClocks(offset, siteCount)
	s.stepWallClocks(-offset, siteCount)
	s.expectSteps(0, 0)
	s.slewClocks(offset, siteCount)
	s.acceptTime()
	s.expectSteps(offset, 0)
	s.expectClosedIntervals()
}

func TestSlewOfAMinorityOrOfALeapSecondIsNotPending(t *testing.T) {
	for offset, slewedCount := range map[time.Duration]int{5 * time.Second: siteCount / 2, time.Second: siteCount, -time.Second: siteCount} {
		s := newRunningSimulation(t)
		s.slewClocks(offset, slewedCount)
		s.expectSteps(0, 0)
	}
}

// Beside the largest frequency correction, each day of three years has an offset of a second, at the rate of a smear, ntpd or chrony.
func TestOrdinaryClockDisciplineIsFollowed(t *testing.T) {
	const day = 24 * time.Hour
	for _, frequency := range []time.Duration{500 * partPerMillion, -500 * partPerMillion} {
		var e estimator
		var monotonic, totalSlew time.Duration
		advanceClocks := func(duration, offset time.Duration) {
			const sampleCount = 12
			for range sampleCount {
				change := (duration/time.Second*frequency + offset) / sampleCount
				monotonic, totalSlew = monotonic+duration/sampleCount+change, totalSlew+change
				if e.observeSlew(monotonic, totalSlew); e.compensation != 0 {
					t.Fatalf("at %v the compensation is %v; expected 0", monotonic, e.compensation)
				}
			}
		}
		for index := range 3 * 365 {
			duration := []time.Duration{17 * time.Hour, 2000 * time.Second, fastSlewDivisor * time.Second}[index%3]
			advanceClocks(duration, []time.Duration{time.Second, -time.Second}[index%2])
			if advanceClocks(day-duration, 0); e.slew.excess != 0 {
				t.Fatalf("after day %d the excess is %v; expected 0", index, e.slew.excess)
			}
		}
	}
}

func TestSampleOfTheSlewDoesNotLowerTheMonotonicClock(t *testing.T) {
	var e estimator
	before := e.slew.convertMonotonic(slewSampleInterval - 1)
	e.observeSlew(slewSampleInterval, slewSampleInterval/fastSlewDivisor)
	if after := e.slew.convertMonotonic(slewSampleInterval); after < before {
		t.Errorf("the monotonic clock went from %v to %v", before, after)
	}
}
