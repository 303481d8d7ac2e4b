package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/config"
)

const (
	largeSkew = 2 * time.Hour
	// startDuration suffices for every running node of a majority to start its clock.
	startDuration = disagreementTimeout + time.Second
)

// newStoppedSimulation returns a cluster that ran with correct wall clocks and has been down for outage.
func newStoppedSimulation(t *testing.T, outage time.Duration) *simulation {
	s := newSimulation(t)
	s.startAllNodes()
	s.runFor(time.Second)
	s.stopAllNodes(outage)
	return s
}

func (s *simulation) stopAllNodes(outage time.Duration) {
	for id := range s.nodes {
		s.nodes[id].estimator, s.nodes[id].inbox = nil, [siteCount][]probeInFlight{}
	}
	s.now += outage
}

// setWallSkews sets the skews of the first nodes, and corrects the other wall clocks.
func (s *simulation) setWallSkews(skews ...time.Duration) {
	var allSkews [siteCount]time.Duration
	copy(allSkews[:], skews)
	for id, skew := range allSkews {
		s.nodes[id].wallSkew = skew
	}
}

func TestBareMajorityRestartsAtTrueTime(t *testing.T) {
	for name, test := range map[string]struct {
		outage time.Duration
		skews  []time.Duration
	}{
		"two behind":               {time.Minute, []time.Duration{-largeSkew, -largeSkew}},
		"three behind":             {time.Minute, []time.Duration{-largeSkew, -largeSkew, -largeSkew}},
		"two ahead":                {time.Minute, []time.Duration{largeSkew, largeSkew}},
		"three ahead":              {time.Minute, []time.Duration{largeSkew, largeSkew, largeSkew}},
		"two ahead, one behind":    {time.Minute, []time.Duration{largeSkew, largeSkew, -largeSkew}},
		"three ahead, long outage": {24 * time.Hour, []time.Duration{largeSkew, largeSkew, largeSkew}},
		"none wrong, long outage":  {24 * time.Hour, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStoppedSimulation(t, test.outage)
			s.setWallSkews(test.skews...)
			s.startNodes(0, 1, 2, 3)
			s.runFor(startDuration)
			s.expectClocks(0, 0)
			s.startNodes(4, 5, 6)
			s.runFor(saveInterval + time.Second)
			s.stopAllNodes(time.Minute)
			s.startAllNodes()
			s.runFor(startDuration)
			s.expectClocks(0, 0)
		})
	}
}

func TestLateClockKeepsItsLagAcrossRestarts(t *testing.T) {
	s := newStoppedSimulation(t, 24*time.Hour)
	s.setWallSkews(-largeSkew, -largeSkew) // The same readings would result from two clocks that are ahead.
	s.startNodes(0, 1, 2, 3)
	s.runFor(startDuration)
	s.expectClocks(-largeSkew, 0)

	s.stopAllNodes(time.Minute)
	s.setWallSkews()
	s.startNodes(3, 4, 5, 6) // Only node 3 has a record of the lag.
	s.runFor(startDuration)
	s.expectClocks(-largeSkew, 2*time.Millisecond)

	const duration = 40 * time.Second
	s.runFor(duration)
	s.expectClocks(-largeSkew+duration/wallSlewDivisor, 2*time.Millisecond)
}

func TestFirstStartWaitsForReliableWallClocks(t *testing.T) {
	s := newSimulation(t)
	s.setWallSkews(-largeSkew, -largeSkew)
	s.startNodes(0, 1, 2, 3)
	s.runFor(4 * startDuration)
	if s.nodes[0].clock.isSynchronized {
		t.Fatal("the clock started without a record, from four wall clocks that disagree")
	}
	s.startNodes(4, 5)
	s.runFor(startDuration)
	s.expectClocks(0, 0)
}

func TestAgreeingMajorityOverridesRecordThatIsAhead(t *testing.T) {
	s := newSimulation(t)
	s.setWallSkews(largeSkew, largeSkew, largeSkew, largeSkew)
	s.startAllNodes()
	s.runFor(startDuration)
	s.expectClocks(largeSkew, 0)
	s.stopAllNodes(time.Minute)
	s.setWallSkews()
	s.startNodes(0, 1, 2, 3)
	s.runFor(startDuration)
	s.expectClocks(0, 0)

	s.stopAllNodes(time.Minute)
	s.setWallSkews(0, 0, 0, -largeSkew)
	s.startNodes(3, 4, 5, 6) // The record of node 3 is earlier than the others, but of a later generation.
	s.runFor(startDuration)
	s.expectClocks(0, 0)
}

func TestClockNeverAdvancesByMoreThanTheOutage(t *testing.T) {
	const tolerance = 10 * time.Millisecond // covers the slew during one round
	skews := []time.Duration{-largeSkew, -time.Minute, -3 * time.Second, 3 * time.Second, largeSkew}
	outages := []time.Duration{time.Second, 10 * time.Minute, 24 * time.Hour}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, previousOffset := newStoppedSimulation(t, time.Second), time.Duration(0)
		for round := range 6 {
			s.setWallSkews()
			for _, id := range random.Perm(siteCount)[:siteCount/2] {
				s.nodes[id].wallSkew = skews[random.IntN(len(skews))]
			}
			started := random.Perm(siteCount)[:4+random.IntN(4)]
			for _, id := range started {
				s.startNodes(config.NodeID(id))
			}
			s.runFor(startDuration)
			offset := s.nodes[started[0]].lastTime.Sub(initialWall) - s.now
			s.expectClocks(offset, tolerance)
			if s.nodes[started[0]].lastTime == 0 || offset > previousOffset+tolerance {
				t.Fatalf("seed %d, round %d: the clock's offset is %v, expected a running clock with at most %v", seed, round, offset, previousOffset)
			}
			previousOffset = offset
			s.stopAllNodes(outages[random.IntN(len(outages))])
		}
	}
}
