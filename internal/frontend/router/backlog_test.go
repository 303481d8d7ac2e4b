package router

import (
	"bytes"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/operation"
)

// changeFallbackRouteOfBacklog makes a paced pipeline change to a second fallback route after waitDuration, and checks that it stays paced.
// The last measurement that found a budget on that fallback route is older than maxLinkWait.
func changeFallbackRouteOfBacklog(t *testing.T, waitDuration time.Duration) (maxOutstandingCount int) {
	t.Helper()
	const maxExpectedCount = 100 // writes of 10 kB; the budget allows one in each step
	s := startPacedFallbackRoute(t)
	s.submitPipeline(1, 1, 1000)
	s.runFor(waitDuration)
	origin := s.nodes[0].core
	nextLink := origin.getLink(2)
	nextLink.congestion.recordCapacity(origin.now, transport.Capacity{}, 0)
	s.nodes[5].isServing = false
	for range time.Second / simulatedStep {
		s.runFor(simulatedStep)
		maxOutstandingCount = max(maxOutstandingCount, len(nextLink.outstanding.listRequests()))
	}
	if maxOutstandingCount > maxExpectedCount {
		t.Errorf("after a wait of %v, %d writes were outstanding on the second detour; expected at most %d", waitDuration, maxOutstandingCount, maxExpectedCount)
	}
	return maxOutstandingCount
}

func TestBacklogStaysPacedOnItsNextFallbackRoute(t *testing.T) {
	if changeFallbackRouteOfBacklog(t, time.Second) == 0 {
		t.Fatal("no write took the second detour")
	}
}

// The backlog reaches the second fallback route shortly before its start deadline.
func TestLateBacklogIsNotSentAtOnceOnItsNextFallbackRoute(t *testing.T) {
	for waitDuration := time.Second; waitDuration < operation.RequestTimeout-operation.MinExecutionTime; waitDuration += tickInterval {
		changeFallbackRouteOfBacklog(t, waitDuration)
	}
}

// The pipeline is submitted while its flow waits for the reply of its previous route, and only then waits for a link.
func TestBacklogFromARouteChangeGetsOnlyOverloaded(t *testing.T) {
	for waitDuration := time.Second; waitDuration < operation.RequestTimeout-operation.MinExecutionTime; waitDuration += tickInterval {
		s := startPacedFallbackRoute(t)
		ownReplica := s.nodes[1]
		ownReplica.isServing = true
		s.runFor(300 * time.Millisecond)
		s.submitPipeline(1, 1, 1)
		ownReplica.isServing, ownReplica.isSilent = false, true
		s.runFor(2 * tickInterval)
		writes := s.submitPipeline(1, 1, 1000)
		ownReplica.isSilent = false
		s.runFor(waitDuration)
		s.nodes[5].isServing = false
		s.runFor(operation.RequestTimeout)
		for index, write := range writes {
			if !write.isSuccessful() && !bytes.Equal(write.reply, operation.ReplyOverloaded.Data) {
				t.Fatalf("after a wait of %v, write %d got %.60q; expected a success or %q", waitDuration, index, write.reply, operation.ReplyOverloaded.Data)
			}
		}
	}
}
