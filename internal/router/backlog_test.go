package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/transport"
)

// The last measurement that found a budget on the second detour is older than maxLinkWait.
func TestBacklogStaysPacedOnItsNextDetour(t *testing.T) {
	const maxExpectedCount = 100 // writes of 10 kB; the budget allows one in each step
	s := startPacedDetour(t)
	s.submitPipeline(1, 1, 1000)
	s.runFor(time.Second)
	origin := s.nodes[0].core
	nextLink := origin.getLink(2)
	nextLink.congestion.recordCapacity(origin.now, transport.Capacity{}, 0)
	s.nodes[5].isServing = false
	maxOutstandingCount := 0
	for range time.Second / simulatedStep {
		s.runFor(simulatedStep)
		maxOutstandingCount = max(maxOutstandingCount, len(nextLink.outstanding))
	}
	if maxOutstandingCount == 0 {
		t.Fatal("no write took the second detour")
	}
	knownissue.ExpectFailure(t, func() error {
		if maxOutstandingCount > maxExpectedCount {
			return fmt.Errorf("%d writes were outstanding on the second detour; expected at most %d", maxOutstandingCount, maxExpectedCount)
		}
		return nil
	})
}
