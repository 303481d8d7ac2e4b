package clock

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	largeSkew = 2 * time.Hour
	// followedSkew opens an interval, but is not compensated.
	followedSkew = 900 * time.Millisecond
	// closingTime is the promised time from a majority of right clocks to closed intervals.
	closingTime = 2 * time.Second
	// closedMargin bounds the distance from the true time to each end of a closed interval. The longest one-way delay is 120 ms.
	closedMargin = 150 * time.Millisecond
	// startDuration suffices for every node of a majority to have an interval, closed or not.
	startDuration = disagreementTimeout + time.Second
)

// newRunningSimulation returns an idle cluster with right wall clocks, whose links are probed at the lowest rate.
func newRunningSimulation(t *testing.T) *simulation {
	s := newSimulation(t)
	s.isQuiet = true
	s.startAllNodes()
	s.runFor(8 * time.Second)
	return s
}

// setWallSkews sets the skews of the first nodes, and corrects the other wall clocks.
func (s *simulation) setWallSkews(skews ...time.Duration) {
	var allSkews [siteCount]time.Duration
	copy(allSkews[:], skews)
	for id, skew := range allSkews {
		s.nodes[id].wallSkew = skew
	}
}

func (s *simulation) stopNodes(ids ...config.NodeID) {
	for _, id := range ids {
		s.nodes[id].estimator, s.nodes[id].inbox = nil, [siteCount][]probeInFlight{}
	}
}

// expectIntervals checks that each running node that is not cut off knows both ends, within margin of the true time.
func (s *simulation) expectIntervals(margin time.Duration) {
	s.t.Helper()
	for id := range config.NodeID(siteCount) {
		if node := &s.nodes[id]; node.estimator != nil && !node.isCutOff {
			interval, trueTime := node.readInterval(s.readClocks(id)), initialWall.Add(s.now)
			if below, above := trueTime.Sub(interval.Earliest), interval.Latest.Sub(trueTime); max(below.Abs(), above.Abs()) > margin {
				s.t.Fatalf("at %v the interval of node %d is from %v before the true time to %v after it; expected at most %v", s.now, id, below, above, margin)
			}
		}
	}
}

func (s *simulation) expectClosedIntervals() {
	s.t.Helper()
	s.expectIntervals(closedMargin)
}

var wrongMinorities = map[string][]time.Duration{
	"one ahead":    {largeSkew},
	"one behind":   {-largeSkew},
	"two ahead":    {largeSkew, largeSkew},
	"two behind":   {-largeSkew, -largeSkew},
	"both ways":    {largeSkew, largeSkew, -largeSkew},
	"three ahead":  {largeSkew, largeSkew, largeSkew},
	"three behind": {-largeSkew, -largeSkew, -largeSkew},
}

func forEachWrongMinority(t *testing.T, run func(t *testing.T, skews []time.Duration)) {
	for name, skews := range wrongMinorities {
		t.Run(name, func(t *testing.T) { run(t, skews) })
	}
}

func TestFaultRow14BareMajorityHasAnIntervalThatClosesLater(t *testing.T) {
	forEachWrongMinority(t, func(t *testing.T, skews []time.Duration) {
		for _, closeInterval := range []func(*simulation){
			func(s *simulation) { s.setWallSkews() },
			func(s *simulation) { s.startNodes(4, 5, 6) },
		} {
			s := newSimulation(t)
			s.isQuiet = true
			s.setWallSkews(skews...)
			s.startNodes(0, 1, 2, 3)
			for range 5 {
				s.runFor(startDuration)
				s.expectIntervals(largeSkew + closedMargin)
			}
			closeInterval(s)
			s.runFor(closingTime)
			s.expectClosedIntervals()
		}
	})
}

