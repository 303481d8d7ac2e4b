package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func TestFastSlewOfMostClocksExpiresNothingEarly(t *testing.T) {
	const slewDivisor = 12 // chrony's default limit
	s := newRunningSimulation(t)
	s.isMajorityWrong = true
	for range time.Minute / (slewDivisor * simulatedStep) {
		s.runFor(slewDivisor * simulatedStep)
		for id := range s.nodes {
			s.nodes[id].startTime -= simulatedStep
			s.nodes[id].wallSkew += simulatedStep
		}
	}
	knownissue.ExpectFailure(t, func() error {
		if lead := s.nodes[0].readInterval(s.readClocks(0)).Earliest.Sub(initialWall.Add(s.now)); lead > MaxFollowedStep {
			return fmt.Errorf("the lower end is %v after the true time; expected at most %v", lead, MaxFollowedStep)
		}
		return nil
	})
}
