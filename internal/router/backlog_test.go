package router

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/transport"
)

// changeDetourOfBacklog makes a paced pipeline change to a second detour after waitDuration, and checks that it stays paced.
// The last measurement that found a budget on that detour is older than maxLinkWait.
func changeDetourOfBacklog(t *testing.T, waitDuration time.Duration) (maxOutstandingCount int) {
	t.Helper()
	const maxExpectedCount = 100 // writes of 10 kB; the budget allows one in each step
	s := startPacedDetour(t)
	s.submitPipeline(1, 1, 1000)
	s.runFor(waitDuration)
	origin := s.nodes[0].core
	nextLink := origin.getLink(2)
	nextLink.congestion.recordCapacity(origin.now, transport.Capacity{}, 0)
	s.nodes[5].isServing = false
	for range time.Second / simulatedStep {
		s.runFor(simulatedStep)
		maxOutstandingCount = max(maxOutstandingCount, len(nextLink.outstanding))
	}
	if maxOutstandingCount > maxExpectedCount {
		t.Errorf("after a wait of %v, %d writes were outstanding on the second detour; expected at most %d", waitDuration, maxOutstandingCount, maxExpectedCount)
	}
	return maxOutstandingCount
}

func TestBacklogStaysPacedOnItsNextDetour(t *testing.T) {
	if changeDetourOfBacklog(t, time.Second) == 0 {
		t.Fatal("no write took the second detour")
	}
}

// The backlog reaches the second detour shortly before its start deadline.
func TestLateBacklogIsNotSentAtOnceOnItsNextDetour(t *testing.T) {
	for waitDuration := time.Second; waitDuration < RequestTimeout-MinExecutionTime; waitDuration += tickInterval {
		changeDetourOfBacklog(t, waitDuration)
	}
}