// A deadline from an open interval would be late by the skew.
func TestFaultRow14NoOpenIntervalIsUsedWhileRightMajorityIsReachable(t *testing.T) {
	forEachWrongMinority(t, func(t *testing.T, skews []time.Duration) {
		s := newRunningSimulation(t)
		s.setWallSkews(skews...)
		for _, restarted := range [][]config.NodeID{nil, {1}, {0, 1, 2, 3, 4, 5, 6}} {
			s.startNodes(restarted...)
			for range closingTime / simulatedStep {
				s.runFor(simulatedStep)
				for id := range config.NodeID(siteCount) {
					if interval := s.nodes[id].readInterval(s.readClocks(id)); interval.Latest.Sub(interval.Earliest) > agreementWidth {
						t.Fatalf("at %v node %d uses an interval of %v", s.now, id, interval.Latest.Sub(interval.Earliest))
					}
				}
			}
			s.expectClosedIntervals()
		}
	})
}

func TestClocksKnownToBeWrongDoNotOpenTheIntervalOfABareMajority(t *testing.T) {
	forEachWrongMinority(t, func(t *testing.T, skews []time.Duration) {
		s := newRunningSimulation(t)
		s.setWallSkews(skews...)
		s.runFor(2 * closingTime)
		s.stopNodes(4, 5, 6)
		s.runFor(20 * time.Second)
		s.expectIntervals(2 * closedMargin)
	})
}

func TestStoredBoundRefutesOnlyClocksBehindIt(t *testing.T) {
	forEachWrongMinority(t, func(t *testing.T, skews []time.Duration) {
		for _, outage := range []time.Duration{0, largeSkew / 2, largeSkew} {
			s := newRunningSimulation(t)
			s.stopNodes(0, 1, 2, 3, 4, 5, 6)
			s.now += outage
			s.setWallSkews(skews...)
			s.startNodes(0, 1, 2, 3)
			s.runFor(startDuration)
			for _, id := range s.listRunningNodes() {
				node := &s.nodes[id]
				if actual, expected := node.interval.getBoundLead(s.readClocks(id)) != 0, node.wallSkew+outage < 0; actual != expected {
					t.Errorf("with wallSkew %v and outage %v, isRefuted is %v; expected %v", node.wallSkew, outage, actual, expected)
				}
			}
			s.expectIntervals(largeSkew + closedMargin)
			s.stepWallClocks(0, 0)
			s.expectClosedIntervals()
			s.expectSteps(0, 0)
		}
	})
}

func TestBackwardStepInABareMajorityDelaysNoExpiry(t *testing.T) {
	s := newRunningSimulation(t)
	s.stopNodes(4, 5, 6)
	s.runFor(2 * observationLifetime)
	s.setWallSkews(-largeSkew)
	s.runFor(closingTime)
	s.expectClosedIntervals()
}

// Three clocks are wrong at each instant, but the newest samples of six can be.
func TestSamplesOfDifferentInstantsFormNoMajority(t *testing.T) {
	for _, skew := range []time.Duration{largeSkew, -largeSkew, followedSkew, -followedSkew} {
		s := newRunningSimulation(t)
		s.setWallSkews(skew, skew, skew)
		s.runFor(closingTime)
		s.nodes[0].isPaused, s.nodes[1].isPaused, s.nodes[2].isPaused = true, true, true
		s.setWallSkews(0, 0, 0, skew, skew, skew)
		s.runFor(2 * observationLifetime)
	}
}

// suspendNodes stops the monotonic clocks of ids for duration.
func (s *simulation) suspendNodes(duration time.Duration, ids ...config.NodeID) {
	for _, isSuspended := range []bool{true, false} {
		for _, id := range ids {
			s.nodes[id].isSuspended = isSuspended
		}
		if isSuspended {
			s.runFor(duration)
		}
	}
}

func TestIntervalClosesAfterASuspend(t *testing.T) {
	for count := 1; count <= siteCount; count++ {
		s := newRunningSimulation(t)
		s.suspendNodes(20*time.Second, []config.NodeID{0, 1, 2, 3, 4, 5, 6}[:count]...)
		s.runFor(closingTime)
		s.expectClosedIntervals()
	}
}

