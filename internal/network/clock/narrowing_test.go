package clock

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

// Two clocks step, the links of one of them become slow, and three sites stop and return. Meanwhile every
// majority includes the slow samples.
func TestSlowSamplesOfABareMajorityDoNotWidenTheInterval(t *testing.T) {
	const slowNode, extraDelay = 1, 100 * time.Millisecond
	for _, skew := range []time.Duration{largeSkew, -largeSkew, -400 * time.Millisecond, 50 * time.Millisecond} {
		t.Run(skew.String(), func(t *testing.T) {
			s := newRunningSimulation(t)
			var initialWidths [siteCount]time.Duration
			for id, node := range s.nodes {
				initialWidths[id] = node.interval.current.getWidth()
			}
			var maxGrowth time.Duration
			measureWidthsFor := func(duration time.Duration) {
				for range duration / simulatedStep {
					s.runFor(simulatedStep)
					for id := range config.NodeID(4) {
						if interval := s.nodes[id].readInterval(s.readClocks(id)); interval.IsClosed() {
							maxGrowth = max(maxGrowth, interval.Latest.Sub(interval.Earliest)-initialWidths[id])
						}
					}
				}
			}
			s.isQuiet = false
			s.getExtra = func(from, to config.NodeID) time.Duration {
				if from == slowNode || to == slowNode {
					return extraDelay
				}
				return 0
			}
			s.setWallSkews(0, skew, skew)
			measureWidthsFor(time.Second)
			s.stopNodes(4, 5, 6)
			measureWidthsFor(observationLifetime + time.Second)
			s.expectClosedIntervals()
			s.startNodes(4, 5, 6)
			measureWidthsFor(closingTime)
			if rateError := 2 * s.now / driftDivisor; maxGrowth > rateError {
				t.Errorf("an interval widened by %v; expected at most the rate error of %v", maxGrowth, rateError)
			}
		})
	}
}

// After a short freeze the holdover is too low, but still overlaps the interval.
func TestHoldoverOfAFrozenNodeDoesNotPreventConfirmation(t *testing.T) {
	for duration := 40 * time.Millisecond; duration < stepThreshold; duration += 40 * time.Millisecond {
		s := newRunningSimulation(t)
		s.stopNodes(4, 5, 6)
		s.runFor(observationLifetime)
		s.freezeNodes(duration, 1, 0)
		s.runFor(2 * closingTime)
		if age := s.nodes[0].readInterval(s.readClocks(0)).SampleAge; age > closingTime {
			t.Errorf("after a freeze of %v the last confirmation is %v old; expected at most %v", duration, age, closingTime)
		}
	}
}
