package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/knownissue"
)

func TestProvisionalDeadlineOfRestartedNodeIsSettledOnTime(t *testing.T) {
	s := newSimulation(t)
	s.setWallSkews(largeSkew)
	s.startNodes(0, 1, 2, 3)
	s.runFor(startDuration)
	start, trueTime := s.nodes[1].readInterval(s.readClocks(1)).Uptime, initialWall.Add(s.now)
	s.runFor(10 * time.Second)
	s.startNodes(1, 4, 5, 6)
	s.runFor(closingTime)
	excess := s.nodes[0].takeSnapshot(s.readClocks(0)).boundTime(start).Sub(trueTime)
	if excess < 0 {
		t.Fatalf("the bound of the deadline's start is %v before the true time", -excess)
	}
	knownissue.ExpectFailure(t, func() error {
		if excess > 2*closedMargin {
			return fmt.Errorf("the bound of the deadline's start is %v after the true time; expected at most %v", excess, 2*closedMargin)
		}
		return nil
	})
}