func TestFirstCurrentProbeRevealsASuspendOfBothClocks(t *testing.T) {
	const duration = 20 * time.Second
	s := newRunningSimulation(t)
	s.suspendNodes(duration, 0)
	s.nodes[0].wallSkew = -duration
	received := s.nodes[1].buildProbe(0, s.readClocks(1), true)
	s.nodes[0].observeProbe(1, &received, s.readClocks(0))
	s.runFor(closingTime)
	s.expectClosedIntervals()
}

func TestLegacyDelayIsKnownBeforeTheFirstInterval(t *testing.T) {
	s := newSimulation(t)
	s.startNodes(6)
	s.nodes[6].legacyDelay = largeSkew
	s.startNodes(0, 1, 2)
	for s.now < startDuration && !s.nodes[0].interval.hasEarliest {
		s.runFor(simulatedStep)
	}
	if interval := s.nodes[0].readInterval(s.readClocks(0)); interval.Earliest == 0 || interval.LegacyDelay != largeSkew {
		t.Errorf("the first interval is %+v; expected a LegacyDelay of %v", interval, largeSkew)
	}
}

// applyRandomFault changes one node, one link, or the set of wrong wall clocks.
func (s *simulation) applyRandomFault(extraDelays *[siteCount][siteCount]time.Duration) {
	skews := []time.Duration{largeSkew, time.Minute, 3 * time.Second, 400 * time.Millisecond, 90 * time.Millisecond, 15 * time.Millisecond}
	id := config.NodeID(s.random.IntN(siteCount))
	switch node := &s.nodes[id]; s.random.IntN(8) {
	case 0, 1:
		s.setWallSkews()
		skew := skews[s.random.IntN(len(skews))]
		for _, wrong := range s.random.Perm(siteCount)[:siteCount/2] {
			if s.random.IntN(3) == 0 {
				skew = -skew
			}
			s.nodes[wrong].wallSkew = skew
		}
	case 2:
		s.stopNodes(id)
	case 3:
		s.startNodes(id, (id+1)%siteCount)
	case 4:
		node.isCutOff = !node.isCutOff && s.random.IntN(2) == 0
	case 5:
		node.isPaused = true
		s.runFor(time.Duration(s.random.IntN(4000)) * time.Millisecond)
		node.isPaused = false
	case 6:
		s.suspendNodes(time.Duration(500+s.random.IntN(2000))*time.Millisecond, []config.NodeID{0, 1, 2, 3, 4, 5, 6}[id:]...)
	default:
		extraDelays[id][s.random.IntN(siteCount)] = time.Duration(s.random.IntN(1500)) * time.Millisecond
	}
}

func TestIntervalContainsTheTrueTimeUnderRandomFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			var extraDelays [siteCount][siteCount]time.Duration
			s := newSimulation(t)
			s.random, s.isQuiet = rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
			s.getExtra = func(from, to config.NodeID) time.Duration {
				return extraDelays[from][to] + time.Duration(s.random.IntN(3))*time.Millisecond
			}
			s.startAllNodes()
			for range 40 {
				s.applyRandomFault(&extraDelays)
				s.runFor(time.Duration(1+s.random.IntN(2000)) * time.Millisecond)
			}
			clear(extraDelays[:])
			s.runFor(1500 * time.Millisecond) // The delayed probes arrive.
			for id := range config.NodeID(siteCount) {
				if s.nodes[id].isCutOff = false; s.nodes[id].estimator == nil {
					s.startNodes(id)
				}
			}
			s.runFor(closingTime)
			s.expectClosedIntervals()
		})
	}
}

