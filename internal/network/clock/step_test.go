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

var allNodes = []config.NodeID{0, 1, 2, 3, 4, 5, 6}

// stepWallClocks gives the first steppedCount wall clocks the error step, and corrects the others.
func (s *simulation) stepWallClocks(step time.Duration, steppedCount int) {
	s.setWallSkews(slices.Repeat([]time.Duration{step}, steppedCount)...)
	s.runFor(closingTime)
}

func (s *simulation) listRunningNodes() []config.NodeID {
	return slices.DeleteFunc(slices.Clone(allNodes), func(id config.NodeID) bool { return s.nodes[id].estimator == nil })
}

// expectSteps checks the accepted and the pending step of each running node.
func (s *simulation) expectSteps(unixOffset, pendingStep time.Duration) {
	s.t.Helper()
	for _, id := range s.listRunningNodes() {
		node := &s.nodes[id]
		interval := node.readInterval(s.readClocks(id))
		if max((interval.UnixOffset-unixOffset).Abs(), (node.pendingStep-pendingStep).Abs()) > closedMargin || interval.HasPendingStep != (pendingStep != 0) {
			s.t.Fatalf("at %v node %d has UnixOffset %v and pendingStep %v; expected %v and %v", s.now, id, interval.UnixOffset, node.pendingStep, unixOffset, pendingStep)
		}
	}
}

// acceptTime gives an acceptance to one node, and waits for its probes.
func (s *simulation) acceptTime() {
	s.t.Helper()
	var reports []StepReport
	running := s.listRunningNodes()
	for _, id := range running {
		reports = append(reports, s.nodes[id].reportStep(s.readClocks(id)))
	}
	acceptance, _, err := PlanAcceptance(reports, nil, 0)
	testutil.RequireNoError(s.t, err)
	s.nodes[running[0]].adoptAcceptance(acceptance, s.readSystemClocks(running[0]))
	s.runFor(2 * closingTime)
}

// rebootAllNodes applies changeClocks while the nodes are down.
func (s *simulation) rebootAllNodes(outage time.Duration, changeClocks func()) {
	s.stopNodes(allNodes...)
	s.now += outage
	changeClocks()
	s.startAllNodes()
	s.runFor(2 * startDuration)
}

// forEachStep starts run before the step. The simulation checks that each interval keeps containing the true time.
func forEachStep(t *testing.T, run func(s *simulation, step time.Duration)) {
	for _, step := range []time.Duration{largeSkew, -largeSkew} {
		t.Run(step.String(), func(t *testing.T) { run(newRunningSimulation(t), step) })
	}
}

func TestStepOfMostWallClocksExpiresNothingEarly(t *testing.T) {
	for _, step := range []time.Duration{largeSkew, -largeSkew, 1500 * time.Millisecond} {
		for steppedCount := siteCount/2 + 1; steppedCount <= siteCount; steppedCount++ {
			s := newRunningSimulation(t)
			s.stepWallClocks(step, steppedCount)
			s.expectClosedIntervals()
			s.expectSteps(0, step)
			s.stepWallClocks(step, siteCount/2)
			s.expectClosedIntervals()
			s.expectSteps(0, 0)
		}
	}
}

func TestLeapSecondIsFollowed(t *testing.T) {
	s := newRunningSimulation(t)
	s.isMajorityWrong = true
	s.stepWallClocks(-time.Second, siteCount)
	s.expectSteps(0, 0)
}

func TestIntervalDoesNotWidenDuringAPendingStep(t *testing.T) {
	s := newRunningSimulation(t)
	s.setWallSkews(time.Hour, 2*time.Hour, 3*time.Hour, 4*time.Hour, 5*time.Hour, 6*time.Hour, -time.Hour)
	s.runFor(4 * time.Minute)
	s.expectClosedIntervals()
	s.expectSteps(0, 3*time.Hour)
}

func TestStepsOfDifferentMinoritiesAreNotPending(t *testing.T) {
	s := newRunningSimulation(t)
	s.stepWallClocks(largeSkew, 3)
	s.stopNodes(0, 1, 2)
	s.setWallSkews(0, 0, 0, largeSkew, largeSkew, largeSkew)
	for range 4 * observationLifetime / probeInterval {
		s.runFor(probeInterval / 2)
		s.expectSteps(0, 0)
	}
}

