package flowcontrol

import (
	"testing"
	"time"
)

func TestBacklogDelayCountsOnlyStandingWaitsForProcessors(t *testing.T) {
	const long, short = 100 * time.Millisecond, time.Millisecond / 2
	idle := Step{HasFinishedCycle: true, IsIdle: true, HasLag: true, Lag: 130 * time.Millisecond}
	for name, test := range map[string]struct {
		// changeStep returns the duration of the step with index, which starts at now.
		changeStep               func(step *Step, index int, now time.Duration) time.Duration
		minExpected, maxExpected time.Duration
	}{
		"long steps":                    {func(*Step, int, time.Duration) time.Duration { return long }, long * 9 / 10, long * 11 / 10},
		"connections wait for a thread": {func(s *Step, _ int, _ time.Duration) time.Duration { s.RunQueueDelay = long; return short }, long, long + 2*short},
		"starved connections":           {func(s *Step, _ int, _ time.Duration) time.Duration { s.RunQueueDelay = time.Minute; return short }, maxRunQueueDelay, maxRunQueueDelay + 2*short},
		"short steps that fall behind": {func(s *Step, index int, now time.Duration) time.Duration {
			if index > 0 {
				s.HasFinishedCycle, s.IsIdle, s.Lag = false, false, s.Lag+now/4
			}
			return short
		}, 400 * time.Millisecond, 500 * time.Millisecond},
		"busy at a level lag": {func(s *Step, index int, _ time.Duration) time.Duration {
			s.HasFinishedCycle, s.IsIdle = index == 0, index == 0
			return short
		}, 0, short},
		"wait for other sites": {func(s *Step, _ int, now time.Duration) time.Duration { s.Lag += now; return short }, 0, short},
		"a preemption in each 100 ms": {func(_ *Step, index int, _ time.Duration) time.Duration {
			if index%48 == 0 {
				return 30 * time.Millisecond
			}
			return short
		}, 0, short},
	} {
		var meter DelayMeter
		for index, now := 0, time.Duration(0); now < 2*time.Second; index++ {
			step := idle
			step.Start, step.End = now, now+test.changeStep(&step, index, now)
			meter.RecordStep(step)
			now = step.End + time.Millisecond
		}
		if delay := meter.GetDelay(); delay < test.minExpected || delay > test.maxExpected {
			t.Errorf("%s: the delay is %v; expected %v to %v", name, delay, test.minExpected, test.maxExpected)
		}
	}
}
