package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// freezeNodes stops all clocks of the first frozenCount nodes, and suspends the next suspendedCount.
func (s *simulation) freezeNodes(duration time.Duration, frozenCount, suspendedCount int) {
	for id := range frozenCount + suspendedCount {
		s.nodes[id].isFrozen, s.nodes[id].isSuspended = id < frozenCount, id >= frozenCount
	}
	s.runFor(duration)
	for id := range s.nodes {
		s.nodes[id].isFrozen, s.nodes[id].isSuspended = false, false
	}
}

// The simulation checks every confirmed upper end, and that no right clock is corrected.
func TestFrozenNodeConfirmsNoEarlyUpperEnd(t *testing.T) {
	for _, duration := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 5 * time.Second} {
		for _, test := range []struct {
			frozenCount, suspendedCount int
			stopped                     []config.NodeID
		}{{1, 0, nil}, {1, 3, nil}, {1, 6, nil}, {3, 4, nil}, {1, 3, []config.NodeID{4, 5, 6}}, {3, 1, []config.NodeID{4, 5, 6}}} {
			t.Run(fmt.Sprintf("%v %+v", duration, test), func(t *testing.T) {
				s := newRunningSimulation(t)
				s.stopNodes(test.stopped...)
				s.freezeNodes(duration, test.frozenCount, test.suspendedCount)
				frozen, trueTime := &s.nodes[0], initialWall.Add(s.now)
				snapshot := frozen.takeSnapshot(s.readClocks(0))
				for !frozen.confirmSnapshot(&snapshot, s.readClocks(0)) {
					if s.runFor(simulatedStep); s.now > frozen.resumeTime+2*observationLifetime {
						t.Fatal("no instant after the freeze was confirmed")
					}
				}
				if bound := snapshot.boundTime(order.Uptime{Process: uint64(frozen.boot), Elapsed: snapshot.instant}); bound < trueTime {
					t.Errorf("the confirmed bound is %v before the true time", trueTime.Sub(bound))
				}
				s.runFor(observationLifetime + startDuration)
				s.expectIntervals(duration + closedMargin)
			})
		}
	}
}

func TestRightClockTakesNoHoldoverFromFrozenPeers(t *testing.T) {
	const duration = 5 * time.Second
	s := newRunningSimulation(t)
	s.stopNodes(3, 4, 5, 6)
	s.freezeNodes(duration, 3, 0)
	s.startNodes(3)
	s.runFor(observationLifetime + startDuration)
	s.expectIntervals(duration + closedMargin)
}

func TestSuspendOfAPeerDoesNotAgeItsLaterInstants(t *testing.T) {
	s := newRunningSimulation(t)
	s.freezeNodes(10*time.Second, 0, 1)
	start := order.Uptime{Process: uint64(s.nodes[0].boot), Elapsed: s.readClocks(0).monotonic + time.Nanosecond}
	if excess := s.nodes[1].takeSnapshot(s.readClocks(1)).boundTime(start).Sub(initialWall.Add(s.now)); excess < 0 || excess > closedMargin {
		t.Errorf("the bound is %v after the true time; expected 0 to %v", excess, closedMargin)
	}
}
