package clock

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

func TestWallClockErrorIsIndependentOfRoundTrips(t *testing.T) {
	s := newSimulation(t)
	s.nodes[0].wallSkew, s.nodes[6].wallSkew = 110*time.Millisecond, -110*time.Millisecond
	s.startAllNodes()
	s.runFor(5 * time.Second)
	for id := range config.NodeID(siteCount) {
		if actual, expected := s.nodes[id].getWallClockError(s.readClocks(id)), s.nodes[id].wallSkew; (actual - expected).Abs() > 2*simulatedStep {
			t.Errorf("node %d reports a clock error of %v; expected %v", id, actual, expected)
		}
	}
}
