package clock

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

type memoryStore struct {
	bootTime, low, high time.Duration
	isStored            bool
}

func (m *memoryStore) LoadOffsets() (bootTime, low, high time.Duration, isStored bool) {
	return m.bootTime, m.low, m.high, m.isStored
}

func (m *memoryStore) StoreOffsets(bootTime, low, high time.Duration) {
	*m = memoryStore{bootTime, low, high, true}
}

func TestKnownErrorsOutlastTheRebootOfAnyNodeOfABareMajority(t *testing.T) {
	forEachWrongMinority(t, func(t *testing.T, skews []time.Duration) {
		for _, rebooted := range []config.NodeID{0, 3} { // a wrong clock and a right one
			s := newRunningSimulation(t)
			s.setWallSkews(skews...)
			s.runFor(closingTime)
			s.stopNodes(4, 5, 6, rebooted)
			s.runFor(2 * observationLifetime)
			s.nodes[rebooted].storedBound = 0
			s.startNodes(rebooted)
			s.runFor(startDuration)
			s.expectIntervals(2 * closedMargin)
		}
	})
}

func TestStepInABareMajorityDoesNotOpenTheInterval(t *testing.T) {
	forEachWrongMinority(t, func(t *testing.T, skews []time.Duration) {
		s := newRunningSimulation(t)
		s.stopNodes(4, 5, 6)
		s.runFor(2 * observationLifetime)
		s.setWallSkews(skews...)
		s.runFor(closingTime)
		s.expectIntervals(2 * closedMargin)
	})
}

func TestKnownErrorWithinTheAgreementWidthDelaysNoExpiry(t *testing.T) {
	for _, skew := range []time.Duration{400 * time.Millisecond, -400 * time.Millisecond} {
		s := newRunningSimulation(t)
		s.setWallSkews(skew, skew)
		s.stopNodes(4, 5, 6)
		s.runFor(3 * observationLifetime)
		s.expectClosedIntervals()
	}
}

func TestHoldoverOutlastsARestartOfEveryProcess(t *testing.T) {
	forEachWrongMinority(t, func(t *testing.T, skews []time.Duration) {
		for _, outage := range []time.Duration{5 * time.Second, time.Hour} {
			s := newRunningSimulation(t)
			var stores [4]memoryStore
			for id := range config.NodeID(len(stores)) {
				s.nodes[id].interval.saveHoldover(&stores[id], s.readClocks(id), bounds{s.now, s.now})
			}
			s.stopNodes(0, 1, 2, 3, 4, 5, 6)
			s.now += outage
			s.setWallSkews(skews...)
			drift := outage / driftDivisor
			s.prepareNode = func(id config.NodeID) {
				s.nodes[id].interval.loadHoldover(&stores[id], s.readClocks(id), bounds{s.now, s.now}.shiftBy(drift))
			}
			s.startNodes(0, 1, 2, 3)
			s.runFor(startDuration)
			s.expectIntervals(2*closedMargin + 2*drift)
		}
	})
}

// The stored holdovers are from a majority that was ahead, and close the interval of the first four sites at that time.
// The simulation checks that each interval contains the true time.
func TestFurtherSitesAreAwaitedAfterAReset(t *testing.T) {
	s := newSimulation(t)
	s.setWallSkews(followedSkew)
	s.prepareNode = func(id config.NodeID) {
		if id < majorityCount {
			s.nodes[id].wallSkew += time.Nanosecond // The simulation would reject the correction of an exact clock.
			storedOffset := time.Duration(initialWall) + followedSkew
			s.nodes[id].interval.loadHoldover(&memoryStore{0, storedOffset, storedOffset, true}, s.readClocks(id), bounds{s.now, s.now})
		}
	}
	s.startNodes(allNodes[:majorityCount]...)
	s.runFor(disagreementTimeout / 2)
	s.startNodes(allNodes[majorityCount:]...)
	s.runFor(closingTime)
	s.expectClosedIntervals()
}
