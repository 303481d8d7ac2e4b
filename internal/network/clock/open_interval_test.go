package clock

import (
	"testing"
	"time"
)

// Node 0 has a clock that is far ahead, and no holdover. The samples of the stopped sites expire during the confirmation.
func TestSnapshotIsNotConfirmedByWrongClockOnceIntervalOpens(t *testing.T) {
	s := newSimulation(t)
	s.setWallSkews(largeSkew)
	s.startNodes(1, 2, 3, 4)
	s.runFor(startDuration)
	s.stopNodes(4)
	s.startNodes(0)
	snapshot := s.nodes[1].takeSnapshot(s.readClocks(1))
	if snapshot.latest == 0 {
		t.Fatal("the snapshot has no upper end")
	}
	for !s.nodes[1].confirmClosedSnapshot(&snapshot, s.readClocks(1)) {
		s.runFor(simulatedStep)
	}
	if lead := snapshot.latest.Sub(initialWall.Add(s.now)); lead > time.Second {
		t.Errorf("the confirmed bound is %v after the true time; expected none or at most 1s", lead)
	}
}

func TestOpenIntervalReportsPeerWithHoldover(t *testing.T) {
	s := newSimulation(t)
	s.setWallSkews(-largeSkew)
	s.startNodes(0, 1, 2, 3)
	s.runFor(startDuration)
	if interval := s.nodes[0].readInterval(s.readClocks(0)); interval.IsClosed() || interval.HasAgreedPeer {
		t.Fatalf("before any agreement the interval is %+v; expected an open one without HasAgreedPeer", interval)
	}
	s.stopNodes(0)
	s.startNodes(4)
	s.runFor(startDuration)
	s.stopNodes(4)
	s.startNodes(0)
	s.runFor(startDuration)
	if interval := s.nodes[0].readInterval(s.readClocks(0)); interval.IsClosed() || !interval.HasAgreedPeer {
		t.Errorf("the interval is %+v; expected an open one with HasAgreedPeer", interval)
	}
}
