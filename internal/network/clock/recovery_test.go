package clock

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

// newLocalReadSimulation returns a simulation whose nodes have a max_clock_error.
func newLocalReadSimulation(t *testing.T) *simulation {
	s := newSimulation(t)
	s.prepareNode = func(id config.NodeID) { s.nodes[id].clock.maxClockError = 2 * time.Millisecond }
	return s
}

// setOutboundDelay delays the probes of node 3.
func (s *simulation) setOutboundDelay(delay time.Duration) {
	s.getExtra = func(from, _ config.NodeID) time.Duration {
		if from == 3 {
			return delay
		}
		return 0
	}
}

func TestRestartDuringDelayStepsNoProtocolClock(t *testing.T) {
	s := newRunningSimulation(t)
	s.stopNodes(3)
	s.setOutboundDelay(6 * time.Second)
	s.startNodes(3)
	s.runFor(time.Second)
	s.setOutboundDelay(0)
	s.runFor(20 * time.Second)
	s.expectClocks(0, wallTolerance)
}

func TestProtocolClocksRejoinWallClocksAfterOutboundDelay(t *testing.T) {
	s := newLocalReadSimulation(t)
	s.startAllNodes()
	s.runFor(5 * time.Second)
	s.setOutboundDelay(time.Second)
	s.runFor(12 * time.Second)
	s.setOutboundDelay(0)
	s.runFor(15 * time.Second)
	s.expectClocks(0, wallTolerance)
}

func TestProtocolClocksThatStartFromWrongClockRejoinWallClocks(t *testing.T) {
	s := newLocalReadSimulation(t)
	s.setWallSkews(-10*time.Second, -10*time.Second)
	s.startNodes(0, 1, 2, 3)
	s.runFor(startDuration)
	s.startNodes(4, 5, 6)
	s.runFor(10 * time.Second)
	s.expectClocks(0, wallTolerance)
}
