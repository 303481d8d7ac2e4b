package clock

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

// measureStartExcess returns how late node 0 bounds an instant of node 1 from an open interval, after startedNodes have started.
func measureStartExcess(t *testing.T, startedNodes ...config.NodeID) time.Duration {
	s := newSimulation(t)
	s.setWallSkews(largeSkew)
	s.startNodes(0, 1, 2, 3)
	s.runFor(startDuration)
	start, trueTime := s.nodes[1].readInterval(s.readClocks(1)).Uptime, initialWall.Add(s.now)
	s.runFor(10 * time.Second)
	s.stopNodes(startedNodes...)
	s.startNodes(startedNodes...)
	s.runFor(closingTime)
	excess := s.nodes[0].takeSnapshot(s.readClocks(0)).boundTime(start).Sub(trueTime)
	if excess < 0 {
		t.Fatalf("the bound of the deadline's start is %v before the true time", -excess)
	}
	return excess
}

func TestProvisionalDeadlineOfRestartedNodeIsSettledOnTime(t *testing.T) {
	for _, startedNodes := range [][]config.NodeID{{1, 4, 5, 6}, {1, 1, 4, 5, 6}} {
		if excess := measureStartExcess(t, startedNodes...); excess > 2*closedMargin {
			t.Errorf("the bound of the deadline's start is %v after the true time; expected at most %v", excess, 2*closedMargin)
		}
	}
}

func TestDeadlineOfAnUnprobedProcessIsLateByAtMostItsAge(t *testing.T) {
	if excess, limit := measureStartExcess(t, 0, 1, 2, 3, 4, 5, 6), 10*time.Second+closingTime+2*closedMargin; excess > limit {
		t.Errorf("the bound of the deadline's start is %v after the true time; expected at most %v", excess, limit)
	}
}

func TestAgeOfAStartIsKnownWhileTheIntervalIsOpen(t *testing.T) {
	const trueAge = 10 * time.Second
	s := newSimulation(t)
	s.setWallSkews(largeSkew)
	s.startNodes(0, 1, 2, 3)
	s.runFor(startDuration)
	start := s.nodes[1].readInterval(s.readClocks(1)).Uptime
	s.runFor(trueAge)
	snapshot := s.nodes[0].takeSnapshot(s.readClocks(0))
	if age := snapshot.measureAge(start); snapshot.latest != 0 || age > trueAge || age < trueAge-closedMargin {
		t.Errorf("the snapshot has latest=%d and the age %v; expected 0 and a little less than %v", snapshot.latest, age, trueAge)
	}
}