func TestStepStaysPendingWhileNoMajorityAgrees(t *testing.T) {
	s := newRunningSimulation(t)
	s.stepWallClocks(largeSkew, 4)
	s.stopNodes(0)
	s.runFor(2 * observationLifetime)
	s.expectSteps(0, largeSkew)
	if report := s.nodes[1].reportStep(s.readClocks(1)); report.WallTime != 0 {
		t.Errorf("three of six clocks have stepped, and the report is %+v; expected no WallTime", report)
	}
}

func TestStepOutlastsTheReplacementOfEveryNode(t *testing.T) {
	forEachStep(t, func(s *simulation, step time.Duration) {
		for _, id := range allNodes {
			s.nodes[id] = simulatedNode{wallSkew: step}
			s.startNodes(id)
			s.runFor(startDuration)
		}
		s.expectClosedIntervals()
		s.expectSteps(0, step)
	})
}

func TestStepWhileEveryProcessIsDownIsCompensated(t *testing.T) {
	forEachStep(t, func(s *simulation, step time.Duration) {
		var stores [siteCount]memoryStore
		for _, id := range allNodes {
			s.nodes[id].interval.saveHoldover(&stores[id], s.readClocks(id), bounds{s.now, s.now})
		}
		s.prepareNode = func(id config.NodeID) {
			s.nodes[id].interval.loadHoldover(&stores[id], s.readClocks(id), bounds{s.now, s.now})
		}
		s.rebootAllNodes(0, func() { s.stepWallClocks(step, siteCount) })
		s.expectClosedIntervals()
		s.expectSteps(0, step)
	})
}

func TestPendingStepOutlastsARebootOfEveryNode(t *testing.T) {
	forEachStep(t, func(s *simulation, step time.Duration) {
		s.stepWallClocks(step, siteCount)
		s.rebootAllNodes(time.Hour, func() {})
		s.expectClosedIntervals()
		s.expectSteps(0, step)
		s.rebootAllNodes(time.Hour, func() { s.setWallSkews() })
		s.expectClosedIntervals()
		s.expectSteps(0, 0)
	})
}

// The witness's probe offers its holdover even before it has judged the receiver's wall clock.
func TestProbeDuringAPendingStepOffersTheHoldoverToANodeWithoutOne(t *testing.T) {
	for _, step := range []time.Duration{0, largeSkew, -largeSkew} {
		s := newRunningSimulation(t)
		s.stepWallClocks(step, siteCount)
		witness := &s.nodes[0]
		for _, hasHoldover := range []bool{true, false} {
			receiver := witness.peersByID[1]
			receiver.isWrong, receiver.lastProbe.holdover.isKnown = false, hasHoldover
			if actual, expected := witness.buildProbe(1, s.readClocks(0), false).isReceiverWrong, step != 0 && !hasHoldover; actual != expected {
				t.Errorf("with step %v and hasHoldover %v, isReceiverWrong is %v; expected %v", step, hasHoldover, actual, expected)
			}
		}
	}
}

func TestCompensationOfAMinorityEndsWithAReboot(t *testing.T) {
	s := newRunningSimulation(t)
	s.stepWallClocks(largeSkew, siteCount/2)
	s.stopNodes(allNodes...)
	s.now += 2 * largeSkew
	s.setWallSkews()
	s.startNodes(0, 1, 2, 3)
	s.runFor(startDuration)
	s.expectClosedIntervals()
}

func TestStepBackDuringARebootOfEveryNodeLosesOnlyTheOutage(t *testing.T) {
	const outage = time.Minute
	s := newRunningSimulation(t)
	s.isMajorityWrong = true
	s.rebootAllNodes(outage, func() { s.stepWallClocks(-largeSkew, siteCount) })
	s.expectIntervals(outage + 2*closingTime)
	before := s.nodes[0].readInterval(s.readClocks(0))
	s.stepWallClocks(0, 0)
	if after := s.nodes[0].readInterval(s.readClocks(0)); !before.HasPendingStep || after.Earliest.Sub(before.Latest) > closingTime {
		t.Errorf("the interval is %+v before the repair, and %+v at %v after it; expected a pending step and no jump", before, after, closingTime)
	}
}

