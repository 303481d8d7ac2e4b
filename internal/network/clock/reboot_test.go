package clock

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

func TestStepIsCompensatedBeforeTheFirstAgreement(t *testing.T) {
	s := newRunningSimulation(t)
	s.stopNodes(allNodes...)
	s.setWallSkews(-largeSkew)
	s.startNodes(0, 1, 2, 3)
	s.runFor(startDuration)
	s.stepWallClocks(largeSkew, siteCount)
	s.runFor(startDuration)
	s.expectIntervals(largeSkew + closedMargin)
	s.stepWallClocks(0, 0)
	s.expectClosedIntervals()
	s.expectSteps(0, 0)
}

func TestDifferentBoundsCloseTheIntervalOfAnyMajority(t *testing.T) {
	for runningCount := majorityCount; runningCount <= siteCount; runningCount++ {
		s := newRunningSimulation(t)
		s.isMajorityWrong = true
		s.stopNodes(allNodes...)
		for id := range s.nodes {
			s.nodes[id].storedBound = initialWall.Add(-time.Duration(id) * boundSaveInterval / siteCount)
			s.nodes[id].wallSkew = time.Duration(id)*time.Minute - largeSkew
		}
		s.startNodes(allNodes[:runningCount]...)
		s.runFor(2 * startDuration)
		s.expectIntervals(2 * boundSaveInterval)
		s.stepWallClocks(0, 0)
		s.acceptTime()
		s.expectUnixTime()
	}
}

// A site that reaches one peer can propose through it.
func TestOnePeerLowersTheLowerEndOfASiteThatMissedAStepBack(t *testing.T) {
	for _, step := range []time.Duration{-largeSkew, -20 * time.Second} { // more and less than the outage
		s := newRunningSimulation(t)
		s.isMajorityWrong, s.nodes[6].isCutOff = true, true
		s.stopNodes(allNodes[:6]...)
		s.runFor(time.Minute)
		s.stepWallClocks(step, 6)
		s.startNodes(allNodes[:6]...)
		s.runFor(2 * startDuration)
		s.nodes[5].isCutOff = true
		if step == -largeSkew {
			received := s.nodes[5].buildProbe(6, s.readClocks(5), false)
			s.nodes[6].receiveProbe(5, &received, s.readSystemClocks(6))
		} else {
			s.runFor(2 * probeInterval)
		}
		if lead := s.nodes[6].readInterval(s.readClocks(6)).Earliest.Sub(s.nodes[0].readInterval(s.readClocks(0)).Latest); lead > 0 {
			t.Errorf("after a step of %v the lower end is %v beyond the majority's upper end", step, lead)
		}
	}
}

// A forward step counts as a suspend in the holdover that its node sends next.
func TestWideHoldoverDoesNotSetAClockAhead(t *testing.T) {
	s := newRunningSimulation(t)
	s.stopNodes(0)
	s.setWallSkews(-largeSkew)
	s.startNodes(0)
	trueOffset := s.readClocks(0).getWallOffset() + largeSkew
	s.nodes[0].interval.holdover = holdover{bounds{trueOffset, trueOffset + largeSkew}, true}
	if lead := s.getError(s.readClocks(0).wall); lead.Abs() > agreementWidth {
		t.Errorf("the compensated clock is %v ahead; expected at most %v", lead, agreementWidth)
	}
}

func TestNodeWithoutABoundDatesNothingByRefutedClocks(t *testing.T) {
	s := newRunningSimulation(t)
	s.isMajorityWrong = true
	s.stopNodes(allNodes...)
	s.nodes[3].storedBound = 0
	s.stepWallClocks(-largeSkew, siteCount)
	s.startAllNodes()
	for range 2 * startDuration / simulatedStep {
		s.runFor(simulatedStep)
		if latest := s.nodes[3].readInterval(s.readClocks(3)).Latest; latest != 0 && latest < initialWall {
			t.Fatalf("at %v the upper end is %v after the true time, and before every stored bound", s.now, s.getError(latest))
		}
	}
	s.expectIntervals(2 * closingTime)
}

// The simulation checks that each interval contains the true time.
func TestRebootedMajorityWithoutARightClockExpiresNothingEarly(t *testing.T) {
	for refutedCount := 1; refutedCount < majorityCount; refutedCount++ {
		s := newRunningSimulation(t)
		s.stopNodes(allNodes...)
		s.stepWallClocks(largeSkew, majorityCount)
		for id := range refutedCount {
			s.nodes[id].wallSkew = -largeSkew
		}
		for _, started := range [][]config.NodeID{allNodes[:majorityCount], allNodes[majorityCount:]} {
			s.startNodes(started...)
			s.runFor(2 * startDuration)
			s.expectIntervals(largeSkew + closedMargin)
		}
		s.stepWallClocks(0, 0)
		s.expectClosedIntervals()
		s.expectSteps(0, 0)
	}
}

// The rebooted majority has continued from its stored bounds, so the holdover of node 6 is later by the outage.
func TestNodeTakesNoHoldoverBeyondItsUpperEnd(t *testing.T) {
	s := newRunningSimulation(t)
	s.isMajorityWrong, s.nodes[6].isCutOff = true, true
	s.stopNodes(allNodes[:6]...)
	s.runFor(time.Minute)
	s.stepWallClocks(-largeSkew, 6)
	s.startNodes(allNodes[:6]...)
	s.runFor(2 * startDuration)
	for peerID, expected := range map[config.NodeID]bool{1: true, 6: false} {
		interval, now, peerNow := s.nodes[0].interval, s.readClocks(0), s.readClocks(peerID)
		peerOffset := time.Duration(peerNow.wall) - now.monotonic
		interval.holdover = holdover{}
		interval.mergePeerHoldover(s.nodes[peerID].interval.readHoldover(peerNow), bounds{peerOffset, peerOffset}, now)
		if interval.holdover.isKnown != expected {
			t.Errorf("after the holdover of node %d, isKnown is %v; expected %v", peerID, interval.holdover.isKnown, expected)
		}
	}
}
