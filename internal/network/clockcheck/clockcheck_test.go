package clockcheck

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/clock"
)

const (
	trueTime      = order.Timestamp(1_800_000_000 * time.Second)
	maxClockError = time.Millisecond
	oneWayDelay   = 60 * time.Millisecond
)

// testHost has the errors of a node's clocks at trueTime.
type testHost struct {
	wallError, monotonicError, protocolError, intervalError time.Duration
	isUnsynchronized, lacksSamples                          bool
}

func (h *testHost) newChecker(bound time.Duration) *Checker {
	return New(Dependencies{
		MaxClockError: bound, IsKernelSynchronized: func(time.Duration) bool { return !h.isUnsynchronized },
		TakeReadings: func() clock.Readings {
			interval := order.Interval{Earliest: trueTime.Add(h.intervalError - oneWayDelay), Latest: trueTime.Add(h.intervalError + oneWayDelay)}
			if h.lacksSamples {
				interval.Latest = 0
			}
			return clock.Readings{Monotonic: time.Hour + h.monotonicError, Wall: trueTime.Add(h.wallError), Protocol: trueTime.Add(h.protocolError), Interval: interval}
		},
	})
}

func TestBoundsContainTheTrueTimeAfterEachFault(t *testing.T) {
	const small, large = 4 * time.Millisecond, 300 * time.Millisecond
	for name, test := range map[string]struct {
		before, after            testHost
		expected, expectedToLast Doubt
	}{
		"no fault":              {},
		"small step ahead":      {after: testHost{wallError: small}},
		"small step back":       {after: testHost{wallError: -small}},
		"step within interval":  {after: testHost{wallError: 20 * time.Millisecond}, expected: DoubtStep, expectedToLast: DoubtStep},
		"large step back":       {after: testHost{wallError: -large}, expected: DoubtStep, expectedToLast: DoubtStep},
		"step of most clocks":   {after: testHost{wallError: large, intervalError: large}, expected: DoubtStep, expectedToLast: DoubtStep},
		"step of the median":    {after: testHost{wallError: -3 * small, protocolError: -3 * small}},
		"small correction":      {before: testHost{wallError: 3 * small}},
		"step of the others":    {after: testHost{intervalError: large}, expected: DoubtPeers, expectedToLast: DoubtPeers},
		"wrong from the start":  {before: testHost{wallError: 3 * small}, after: testHost{wallError: 3 * small}, expected: DoubtPeers, expectedToLast: DoubtPeers},
		"corrected by a step":   {before: testHost{wallError: large}, expected: DoubtStep},
		"suspend":               {after: testHost{monotonicError: -large, protocolError: -large, intervalError: -large}, expected: DoubtStep, expectedToLast: DoubtStep},
		"suspend, then a probe": {after: testHost{monotonicError: -large}, expected: DoubtStep},
		"no samples":            {after: testHost{lacksSamples: true}, expected: DoubtUncompared, expectedToLast: DoubtUncompared},
		"time daemon fails":     {after: testHost{isUnsynchronized: true}, expectedToLast: DoubtKernel},
		"time daemon recovers":  {before: testHost{isUnsynchronized: true}, expected: DoubtKernel},
	} {
		host := test.before
		checker := host.newChecker(maxClockError)
		host = test.after
		for _, expected := range []Doubt{test.expected, test.expectedToLast} {
			earliest, latest := checker.ReadBounds()
			if doubt := checker.GetDoubt(); doubt != expected || (latest == 0) != (expected != "") {
				t.Errorf("%s: the doubt is %q, with the upper end %d; expected %q", name, doubt, latest, expected)
			}
			if earliest > trueTime || latest != 0 && latest < trueTime {
				t.Errorf("%s: the bounds are %v and %v from the true time", name, earliest.Sub(trueTime), latest.Sub(trueTime))
			}
			checker.checkKernel()
			checker.adoptCorrection()
		}
	}
}

func TestNodeWithoutMaxClockErrorUsesItsInterval(t *testing.T) {
	checker := (&testHost{}).newChecker(0)
	if earliest, latest := checker.ReadBounds(); earliest != trueTime.Add(-oneWayDelay) || latest != 0 || checker.GetDoubt() != "" {
		t.Errorf("the bounds are %d and %d, with the doubt %q", earliest, latest, checker.GetDoubt())
	}
}