func TestSuspendLongerThanAPendingStepDoesNotEndIt(t *testing.T) {
	const step = 5 * time.Second
	s := newRunningSimulation(t)
	s.suspendNodes(2*step, allNodes...)
	for _, pendingStep := range []time.Duration{step, -step} {
		s.stepWallClocks(pendingStep, siteCount)
		s.suspendNodes(2*step, allNodes...)
		s.runFor(closingTime)
		s.expectClosedIntervals()
		s.expectSteps(0, pendingStep)
	}
}

func TestRepairOfAFrozenClockIsNotCompensated(t *testing.T) {
	s := newRunningSimulation(t)
	s.stopNodes(4, 5, 6)
	s.freezeNodes(20*time.Second, 1, 0)
	s.setWallSkews()
	s.runFor(observationLifetime + startDuration)
	s.expectIntervals(2 * closedMargin)
}

func TestAcceptanceKeepsTheClusterTime(t *testing.T) {
	forEachStep(t, func(s *simulation, step time.Duration) {
		s.stopNodes(6) // This node sees neither the step nor its acceptance.
		s.stepWallClocks(step, siteCount)
		s.stopNodes(5)
		for range 2 {
			s.acceptTime()
			s.expectSteps(step, 0)
		}
		s.rebootAllNodes(time.Minute, func() {})
		s.expectClosedIntervals()
		s.expectSteps(step, 0)
		s.stepWallClocks(0, 0)
		s.expectSteps(step, -step)
		s.acceptTime()
		s.expectClosedIntervals()
		s.expectSteps(0, 0)
	})
}

// expectUnixTime checks that each interval is closed, and gives the true time as the Unix time.
func (s *simulation) expectUnixTime() {
	s.t.Helper()
	for _, id := range s.listRunningNodes() {
		interval := s.nodes[id].readInterval(s.readClocks(id))
		if offset := interval.Earliest.Add(interval.UnixOffset).Sub(initialWall.Add(s.now)); !interval.IsClosed() || interval.HasPendingStep || offset.Abs() > closedMargin {
			s.t.Fatalf("node %d has the interval %+v, whose Unix time is wrong by %v", id, interval, offset)
		}
	}
}

func TestRepairOfAWrongMajorityIsAccepted(t *testing.T) {
	for _, skew := range []time.Duration{largeSkew, -largeSkew} {
		s := newSimulation(t)
		s.isQuiet, s.isMajorityWrong = true, true
		s.stepWallClocks(skew, siteCount)
		s.startAllNodes()
		for wrongCount := siteCount; wrongCount >= siteCount/2; wrongCount-- {
			s.stepWallClocks(skew, wrongCount)
		}
		s.expectSteps(0, -skew)
		s.acceptTime()
		s.expectUnixTime()
	}
}

func TestBoundStoredByAWrongMajorityIsAccepted(t *testing.T) {
	s := newSimulation(t)
	s.isMajorityWrong = true
	for id := range s.nodes {
		s.nodes[id].storedBound = initialWall.Add(largeSkew + time.Duration(id)*boundSaveInterval/siteCount)
	}
	s.setWallSkews(2 * largeSkew)
	s.startAllNodes()
	for range 2 * startDuration / simulatedStep {
		s.runFor(simulatedStep)
		earliest := s.nodes[1].readInterval(s.readClocks(1)).Earliest
		if distance := earliest.Sub(initialWall.Add(largeSkew)); earliest != 0 && distance.Abs() > boundSaveInterval {
			t.Fatalf("at %v the lower end is %v after the lowest stored bound", s.now, distance)
		}
	}
	s.acceptTime()
	s.expectUnixTime()
}

