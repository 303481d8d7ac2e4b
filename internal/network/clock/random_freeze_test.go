package clock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func runRandomFreezes(t *testing.T, seed uint64) {
	var extraDelays [siteCount][siteCount]time.Duration
	s := newRunningSimulation(t)
	s.random, s.isQuiet = rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
	s.getExtra = func(from, to config.NodeID) time.Duration { return extraDelays[from][to] }
	faultyIDs := s.random.Perm(siteCount)[:siteCount/2]
	for id := range s.nodes {
		s.nodes[id].wallSkew = time.Nanosecond // expectNoCorrections replaces the check of the simulation, which covers only exact clocks.
	}
	for range 40 {
		maxMilliseconds := []int{60, 200, 600, 3000}[s.random.IntN(4)]
		duration := time.Duration(1+s.random.IntN(maxMilliseconds)) * time.Millisecond
		faulty, id := &s.nodes[faultyIDs[s.random.IntN(len(faultyIDs))]], config.NodeID(s.random.IntN(siteCount))
		switch s.random.IntN(6) {
		case 0, 1:
			faulty.isFrozen = true
			s.runFor(duration)
			faulty.isFrozen = false
		case 2:
			faulty.wallSkew = duration*time.Duration(s.random.IntN(3)-1) + time.Nanosecond
		case 3:
			s.stopNodes(id)
		case 4:
			s.startNodes(id, (id+1)%siteCount)
		default:
			extraDelays[id][s.random.IntN(siteCount)] = duration / 2
		}
		s.runFor(time.Duration(1+s.random.IntN(2000)) * time.Millisecond)
		s.expectNoCorrections(faultyIDs)
		s.expectSteps(0, 0)
	}
}

// expectNoCorrections checks the wall time of each running node that is not in faultyIDs.
func (s *simulation) expectNoCorrections(faultyIDs []int) {
	s.t.Helper()
	for _, id := range s.listRunningNodes() {
		if slices.Contains(faultyIDs, int(id)) {
			continue
		}
		if correction := s.getError(s.nodes[id].readInterval(s.readClocks(id)).WallTime); correction.Abs() > time.Nanosecond {
			s.t.Fatalf("at %v the right clock of node %d is corrected by %v; expected 0", s.now, id, correction)
		}
	}
}

// Most freezes and skews are below a round trip, so the holdovers that they falsify still overlap the interval.
// The simulation checks every lower end and every confirmed upper end.
func TestNoBoundIsEarlyUnderRandomFreezesOfAMinority(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range uint64(400) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runRandomFreezes(t, seed)
		})
	}
}

func TestRepairedClockDiscardsTheHoldoverOfAFrozenPeer(t *testing.T) {
	const repairedID = 1
	s := newRunningSimulation(t)
	s.freezeNodes(100*time.Millisecond, 1, 0)
	s.nodes[repairedID].wallSkew = 300 * time.Millisecond
	s.runFor(2 * time.Second)
	s.nodes[repairedID].wallSkew, s.isMajorityWrong = 0, true // The correction lasts until the next update.
	s.runFor(time.Second)
	s.expectNoCorrections([]int{0})
}

// With this seed, a node reboots while the interval of a frozen peer is disjoint from its samples.
func TestRebootedRightClockTakesNoHoldoverFromAFrozenPeer(t *testing.T) { runRandomFreezes(t, 237) }