func TestInstantOfAnOpenIntervalIsBoundedOnceItCloses(t *testing.T) {
	s := newSimulation(t)
	s.setWallSkews(largeSkew)
	s.startNodes(0, 1, 2, 3)
	s.runFor(startDuration)
	uptime, trueTime := s.nodes[1].readInterval(s.readClocks(1)).Uptime, initialWall.Add(s.now)
	s.runFor(10 * time.Second)
	if bound := s.nodes[0].takeSnapshot(s.readClocks(0)).boundTime(uptime); bound != 0 {
		t.Errorf("an open interval gave a bound %v after the true time; expected none", bound.Sub(trueTime))
	}
	s.startNodes(4, 5, 6)
	s.runFor(closingTime)
	expectBounds := func(maxExcess time.Duration) {
		for id := range config.NodeID(siteCount) {
			if excess := s.nodes[id].takeSnapshot(s.readClocks(id)).boundTime(uptime).Sub(trueTime); excess < 0 || excess > maxExcess {
				t.Errorf("the bound of node %d is %v after the true time; expected 0 to %v", id, excess, maxExcess)
			}
		}
	}
	expectBounds(2 * closedMargin)
	s.startAllNodes() // No node knows the process any more.
	s.runFor(closingTime)
	expectBounds(initialWall.Add(s.now).Sub(trueTime) + closedMargin)
}

func TestCorrectionEndsWithTheRepairOfItsClock(t *testing.T) {
	checkCorrectionEnds(t, -2*time.Second, largeSkew)
	checkCorrectionEnds(t, -followedSkew, followedSkew)
}

func checkCorrectionEnds(t *testing.T, initialSkew, laterSkew time.Duration) {
	for _, adjustment := range []time.Duration{-initialSkew, 10 * time.Millisecond} { // a step and a slew
		s := newRunningSimulation(t)
		s.setWallSkews(initialSkew, initialSkew, initialSkew)
		s.runFor(2 * closingTime)
		s.stopNodes(4, 5, 6)
		s.runFor(2 * observationLifetime)
		for skew := initialSkew; skew <= 0; skew += adjustment {
			s.nodes[0].wallSkew = skew
			s.runFor(probeInterval)
		}
		s.setWallSkews(0, laterSkew, laterSkew, laterSkew)
		s.runFor(2 * closingTime)
		s.expectIntervals(largeSkew + closedMargin)
	}
}

func TestClockThatIsRepairedAfterASuspendIsNotCorrected(t *testing.T) {
	checkRepairAfterSuspend(t, 3*time.Second)
	checkRepairAfterSuspend(t, followedSkew)
}

func checkRepairAfterSuspend(t *testing.T, skew time.Duration) {
	s := newRunningSimulation(t)
	s.setWallSkews(skew)
	s.runFor(closingTime)
	s.suspendNodes(2*time.Second, 0)
	s.setWallSkews()
	node, now := &s.nodes[0], s.readClocks(0)
	ownCorrection, sentCorrection := node.readInterval(now).WallTime.Sub(now.wall), node.buildProbe(1, now, false).holdover.getCorrection(0)
	if ownCorrection != 0 || sentCorrection != 0 {
		t.Errorf("the right clock is corrected by %v, and by %v in a probe; expected 0", ownCorrection, sentCorrection)
	}
}

func TestIntervalClosesAtTheLongestSupportedRoundTrip(t *testing.T) {
	s := newSimulation(t)
	s.getExtra = func(from, to config.NodeID) time.Duration {
		return (600*time.Millisecond - getBaseRoundTrip(from, to)) / 2
	}
	s.isQuiet = true
	s.startAllNodes()
	s.runFor(5 * time.Second)
	for range 50 {
		s.runFor(100 * time.Millisecond)
		for id := range config.NodeID(siteCount) {
			if interval := s.nodes[id].readInterval(s.readClocks(id)); !interval.IsClosed() {
				t.Fatalf("at %v node %d has an open interval of %v", s.now, id, interval.Latest.Sub(interval.Earliest))
			}
		}
	}
	s.setWallSkews(largeSkew)
	s.stopNodes(4, 5, 6)
	s.runFor(5 * time.Second)
	s.expectIntervals(650 * time.Millisecond)
}