func TestBoundOfAMinorityDoesNotMoveTheClusterTime(t *testing.T) {
	s := newSimulation(t)
	s.isMajorityWrong = true
	for id := range siteCount / 2 {
		s.nodes[id].storedBound = initialWall.Add(largeSkew)
	}
	s.rebootAllNodes(0, func() {})
	s.expectClosedIntervals()
	s.expectSteps(0, 0)
}

func TestAcceptanceReplacesAnotherClusterTime(t *testing.T) {
	for _, isMember := range []bool{false, true} {
		forEachStep(t, func(s *simulation, step time.Duration) {
			s.isMajorityWrong = true
			for id := range s.nodes {
				s.nodes[id].isMember = isMember
			}
			s.nodes[0].adoptAcceptance(Acceptance{Version: 1, UnixOffset: step, AlignsPartitions: isMember}, s.readSystemClocks(0))
			s.runFor(2 * closingTime)
			s.expectSteps(step, 0)
			s.expectUnixTime()
		})
	}
}

func TestExportedDeadlineIsNotEarlyDuringAPendingStep(t *testing.T) {
	forEachStep(t, func(s *simulation, step time.Duration) {
		s.stepWallClocks(step, siteCount)
		if actual, expected := s.nodes[0].getMaxUnixOffset(), max(step, 0); actual != expected {
			s.t.Errorf("the offset of an export is %v; expected %v", actual, expected)
		}
	})
}

func TestPlanAcceptance(t *testing.T) {
	first := Acceptance{1, time.Hour, false}
	settled, stepped := StepReport{first, 0, initialWall}, StepReport{first, time.Minute, initialWall}
	for name, test := range map[string]struct {
		owners, others []StepReport
		expected       Acceptance
	}{
		"repeated":                {[]StepReport{{Acceptance{}, time.Hour, initialWall}, settled}, nil, first},
		"earlier cluster time":    {[]StepReport{settled, stepped}, nil, Acceptance{2, time.Hour + time.Minute, true}},
		"one cluster time":        {[]StepReport{stepped}, []StepReport{stepped}, Acceptance{2, time.Hour + time.Minute, false}},
		"partition without slots": {[]StepReport{settled}, []StepReport{stepped}, Acceptance{2, time.Hour, true}},
	} {
		actual, step, err := PlanAcceptance(slices.Concat(test.owners, test.others), test.owners, 0)
		if err != nil || actual != test.expected || (step == 0) != (actual == first) {
			t.Errorf("%s: the result is %+v, %v, %v; expected %+v, with a step if that is new", name, actual, step, err, test.expected)
		}
	}
	stepped.WallTime = initialWall.Add(time.Minute)
	_, _, err := PlanAcceptance([]StepReport{settled, stepped}, nil, time.Second)
	testutil.RequireError(t, err, "differ by 1m0s")
}

// Any number of clocks step at any time, while one node at a time reboots, pauses or is cut off.
func TestClusterTimeIsContinuousUnderRandomSteps(t *testing.T) {
	testutil.SkipIfShort(t)
	skews := []time.Duration{0, largeSkew, -largeSkew, time.Minute, -5 * time.Second}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newRunningSimulation(t)
			s.random = rand.New(rand.NewPCG(seed, 0))
			for range 20 {
				id := config.NodeID(s.random.IntN(siteCount))
				node, fault := &s.nodes[id], s.random.IntN(5)
				if node.isPaused, node.isCutOff, node.isSuspended = fault == 0, fault == 1, fault == 2; fault == 3 {
					s.stopNodes(id)
				}
				skew := skews[s.random.IntN(len(skews))]
				for _, stepped := range s.random.Perm(siteCount)[s.random.IntN(siteCount):] {
					s.nodes[stepped].wallSkew = skew
					s.runFor(time.Duration(s.random.IntN(2)*s.random.IntN(800)) * time.Millisecond)
				}
				if node.isPaused, node.isCutOff, node.isSuspended = false, false, false; node.estimator == nil {
					s.startNodes(id)
				}
				s.runFor(startDuration)
			}
			s.stepWallClocks(0, 0)
			s.expectClosedIntervals()
			s.expectSteps(0, 0)
		})
	}
}
