package clock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func runRandomFreezes(t *testing.T, seed uint64, afterFault func(s *simulation, faultyIDs []int)) {
	var extraDelays [siteCount][siteCount]time.Duration
	s := newRunningSimulation(t)
	s.random, s.isQuiet = rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
	s.getExtra = func(from, to config.NodeID) time.Duration { return extraDelays[from][to] }
	faultyIDs := s.random.Perm(siteCount)[:siteCount/2]
	for id := range s.nodes {
		s.nodes[id].wallSkew = time.Nanosecond // The simulation checks the corrections only of exact clocks; see the known issues below.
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
		afterFault(s, faultyIDs)
	}
}

// Most freezes and skews are below a round trip, so the holdovers that they falsify still overlap the interval.
// The simulation checks every lower end and every confirmed upper end.
func TestNoBoundIsEarlyUnderRandomFreezesOfAMinority(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range uint64(400) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runRandomFreezes(t, seed, func(*simulation, []int) {})
		})
	}
}

func TestRepairedClockDiscardsTheHoldoverOfAFrozenPeer(t *testing.T) {
	const repairedID = 1
	s := newRunningSimulation(t)
	s.freezeNodes(100*time.Millisecond, 1, 0)
	s.nodes[repairedID].wallSkew = 300 * time.Millisecond
	s.runFor(2 * time.Second)
	s.nodes[repairedID].wallSkew, s.isMajorityWrong = 0, true // The check below replaces the simulation's.
	s.runFor(time.Second)
	knownissue.ExpectFailure(t, func() error {
		wallTime := s.nodes[repairedID].readInterval(s.readClocks(repairedID)).WallTime
		if correction := wallTime.Sub(initialWall.Add(s.now)); correction != 0 {
			return fmt.Errorf("the repaired clock is corrected by %v; expected 0", correction)
		}
		return nil
	})
}

// With this seed, a node reboots while a frozen peer has a pending step.
func TestRebootedRightClockTakesNoHoldoverFromAFrozenPeer(t *testing.T) {
	var err error
	runRandomFreezes(t, 237, func(s *simulation, faultyIDs []int) {
		for id := range config.NodeID(siteCount) {
			if node := &s.nodes[id]; node.estimator != nil && !slices.Contains(faultyIDs, int(id)) {
				if correction := node.readInterval(s.readClocks(id)).WallTime.Sub(initialWall.Add(s.now)); correction.Abs() > time.Millisecond {
					err = fmt.Errorf("the right clock of node %d is corrected by %v; expected 0", id, correction)
				}
			}
		}
	})
	knownissue.ExpectFailure(t, func() error { return err })
}
